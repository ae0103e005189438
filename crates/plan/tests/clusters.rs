//! What the planner does for clusters of many machines.

mod support;

use kestrel_search::Points;
use kestrel_task::JobSpec;
use support::{Dice, Planned, cluster_job, plan_job};

const DIM: usize = 12;

/// Rows that lie `spread` from their centres. Each `group` rows in turn share a centre in a cloud of nine dimensions.
fn groups(count: usize, group: usize, spread: f64) -> Points {
    let (mut points, mut dice) = (Points::with_capacity(DIM, count), Dice::new(7));
    for row in 0..count {
        let mut centre = Dice::new(1000 + (row / group) as u64);
        let mut vector = Vec::from_iter((0..9).map(|_| (centre.normal() + spread * dice.normal()) as f32));
        vector.resize(DIM, 0.0);
        points.push(row as u64, &vector);
    }
    points
}

fn machines(points: &Points, workers: u32, limit: f64) -> JobSpec {
    let spec = cluster_job(DIM, points.len() as u64, 8, workers);
    JobSpec { hosts: workers, host_workers_max: 1, max_replication: Some(limit), ..spec }
}

#[test]
fn a_limit_that_leaves_nodes_idle_names_one_that_would_use_them() {
    let points = groups(400_000, 1, 0.0);
    for rack_workers_max in [0, 4] {
        let summary =
            |limit| plan_job(&JobSpec { rack_workers_max, ..machines(&points, 16, limit) }, &points).summary;
        let limited = summary(1.5);
        let advice = limited.advice.expect("most nodes are idle");
        let used = format!("only {} of the 16 nodes; --max-replication ", limited.chosen.layout.regions);
        let (limit, rest) =
            advice.split_once(&used).and_then(|(_, rest)| rest.split_once(' ')).expect(&advice);
        let raised = summary(limit.parse().unwrap());
        assert!(rest.starts_with("would use 16,"), "{advice}");
        assert_eq!((raised.chosen.layout.regions, raised.advice, raised.warning), (16, None, None));
        assert!(raised.chosen.seconds < 0.9 * limited.chosen.seconds);
    }
}

/// Whether the chosen plan is the early draft, if there was one.
fn keeps_its_draft(spec: &JobSpec, points: &Points) -> Option<bool> {
    let Planned { plan, draft, .. } = plan_job(spec, points);
    Some(draft?.assign(points) == plan.assign(points))
}

#[test]
fn the_draft_from_beside_the_scan_is_kept_only_if_its_radii_and_its_count_prove_right() {
    let cloud = groups(400_000, 1, 0.0);
    assert_eq!(keeps_its_draft(&machines(&cloud, 32, 9.0), &cloud), Some(true));
    assert_eq!(keeps_its_draft(&machines(&cloud, 32, 2.0), &cloud), Some(false));
    // The sample has a row or two of each group, and so takes them for noise.
    let grains = groups(400_000, 25, 0.01);
    assert_eq!(keeps_its_draft(&machines(&grains, 32, 9.0), &grains), Some(false));
    let clusters = groups(400_000, 4000, 0.01);
    assert_eq!(keeps_its_draft(&machines(&clusters, 32, 9.0), &clusters), None);
}
