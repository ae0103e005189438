//! Where each point lives, and which regions a ball may reach: everything that exactness rests on, and no heuristic.
//!
//! [`Plan::assign`] is a function of the vector alone. The bounds in `view`, `half_space`, `sphere`, `separator`, `strips`, `segment` and `knots` are
//! proved beside their code for any pivots and spheres at all, so the planner may choose those as badly as it likes.

#![deny(missing_docs)]

mod diagram;
mod frame;
mod half_space;
mod knots;
pub mod lanes;
mod plan;
mod segment;
mod separator;
mod sphere;
mod storage;
mod strips;
mod view;
mod walk;

pub use diagram::{Diagram, rounded, voronoi_biases};
pub use frame::Frame;
pub use knots::{Answered, Knots, join_knots, knot_around};
pub use plan::{Child, Cut, Node, Plan, Splitter, grouped};
pub use segment::{SegmentBounds, along, hash_of};
pub use separator::Separator;
pub use sphere::Sphere;
pub use storage::{read_knots, read_layout, read_query_parts};
pub use strips::Strips;
pub use walk::{RemoteQuery, Walk};
