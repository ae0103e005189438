//! Compact encodings of the points that travel between regions.
//!
//! [`pack`] loses nothing. [`sketch`] loses a known amount, and says how much.
//! Both gain most when consecutive points lie close together, and both give the same bytes on any machine.

mod bits;
mod packing;
mod sketch;

pub use packing::{pack, unpack};
pub use sketch::{Sketches, can_sketch, read_sketches, sketch, sketch_scale};
