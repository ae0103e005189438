//! The stages of a job that has no plan: one search, and then those of any scores.

use kestrel_task::{Forecast, Graph, JobSpec, Kind, Layout, PlanSummary, Stage};

/// Such a job is one region, and exchanges nothing. Nothing else is forecast.
pub(super) fn plan() -> PlanSummary {
    let layout = Layout { regions: 1, ..Layout::UNPLANNED };
    let chosen = Forecast { layout, replication: 0.0, seconds: 0.0, task_memory_bytes: 0, disk_bytes: 0 };
    PlanSummary {
        alternatives: vec![chosen.clone()],
        chosen,
        region_seconds: vec![0.0],
        region_later_seconds: vec![0.0],
        kind_bytes: Default::default(),
        sketches: 0.0,
        intrinsic_dimension: 0.0,
        repeat_share: 0.0,
        quantities: Default::default(),
        warning: None,
        advice: None,
    }
}

/// Its `home` stage is [`kestrel_rounds::search_unplanned`], which reads no file.
pub(super) fn graph(spec: &JobSpec) -> Graph {
    let mut stages = Graph::new(&JobSpec { queries: None, ..spec.clone() }, Some(&plan())).stages().to_vec();
    stages.retain(|spec| spec.stage == Stage::Home || spec.stage >= Stage::ScoreAsk);
    (stages[0].inputs, stages[0].outputs) = (Vec::new(), vec![Kind::HomeRows, Kind::Settled]);
    Graph::of(stages, spec, Some(&plan()))
}
