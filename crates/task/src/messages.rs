//! The protocol: everything that one task writes for another, in the order in which a job writes it.
//!
//! Each constant names a kind of file and says what its keys mean; its type says what a block holds.

use serde::{Deserialize, Serialize};

use crate::Kind;
use crate::channel::{Channel, raw};

/// From `home` to a later attempt at the same task, under key 0.
pub const SETTLED: Channel<Settled> = Channel::new(Kind::Settled);

/// Which of a region's points already have their rows stored, so that a rebuild need not search for them.
#[derive(Serialize, Deserialize)]
pub struct Settled {
    /// One bit for each position of the region's index, lowest bit first.
    #[serde(with = "raw")]
    pub bits: Vec<u8>,
}
