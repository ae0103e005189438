//! The protocol: everything that one task writes for another.
//!
//! Each constant names a kind of file and says what its keys mean; its type says what a block holds. A field
//! described as *flags*, *numbers*, *wide numbers*, *steps* or *sorted numbers* is a list in that encoding of `kestrel_codec`.

mod exchange;
mod home;
mod light;
mod planning;
mod queries;
mod scores;

pub use exchange::*;
pub use home::*;
pub use light::*;
pub use planning::*;
pub use queries::*;
pub use scores::*;

/// The most segments that a region can have.
pub const LANES_MAX: u32 = 1 << 12;

/// The key of block `number` of one lane, in files that all the segments of a region read or write together.
pub const fn lane_key(lane: u32, number: u32) -> u32 {
    assert!(lane < LANES_MAX && number < 1 << 20);
    lane << 20 | number
}
