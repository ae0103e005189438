//! Compact encodings of the points that travel between regions.
//!
//! [`pack`] loses nothing. [`write_sketches`] loses a known amount, and [`write_details`] makes up for it
//! later. All gain most when consecutive points lie close together, and give the same bytes on any machine.

mod bits;
mod cells;
mod counts;
mod floats;
mod packing;
mod sketch;
mod slots;
mod walk;

pub use cells::{read_cells, write_cells};
pub use counts::{read_counts, write_counts};
pub use packing::{pack, unpack};
pub use sketch::{Grid, Sketches, read_sketches, write_details, write_sketches};
pub use slots::{read_slots, write_slots};
