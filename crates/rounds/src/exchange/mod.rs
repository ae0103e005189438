//! How regions complete each other's lists.
//!
//! Two neighbours in different regions need meet only once, so one of them travels, and its receiver searches in both
//! directions: for the sent point's neighbours, and for the local points that would list it.
//!
//! ```text
//!            sender                                       receiver
//! pass 1     sketch    coarse sketches, by `rule`  ──▶    match     searches; keeps each sketch's candidates
//!                                                  ◀──              which sketches have any
//! pass 2     refine    more bits of those          ──▶    measure   tests the candidates again
//!                                                  ◀──              rough distances
//!            shrink    shortens its radii                 shrink    shortens its radii
//!                                                  ◀──              which points its own may still list
//! pass 3     complete  the rest of those that      ──▶    answer    ranks the candidates exactly
//!                      matter to either side       ◀──              ids and rounded distances
//! ties       merge     the few that tie            ──▶    resolve   looks them up
//!            finish    stores the rows             ◀──              their exact distances
//! ```
//!
//! That is the *sketch* exchange. Where bytes are plentiful the *direct* one does it in one pass: `send` sends the same
//! points whole, and `join` searches and answers. A large job with a little room keeps the sketches, but has `answer` tell exact
//! distances, and so needs no pass for ties. In regions of many parts, the second pass runs in [groups](kestrel_task::Layout::groups).
//!
//! | File | Holds |
//! |---|---|
//! | `rule` | Which points cross a border, and the proof that this is enough. |
//! | `cone` | How much of a first sketch's error counts, with its proof. |
//! | `profile`, `balance` | The choice of rules: by two regions alone, or by `price` and `balance` where regions have parts or segments. |
//! | `support`, `balls` | The stages `sketch` and `send`; the code of their points' radii and errors. |
//! | `send`, `levels`, `estimates` | `refine`, `shrink` and `complete`; the rough distances, and their code. |
//! | `matching` | `match`, and the scouts that can search for it. |
//! | `receive`, `candidates`, `incoming`, `answers` | `measure`, `answer` and `join`; the search, the state and the reply of every pass. |
//! | `reach` | Which of a region's segments a remote point need not be searched for in. |
//! | `distances` | The code of the exact distances. |
//! | `crowds` | What a receiver keeps of a point's pairs, when they are very many. |
//! | `ties` | `merge` and `resolve`. |
//!
//! A repeated vector travels once, as its first copy, and its other copies share what that one finds. A region that is
//! larger than memory sends each segment by itself, to the same lane of the other region. That lane's tasks search
//! their region's segments in turn, so a point crosses a border once however many segments lie behind it.
//!
//! Why the answer is exact: a radius is never less than the k-th distance among some real points, so every true
//! neighbour lies within it. [`rule`] proves that each such pair is the business of exactly one of its two regions.
//! There, a sketch and its measured error only ever rule candidates out, by the triangle inequality or by [`cone`]. Lists are ranked
//! by the contract's distance, between vectors that arrived losslessly.

mod answers;
mod balance;
mod balls;
mod candidates;
mod cone;
mod crowds;
mod distances;
mod estimates;
mod incoming;
mod levels;
mod matching;
mod profile;
mod reach;
mod receive;
mod rule;
mod send;
mod stash;
mod support;
mod ties;
mod tuning;

pub use balance::{balance, price};
pub use matching::{match_sketches, scout_match};
pub use profile::{profile_rows, profile_stride, region_sample_max, send_profiles};
pub use receive::{answer, join, measure};
pub use send::{complete, refine, shrink};
pub use support::{send_queries, send_support};
pub use ties::{load_found, merge, resolve};
