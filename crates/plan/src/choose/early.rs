//! The first draft of a large job, which is made while the shards are scanned.
//!
//! Most of a plan's time goes on moving its faces, and every node waits for that. But faces need only the sample and a
//! rough radius, whereas the scan is for the forecast. So the `Draft` stage makes the draft that the planner would try
//! first, with the radii that the sample suggests. The planner forecasts it like any other, if the scan bears them out.

use kestrel_partition::Plan;
use kestrel_task::messages::{DRAFT, EarlyDraft};
use kestrel_task::{Files, JobSpec, Result, TaskError};

use super::planner::{natural_regions, request};
use crate::build::draft::{Draft, Outline, Request, draft};
use crate::build::grow::Seams;
use crate::estimate::density::DensityModel;
use crate::stats::median;
use crate::tuning::EARLY_RADIUS_ERROR_MAX;

/// The `Draft` stage. It writes nothing for data that falls into clusters, which is cut in a moment.
pub fn write(spec: &JobSpec, unscanned: &DensityModel, files: &dyn Files) -> Result<()> {
    let (mut seams, cancelled) = (Seams::default(), &|| files.cancelled());
    let request = request(spec, unscanned, natural_regions(spec, unscanned), false);
    let outline = Outline::new(spec, unscanned, &request, &mut seams, cancelled);
    let made = outline.is_connected.then(|| draft(unscanned, &request, outline, &mut seams, cancelled));
    if cancelled() {
        return Err(TaskError::Cancelled);
    }
    let message = |Draft { plan, homes, remote_queries, later_factors, .. }| EarlyDraft {
        regions: request.regions,
        region_points: request.region_points,
        radius: typical_radius(unscanned),
        tree: plan.tree(),
        homes,
        remote_queries,
        later_factors,
    };
    DRAFT.write(files, made.map(|draft| (0, message(draft))))
}

/// What that stage made, unless its radii were too far out.
pub fn read(density: &DensityModel, files: &dyn Files) -> Result<Option<Early>> {
    let radius = typical_radius(density);
    let is_near =
        |early: &EarlyDraft| early.radius.max(radius) <= EARLY_RADIUS_ERROR_MAX * early.radius.min(radius);
    let Some(early) = DRAFT.read_one(files, 0)?.filter(is_near) else { return Ok(None) };
    let EarlyDraft { regions, region_points, tree, homes, remote_queries, later_factors, .. } = early;
    let plan = Plan::of_tree(tree).ok_or_else(|| DRAFT.malformed())?;
    let draft = Draft { plan, homes, seconds: Vec::new(), remote_queries, later_factors };
    Ok(Some(Early { regions, region_points, draft }))
}

/// A draft, and the request that it was made for.
pub struct Early {
    regions: u32,
    region_points: f64,
    draft: Draft,
}

impl Early {
    /// The draft, if it was made for this request. Its points' work at home is that of the scanned `outline`.
    pub fn answer(&self, request: &Request, outline: &Outline) -> Option<Draft> {
        let is_same = (request.regions, request.region_points) == (self.regions, self.region_points);
        (is_same && request.taper_for.is_none() && outline.is_connected)
            .then(|| Draft { seconds: outline.seconds.clone(), ..self.draft.clone() })
    }
}

fn typical_radius(density: &DensityModel) -> f64 {
    median(density.probes[..density.survey.random_probes].iter().map(|probe| probe.radius)).unwrap_or(0.0)
}
