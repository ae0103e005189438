//! Answers queries that lie close together, such as a new bot's, from the few points that are nearest to them.
//!
//! A [`Knot`] has a centre `c`, and holds the points that come first by their distance from it and then by id. The first
//! point that it leaves out is its *horizon*, at a distance R. It also leaves out all but the `k` lowest ids of any
//! vector, since the others are in no list.
//!
//! **Claim.** Let a query `q` have `k` held points within a distance r. Its list among the held points is its list among
//! all points if `q = c`, or if `r + |q − c| < R`.
//!
//! **Proof.** Take a point `p` that is left out, and is not a spare copy. If `q = c`, the list's order is the knot's, in which
//! `p` comes after the `k` that it holds. Otherwise `|q − p| ≥ |c − p| − |c − q| ≥ R − |q − c| > r`, so `p` is
//! strictly farther than `k` others, and its id does not matter. The contract's distances differ from true ones by a share
//! under 2⁻⁴⁰, which [`CONTRACT_SLACK`] covers for all three. Holding further points changes nothing in this, so all knots
//! share one index. Nor does it matter how the centres were chosen.

use kestrel_search::{Cancelled, Index, Lists, Points, squared_distance};
use kestrel_task::messages::Knot;

use crate::walk::CONTRACT_SLACK;

/// The knot of one shard: at most `count` of its points, for lists of `k`.
pub fn knot_around(centre: &[f32], points: &Points, count: usize, k: usize) -> Knot {
    nearest(centre, points, (f64::INFINITY, 0), count, k)
}

/// The knot of all the points, from those that every shard has around the same centre.
pub fn join_knots(of_shards: Vec<Knot>, count: usize, k: usize) -> Option<Knot> {
    let centre = of_shards.first()?.centre.clone();
    let (mut points, mut horizon) = (Points::with_capacity(centre.len(), 0), (f64::INFINITY, 0));
    for knot in of_shards {
        horizon = if knot.horizon < horizon { knot.horizon } else { horizon };
        points.ids.extend(knot.ids);
        points.coords.extend(knot.coords);
    }
    Some(nearest(&centre, &points, horizon, count, k))
}

/// The first `count` points before a `horizon` that others have set.
fn nearest(centre: &[f32], points: &Points, mut horizon: (f64, u64), count: usize, k: usize) -> Knot {
    let vector = |row: u32| points.vector(row as usize);
    let trim = |held: &mut Vec<((f64, u64), u32)>, horizon: &mut (f64, u64)| {
        let by_copy = |&((squared, id), row): &((f64, u64), u32)| (squared, vector(row), id);
        held.sort_by(|a, b| by_copy(a).partial_cmp(&by_copy(b)).expect("vectors are finite"));
        let copies = held.chunk_by(|a, b| vector(a.1) == vector(b.1));
        *held = copies.flat_map(|copies| copies.iter().copied().take(k)).collect();
        held.sort_by(|a, b| a.partial_cmp(b).expect("distances are finite"));
        *horizon = held.get(count).map_or(*horizon, |first_out| first_out.0);
        held.truncate(count);
    };
    let mut held = Vec::new();
    for (row, &id) in (0..).zip(&points.ids) {
        let place = (squared_distance(centre, vector(row)), id);
        held.extend((place < horizon).then_some((place, row)));
        if held.len() > 2 * count {
            trim(&mut held, &mut horizon);
        }
    }
    trim(&mut held, &mut horizon);
    let Points { ids, coords, .. } = points.select(&Vec::from_iter(held.iter().map(|held| held.1)));
    Knot { centre: centre.to_vec(), horizon, ids, coords }
}

/// A job's knots, ready to answer queries.
pub struct Knots {
    /// Of the points that any knot holds.
    index: Index,
    /// Each knot's centre, and the distance of its horizon.
    balls: Vec<(Vec<f32>, f64)>,
}

/// The queries whose lists the knots have proved.
pub struct Answered {
    /// For each, its row among those that were asked about, and its row in `lists`.
    pub rows: Vec<(usize, usize)>,
    /// Their neighbours are places in [`Knots::ids`].
    pub lists: Lists,
}

impl Knots {
    /// `None` if the knots hold no point. Each must hold `k` or more of them, or else it is not used.
    pub fn new(knots: &[Knot], k: usize) -> Option<Self> {
        let knots = Vec::from_iter(knots.iter().filter(|knot| knot.ids.len() >= k));
        let dim = knots.first()?.centre.len();
        let mut held =
            Vec::from_iter(knots.iter().flat_map(|knot| knot.ids.iter().zip(knot.coords.chunks_exact(dim))));
        held.sort_by_key(|held| held.0);
        held.dedup_by_key(|held| held.0);
        let mut points = Points::with_capacity(dim, held.len());
        held.into_iter().for_each(|(&id, vector)| points.push(id, vector));
        let balls = knots.iter().map(|knot| (knot.centre.clone(), knot.horizon.0.sqrt())).collect();
        Some(Self { index: Index::build(points), balls })
    }

    /// The ids of the points that the knots hold.
    pub fn ids(&self) -> &[u64] {
        &self.index.points().ids
    }

    /// Finds the lists of those `queries` for which the claim above holds. `None` if cancelled.
    pub fn answer(&self, queries: &[f32], k: usize, cancelled: Cancelled) -> Option<Answered> {
        let (mut tried, mut coords) = (Vec::new(), Vec::new());
        for (row, query) in queries.chunks_exact(self.index.points().dim).enumerate() {
            // A query over halfway to the horizon is seldom proved, and is not worth a search.
            let offsets =
                self.balls.iter().map(|(centre, horizon)| (squared_distance(query, centre).sqrt(), *horizon));
            let near = offsets.filter(|(offset, horizon)| 2.0 * offset <= *horizon);
            if let Some((offset, horizon)) = near.min_by(|a, b| a.0.total_cmp(&b.0)) {
                tried.push((row, offset, horizon));
                coords.extend_from_slice(query);
            }
        }
        let lists = self.index.neighbours_of(&coords, &vec![f64::INFINITY; tried.len()], k, cancelled)?;
        let proved = tried.into_iter().enumerate().filter_map(|(at, (row, offset, horizon))| {
            let radius = lists.row(at).1.get(k - 1)?.sqrt();
            (offset == 0.0 || (radius + offset) * (1.0 + CONTRACT_SLACK) < horizon).then_some((row, at))
        });
        Some(Answered { rows: proved.collect(), lists })
    }
}
