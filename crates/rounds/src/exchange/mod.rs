//! How regions complete each other's lists.
//!
//! Two neighbours in different regions need meet only once, so one of them travels, and its receiver searches in both
//! directions: for the traveller's neighbours, and for the local points that would list the traveller.
//!
//! ```text
//!            sender                                       receiver
//! pass 1     sketch    coarse sketches, by `rule`  ──▶    match     searches; keeps each sketch's candidates
//!                                                  ◀──              which sketches have any
//! pass 2     refine    three more bits of those    ──▶    measure   tests the candidates again
//!                                                  ◀──              rough distances; which points it wants
//! pass 3     complete  shrinks radii; sends the    ──▶    answer    ranks the candidates exactly
//!                      rest of those that matter   ◀──              ids and rounded distances
//! ties       merge     the few that tie            ──▶    resolve   looks them up
//!            finish    stores the rows             ◀──              their exact distances
//! ```
//!
//! That is the *sketch* exchange. Where bytes are plentiful the *direct* one does it in one pass: `send` sends the same
//! points whole, and `join` searches and answers.
//!
//! Why the answer is exact: a radius is never less than the k-th distance among some real points, so every true
//! neighbour lies within it. [`rule`] proves that each such pair is the business of exactly one of its two regions.
//! There, a sketch and its measured error only ever rule candidates out, by the triangle inequality. Lists are ranked
//! by the contract's distance, between vectors that arrived losslessly.

mod answers;
mod by_position;
mod candidates;
mod finish;
mod incoming;
mod levels;
mod profile;
mod receive;
mod rule;
mod send;
mod support;
mod ties;
mod tuning;

pub use finish::finish;
pub use profile::{ProfileSample, send_profiles};
pub use receive::{answer, join, match_sketches, measure};
pub use send::{complete, refine};
pub use support::send_support;
pub use ties::{merge, resolve};
