//! The most disk that a job holds at one time.
//!
//! A region's files are deleted as its tasks end, and a disk that is filling also gives up what only a recovery would
//! read (`kestrel_scheduler`'s `garbage`). So a job needs its fullest moment, and not the sum of all that it writes.

use kestrel_task::{JobSpec, Layout};

use crate::sizes::host_share;
use crate::tuning::prices::SCORING_BYTES_PER_NEIGHBOUR;

/// A worker runs so many tasks at once.
const TASKS_AT_ONCE: u32 = 2;

/// The bytes of a job's files over all its nodes, by how long they are needed.
pub struct Footprint {
    /// The points on their way home, until every region has its own.
    pub routed: f64,
    /// The messages between regions. They are taken to stay until the end.
    pub crossing: f64,
    /// A segment's index and home lists, until its rows are stored.
    pub searched: f64,
    /// What the exchange keeps from one pass to the next.
    pub passing: f64,
    /// What it has found in the end, until the segment's rows are stored.
    pub found: f64,
    /// One copy of the result.
    pub result: f64,
    /// The part of that which is stored before the exchange.
    pub settled: f64,
}

impl Footprint {
    /// The peak of all nodes together.
    pub fn peak(&self, spec: &JobSpec, layout: Layout) -> f64 {
        self.peak_of_share(spec, layout, [1.0, 1.0])
    }

    /// The peak of the fullest host.
    pub fn host_peak(&self, spec: &JobSpec, layout: Layout) -> f64 {
        self.peak_of_share(spec, layout, [layout.regions, spec.workers].map(|among| host_share(spec, among)))
    }

    /// A region's files lie with its owner, so they count by the share that is `owned`. Routed points, and the result's
    /// second copy, may lie on any node, and count by the share that is `spread`.
    fn peak_of_share(&self, spec: &JobSpec, layout: Layout, [owned, spread]: [f64; 2]) -> f64 {
        let mirrored = if spec.workers > 1 { spread } else { 0.0 };
        let searching =
            owned * (self.searched + self.settled) + spread * self.routed + mirrored * self.settled;
        let exchanging = owned * (self.searched + self.passing + self.settled) + mirrored * self.settled;
        // A node with several segments trades their files for their rows in turns, but other nodes' rows may all be there first.
        let turns = f64::from(
            (layout.segments * layout.regions.div_ceil(spec.workers.max(1))).div_ceil(TASKS_AT_ONCE),
        );
        let (state, rows) = (self.searched + self.found, self.result - self.settled);
        let finishing = self.settled + (state + rows / turns).max(state / turns + rows);
        let neighbours = spec.scores.map_or(0.0, |_| spec.result_rows() as f64 * spec.list_length() as f64);
        let scoring = self.result + SCORING_BYTES_PER_NEIGHBOUR * neighbours;
        let closing = owned * finishing.max(scoring) + mirrored * self.result;
        owned * self.crossing + searching.max(exchanging).max(closing)
    }
}

/// The free disk of so many workers together.
pub fn disk(spec: &JobSpec, workers: u32) -> f64 {
    spec.worker_disk_bytes.map_or(f64::INFINITY, |bytes| bytes as f64 * f64::from(workers))
}
