//! Compact encodings of the points that travel between regions.
//!
//! [`pack`] loses nothing. [`write_sketches`] loses a known amount, and [`write_details`] makes up for it
//! later. All gain most when consecutive points lie close together, and give the same bytes on any machine.

#![deny(missing_docs)]

/// Evaluates an expression in a function that is compiled for this processor's instructions, with `$simd` bound to them,
/// and once more for 24 dimensions, so that there its loops unroll. What it calls must be `#[inline(always)]`.
#[macro_export]
macro_rules! compiled_for {
    ($simd:ident, $dim:ident => $body:expr) => {
        kestrel_search::with_simd!(kestrel_search::Kernel::chosen(), $simd => match $dim {
            24 => kestrel_search::vectorised!($simd, {
                let $dim: usize = 24;
                $body
            }),
            _ => kestrel_search::vectorised!($simd, $body),
        })
    };
}

/// Builds an array from an expression for each index. Unlike a closure, it is surely compiled with its caller, for wide instructions.
macro_rules! array {
    ($index:ident < $length:expr => $value:expr) => {{
        let mut array = [0; $length];
        for ($index, slot) in array.iter_mut().enumerate() {
            *slot = $value;
        }
        array
    }};
}

/// Builds a vector of integers from an expression for each lane.
macro_rules! lanes {
    ($lane:ident => $value:expr) => {
        kestrel_search::simd::Lanes::<i32>(array!($lane < kestrel_search::simd::LANES => $value))
    };
}

mod adaptive;
mod ans;
mod bits;
mod cells;
mod fields;
mod flags;
mod floats;
mod lists;
mod model;
mod numbers;
mod packing;
mod residuals;
mod rounded;
mod sketch;
mod sorted;
#[cfg(test)]
mod testing;
mod tree;
mod twins;
mod uses;

pub use adaptive::{NumberReader, NumberWriter};
pub use flags::{read_flags, write_flags};
pub use lists::{read_lists, write_lists};
pub use numbers::{
    read_ids, read_numbers, read_steps, read_wide_numbers, write_ids, write_numbers, write_steps,
    write_wide_numbers,
};
pub use packing::{pack, unpack};
pub use rounded::{read_rounded, write_rounded};
pub use sketch::{
    Grid, complete, read_sketch_tree, read_sketches, refine, write_details, write_refinements,
    write_sketch_tree, write_sketches,
};
pub use sorted::{read_sorted, write_sorted};
pub use tree::{Link, Tree};
pub use uses::{read_uses, write_uses};
