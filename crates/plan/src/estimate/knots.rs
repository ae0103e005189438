//! Finds *knots*: many queries that lie much closer to each other than to the points, as a new bot's do.
//!
//! They would all fall in one region, and each would visit the same others. So `scan` gathers the points nearest to a
//! knot's centre, the plan carries them, and the shards of queries answer from those (`journal/designs/knots.md`).

use kestrel_partition::{join_knots, knot_around};
use kestrel_search::{Points, squared_distance};
use kestrel_task::JobSpec;
use kestrel_task::messages::Knot;
use rayon::prelude::*;

use super::survey::Survey;
use crate::costs::{point_bytes, task_memory};
use crate::stats::median;
use crate::tuning::knots::*;

/// How many points a knot holds.
fn held(spec: &JobSpec) -> usize {
    POINTS_MIN.max(POINTS_PER_NEIGHBOUR * spec.list_length())
}

/// How many each shard offers: twice its share, and enough for a narrow knot if the nearest all lie in this shard.
fn offered(spec: &JobSpec) -> usize {
    let share = held(spec).div_ceil(spec.point_shards().max(1) as usize);
    (2 * share).max(2 * spec.list_length() + SPARE_POINTS).min(held(spec))
}

/// The centres of the knots among the probes that are queries, row by row.
pub fn centres(spec: &JobSpec, survey: &Survey) -> Vec<f32> {
    let Some(queries) = spec.queries else { return Vec::new() };
    let vector = |row: usize| survey.sample.vector(row);
    let mut free = Vec::from_iter(survey.random_probes..survey.probes);
    // A knot must spare more queries their journey than it moves points.
    let gathered = (offered(spec) as f64 * f64::from(spec.point_shards())).min(spec.points as f64);
    let members_min = PROBES_MIN.max((free.len() as f64 * gathered / queries.rows as f64) as usize);
    let fitting = MEMORY_SHARE * task_memory(spec) / (gathered * point_bytes(spec));
    let mut centres = Vec::new();
    for width in WIDTHS {
        for seed in Vec::from_iter(free.iter().copied().take(SEEDS_MAX)) {
            if centres.len() >= spec.dim * COUNT_MAX.min(fitting as usize)
                || free.binary_search(&seed).is_err()
            {
                continue;
            }
            let limit = width * width * squared_gap(survey, seed);
            let is_member = |&row: &usize| squared_distance(vector(seed), vector(row)) <= limit;
            let (members, others): (Vec<usize>, Vec<usize>) = free.iter().copied().partition(is_member);
            if members.len() >= members_min {
                let middle = |axis: usize| median(members.iter().map(|&row| vector(row)[axis].into()));
                centres.extend((0..spec.dim).filter_map(middle).map(|value| value as f32));
                free = others;
            }
        }
    }
    centres
}

/// How far the points are from a probe: its squared distance from the second distinct vector in the sample. Copies of one
/// vector take no room in a knot, so if they are all that it has near it, the next is taken to be far behind them.
fn squared_gap(survey: &Survey, probe: usize) -> f64 {
    let near = Vec::from_iter(survey.neighbours[probe].iter().map(|&row| survey.sample.vector(row as usize)));
    let squared = |other: &[f32]| squared_distance(survey.sample.vector(probe), other);
    let second = near.iter().find(|other| **other != near[0]);
    second.map_or_else(|| GAP_BEHIND_COPIES.powi(2) * squared(near[0]), |second| squared(second))
}

/// What one shard's points offer to the knots around these centres.
pub fn offer(spec: &JobSpec, centres: &[f32], points: &Points) -> Vec<Knot> {
    let around = |centre| knot_around(centre, points, offered(spec), spec.list_length());
    centres.par_chunks_exact(spec.dim).map(around).collect()
}

/// The job's knots, from what every shard of points has offered.
pub fn join(spec: &JobSpec, offers: Vec<Vec<Knot>>) -> Vec<Knot> {
    let mut offers = Vec::from_iter(offers.into_iter().map(Vec::into_iter));
    let next =
        || join_knots(offers.iter_mut().filter_map(Iterator::next).collect(), held(spec), spec.list_length());
    std::iter::from_fn(next).collect()
}
