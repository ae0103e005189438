//! What light copies cost. `journal/designs/scouts.md` says where the figures come from.

use kestrel_scheduler::metrics::Report;
use kestrel_task::{Kind, Stage};

/// The CPU time of a scout, and of the sifting of its leads, over that of the part without help. A recorded job has the
/// measured figures, and a made-up one those that the design aims at.
pub fn scouting_and_sifting(served: Stage, is_recorded: bool) -> [f64; 2] {
    match (served, is_recorded) {
        (Stage::Search, true) => [1.2, 0.14],
        (_, true) => [1.1, 0.07],
        (Stage::Search, false) => [1.2, 0.05],
        (_, false) => [1.15, 0.03],
    }
}

/// The CPU time of making a light copy, and of decoding one, over that of its region's search at home.
pub const LIGHTENING_SHARE: f64 = 0.015;
pub const DECODING_SHARE: f64 = 0.015;

/// The bytes for each point of a kind that scouts read or write, or that gets a spare copy, with 24 dimensions and 20 neighbours.
pub fn point_bytes(kind: Kind) -> Option<f64> {
    match kind {
        Kind::LightCopy => Some(18.0),
        Kind::HomeRadii | Kind::PartRadii => Some(1.3),
        // A region with scouts has one segment.
        Kind::SegmentMatches => Some(0.0),
        Kind::OwnRules => Some(0.01),
        Kind::Ranks => Some(1.5),
        Kind::SearchLeads => Some(35.0),
        Kind::MatchLeads => Some(45.0),
        _ => None,
    }
}

/// The bytes of those kinds that passed between nodes.
pub fn scouts_bytes(report: &Report) -> u64 {
    let kinds = report.kinds.iter().filter(|(kind, _)| point_bytes(**kind).is_some());
    kinds.map(|(_, traffic)| traffic.replicated_bytes).sum()
}

/// The job's replication, less those.
pub fn replication_but_for_scouts(report: &Report) -> f64 {
    report.replication - scouts_bytes(report) as f64 / report.input_bytes as f64
}
