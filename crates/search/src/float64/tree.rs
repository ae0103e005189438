//! A kd-tree on the float64 values themselves, for the queries that no rounding serves.
//!
//! It needs no margin. Rounding never reverses an order, so the contract's sum over the gaps between a query and a box is
//! at most its sum for any point in the box, even where squares overflow or underflow. Each box also knows its lowest id,
//! so a mass of ties, at zero and at infinity too, is passed over like anything farther.

use super::ranking::{Ranking, sum_of_squares};
use super::{Float64Points, Vectors, sample};
use crate::Cancelled;

const LEAF_ROWS_MAX: usize = 32;
/// The axis of a cut is chosen on this many points.
const SAMPLE_ROWS: usize = 32;

/// The lowest and the highest value on each axis.
pub(super) struct Bounds(Vec<[f64; 2]>);

impl Bounds {
    pub fn of(vectors: Vectors, rows: impl Iterator<Item = u32>) -> Self {
        let mut ranges = vec![[f64::INFINITY, f64::NEG_INFINITY]; vectors.dim];
        for row in rows {
            ranges.iter_mut().zip(vectors.row(row)).for_each(|(range, &x)| *range = joined(*range, [x, x]));
        }
        Self(ranges)
    }

    /// No vector within the bounds has a lesser squared distance from this one.
    #[inline]
    pub fn squared_gap(&self, vector: &[f64]) -> f64 {
        sum_of_squares(self.0.iter().zip(vector).map(|([low, high], x)| (low - x).max(x - high).max(0.0)))
    }
}

fn joined(a: [f64; 2], b: [f64; 2]) -> [f64; 2] {
    [a[0].min(b[0]), a[1].max(b[1])]
}

/// Cuts `items` into halves along the axis on which their vectors spread most.
pub(super) fn halve<'a, T>(
    vectors: Vectors,
    items: &'a mut [T],
    row: impl Fn(&T) -> u32,
) -> [&'a mut [T]; 2] {
    let Bounds(ranges) = Bounds::of(vectors, sample(items, SAMPLE_ROWS).map(&row));
    let spread = |&axis: &usize| ranges[axis][1] - ranges[axis][0];
    let axis = (0..vectors.dim).max_by(|a, b| spread(a).total_cmp(&spread(b))).expect("there is an axis");
    let (middle, value) = (items.len() / 2, |item: &T| vectors.row(row(item))[axis]);
    items.select_nth_unstable_by(middle, |a, b| value(a).total_cmp(&value(b)));
    items.split_at_mut(middle).into()
}

pub(super) struct Tree {
    bounds: Bounds,
    lowest_id: u64,
    content: Content,
}

enum Content {
    Leaders(Vec<u32>),
    Halves(Box<[Tree; 2]>),
}

impl Tree {
    /// `None` if cancelled.
    pub fn build(points: &Float64Points, leaders: &mut [u32], cancelled: Cancelled) -> Option<Self> {
        if leaders.len() <= LEAF_ROWS_MAX {
            return Some(Self {
                bounds: Bounds::of(points.vectors(), leaders.iter().copied()),
                lowest_id: leaders.iter().map(|&row| points.ids[row as usize]).fold(u64::MAX, u64::min),
                content: Content::Leaders(leaders.to_vec()),
            });
        }
        let [low, high] = (!cancelled()).then(|| halve(points.vectors(), leaders, |&row| row))?;
        let (low, high) =
            rayon::join(|| Self::build(points, low, cancelled), || Self::build(points, high, cancelled));
        let (low, high) = low.zip(high)?;
        Some(Self {
            bounds: Bounds(low.bounds.0.iter().zip(&high.bounds.0).map(|(&a, &b)| joined(a, b)).collect()),
            lowest_id: low.lowest_id.min(high.lowest_id),
            content: Content::Halves(Box::new([low, high])),
        })
    }

    /// Offers every point that could enter the list.
    pub fn search(&self, query: &[f64], ranking: &mut Ranking) {
        match &self.content {
            Content::Leaders(leaders) => ranking.offer(query, leaders),
            Content::Halves(halves) => {
                let [a, b] =
                    halves.each_ref().map(|half| ((half.bounds.squared_gap(query), half.lowest_id), half));
                for ((gap, lowest_id), half) in if a.0 <= b.0 { [a, b] } else { [b, a] } {
                    if ranking.admits(gap, || lowest_id) {
                        half.search(query, ranking);
                    }
                }
            }
        }
    }
}
