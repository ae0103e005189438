//! The planner's choices, on data whose shape is known.

mod support;

use std::collections::BTreeSet;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use kestrel_partition::Plan;
use kestrel_search::{Index, Kernel, Points, squared_distance};
use kestrel_task::{Exchange, JobSpec, PlanSummary, Stage, TaskError};
use support::{Dice, Planned, Source, cluster_job, plan_job, plan_of};

const DIM: usize = 24;

/// Rows made by `draw`, which is given each row's number.
fn points(count: usize, mut draw: impl FnMut(usize, &mut Dice) -> Vec<f64>) -> Points {
    let (mut points, mut dice) = (Points::with_capacity(DIM, count), Dice::new(7));
    for row in 0..count {
        let mut vector: Vec<f32> = draw(row, &mut dice).iter().map(|&value| value as f32).collect();
        vector.resize(DIM, 0.0);
        points.push(row as u64, &vector);
    }
    points
}

fn cloud(dimension: usize, dice: &mut Dice) -> Vec<f64> {
    (0..dimension).map(|_| dice.normal()).collect()
}

/// A point of a cluster that spreads this far in its first few dimensions.
fn in_cluster(cluster: usize, dimension: usize, spread: f64, dice: &mut Dice) -> Vec<f64> {
    let mut vector = cloud(DIM, &mut Dice::new(1000 + cluster as u64));
    vector[..dimension].iter_mut().for_each(|value| *value += spread * dice.normal());
    vector
}

fn job(points: &Points, workers: u32) -> JobSpec {
    cluster_job(DIM, points.len() as u64, 8, workers)
}

fn members(plan: &Plan, points: &Points) -> Vec<Vec<u32>> {
    let mut members = vec![Vec::new(); plan.regions() as usize];
    (0..).zip(plan.assign(points)).for_each(|(row, cell)| members[plan.region_of(cell) as usize].push(row));
    members
}

fn fullest_over_mean(plan: &Plan, points: &Points) -> f64 {
    let fullest = members(plan, points).iter().map(Vec::len).max().unwrap();
    fullest as f64 * f64::from(plan.regions()) / points.len() as f64
}

/// Remote queries for each point, with the radii that its home would find.
fn remote_queries(plan: &Plan, points: &Points) -> f64 {
    remote_queries_to(plan, points).iter().sum::<f64>() / points.len() as f64
}

/// How many of those each region gets.
fn remote_queries_to(plan: &Plan, points: &Points) -> Vec<f64> {
    let find = |(region, rows): (u32, Vec<u32>)| {
        let index = Index::build(points.select(&rows));
        let lists = index.self_neighbours(20, None, &|| false).unwrap();
        let radii: Vec<f64> =
            (0..rows.len()).map(|row| lists.row(row).1.get(19).copied().unwrap_or(f64::INFINITY)).collect();
        plan.remote_queries(region, index.points(), &radii)
    };
    let mut counts = vec![0.0; plan.regions() as usize];
    (0..).zip(members(plan, points)).flat_map(find).for_each(|remote| counts[remote.region as usize] += 1.0);
    counts
}

#[test]
fn boundaries_run_through_gaps() {
    let points = points(100_000, |row, dice| in_cluster(row % 90, 5, 0.2, dice));
    let plan = plan_of(&points, 20, 15).plan;
    assert_eq!(remote_queries(&plan, &points), 0.0);
    assert!(fullest_over_mean(&plan, &points) < 1.4);
}

#[test]
fn an_outlier_asks_only_one_region_of_a_cluster_whose_face_it_crosses() {
    let points = points(200_000, |row, dice| in_cluster(row % 20, 3, 0.1, dice));
    let plan = plan_of(&points, 20, 160).plan;
    let homes = Vec::from_iter(plan.assign(&points).into_iter().map(|cell| plan.region_of(cell)));
    // Two fifths of the way from one cluster to another, with a ball that just reaches its own.
    let (own, other) = (points.vector(0), points.vector(1));
    let coords = Vec::from_iter(own.iter().zip(other).map(|(own, other)| 0.6 * own + 0.4 * other));
    let (radius, outlier) = (squared_distance(&coords, own), Points { dim: DIM, ids: vec![0], coords });
    let remote_queries = plan.remote_queries(plan.region_of(plan.assign(&outlier)[0]), &outlier, &[radius]);
    let asked_of = |cluster: usize| {
        let regions = BTreeSet::from_iter(homes.iter().skip(cluster).step_by(20));
        remote_queries.iter().filter(|remote| regions.contains(&remote.region)).count()
    };
    assert!(asked_of(0) > 1);
    assert_eq!(asked_of(1), 1);
}

#[test]
fn sorted_input_in_uneven_shards_is_split_evenly() {
    let points = points(400_000, |row, dice| vec![row as f64 / 1e5, dice.signed(), dice.signed()]);
    let edges = [0, 1, 1, 50, 3000, 300_000, 390_000, 399_999, 400_000];
    let spec = JobSpec { regions: Some(12), ..job(&points, 4) };
    let shard = |at: u32| points.select(&(edges[at as usize]..edges[at as usize + 1]).collect::<Vec<_>>());
    let planned = support::run_round_zero(&spec, Source::Shards(&shard));
    assert!(fullest_over_mean(&planned.plan, &points) < 1.25);
    assert!((2.4..3.6).contains(&planned.summary.intrinsic_dimension), "{:?}", planned.summary);
}

#[test]
fn costly_points_get_smaller_regions() {
    let points = points(400_000, |row, dice| in_cluster(row % 2, [2, 11][row % 2], 0.1, dice));
    let members = members(&plan_of(&points, 20, 16).plan, &points);
    let costly = members.iter().filter(|rows| rows.first().is_some_and(|row| row % 2 == 1)).count();
    assert!(costly >= 10, "{costly} of 16");
}

#[test]
fn tight_jitter_is_split_at_its_own_scale() {
    for tenths in [3, 8] {
        let is_bot = |row: &u32| row % 10 < tenths;
        let points = points(200_000, |row, dice| {
            let mut vector = in_cluster(0, if is_bot(&(row as u32)) { 0 } else { 4 }, 0.2, dice);
            vector[2..6].iter_mut().for_each(|value| *value += 1e-4 * dice.normal());
            vector
        });
        let plan = plan_of(&points, 20, 20).plan;
        assert!(fullest_over_mean(&plan, &points) < 1.6);
        // The same shape at one scale.
        let plain = self::points(200_000, |_, dice| cloud(4, dice));
        assert!(remote_queries(&plan, &points) < 1.5 * remote_queries(&plan_of(&plain, 20, 20).plan, &plain));
    }
}

#[test]
fn a_cluster_that_one_worker_can_finish_stays_whole() {
    let points =
        points(600_000, |row, dice| in_cluster(if row % 33 == 0 { 0 } else { row % 97 }, 3, 0.2, dice));
    let planned = plan_job(&job(&points, 8), &points);
    let seconds = &planned.summary.region_seconds;
    assert!(seconds.len() > 32 && seconds.iter().any(|&small| seconds[0] > 4.0 * small), "{seconds:?}");
    assert_eq!(remote_queries(&planned.plan, &points), 0.0);
}

#[test]
fn a_cluster_that_leaves_its_worker_no_time_for_a_second_region_is_cut() {
    let points =
        points(600_000, |row, dice| in_cluster(if row % 14 == 0 { 0 } else { row % 97 }, 3, 0.2, dice));
    let seconds = plan_job(&job(&points, 8), &points).summary.region_seconds;
    let share = seconds.iter().sum::<f32>() / 8.0;
    assert!(seconds.iter().all(|&region| region < 0.5 * share), "{seconds:?}");
}

#[test]
fn pieces_of_a_cut_cluster_are_smaller_and_forecast_to_owe_the_later_rounds() {
    let is_dense = |row: usize| row.is_multiple_of(6);
    let points =
        points(600_000, |row, dice| in_cluster(if is_dense(row) { 0 } else { 1 + row % 97 }, 6, 0.2, dice));
    let Planned { plan, summary, .. } = plan_job(&job(&points, 8), &points);
    let (mut pieces, mut others) = (Vec::new(), Vec::new());
    let seconds = summary.region_seconds.iter().zip(&summary.region_later_seconds);
    for (rows, (&home, &later)) in members(&plan, &points).iter().zip(seconds) {
        match rows.iter().filter(|&&row| is_dense(row as usize)).count() {
            0 => others.push((home, later)),
            dense if dense == rows.len() => pieces.push((home, later)),
            _ => {}
        }
    }
    let longest = |regions: &[(f32, f32)]| regions.iter().map(|region| region.0).fold(0.0, f32::max);
    assert!(pieces.len() > 4 && longest(&pieces) < 0.8 * longest(&others), "{pieces:?} {others:?}");
    assert!(pieces.iter().all(|piece| others.iter().all(|other| piece.1 > other.1)), "{pieces:?} {others:?}");
}

#[test]
fn a_group_of_duplicates_weighs_only_what_travels() {
    let points = points(200_000, |row, dice| if row % 4 == 0 { cloud(3, dice) } else { vec![0.5] });
    let planned = plan_of(&points, 20, 8);
    assert!(
        fullest_over_mean(&planned.plan, &points.select(&(0..200_000).step_by(4).collect::<Vec<_>>())) < 1.3
    );
    assert!((planned.summary.repeat_share - 0.75).abs() < 0.08);
    assert!(planned.summary.chosen.replication < 0.4);
}

#[test]
fn a_cluster_of_noise_is_cut_only_as_finely_as_the_limit_allows() {
    let points = points(600_000, |row, dice| match row % 3 {
        0 => in_cluster(0, DIM, 1e-3, dice),
        _ => in_cluster(row % 97, 3, 0.2, dice),
    });
    let pieces = |limit| {
        let planned = plan_job(&JobSpec { max_replication: limit, ..job(&points, 16) }, &points);
        assert!(planned.summary.chosen.replication <= limit.unwrap_or(f64::INFINITY));
        members(&planned.plan, &points).iter().filter(|rows| rows.iter().any(|row| row % 3 == 0)).count()
    };
    let (limited, free) = (pieces(Some(1.2)), pieces(None));
    assert!(1 < limited && limited < free, "{limited} and {free} pieces");
}

#[test]
fn distinct_vectors_with_one_hash_are_not_planned_for_as_one() {
    // XXH3 multiplies each pair of words after mixing them with its public secret. These two values are the
    // start of that secret, so the product is zero whatever the next two are.
    let secret = [0x396C_FEB8, 0xBE4B_A423].map(|bits| f64::from(f32::from_bits(bits)));
    let points = points(100_000, |_, dice| [&secret[..], &cloud(2, dice)].concat());
    let hash = |row| xxhash_rust::xxh3::xxh3_64(bytemuck::cast_slice(points.vector(row)));
    assert_eq!(hash(0), hash(1));
    assert!(fullest_over_mean(&plan_of(&points, 20, 8).plan, &points) < 2.0);
}

#[test]
fn tight_groups_that_a_sample_takes_for_noise_stay_together() {
    let points = points(120_000, |row, dice| in_cluster(row % 5000, DIM, 1e-4, dice));
    let plan = plan_of(&points, 20, 8).plan;
    assert!(remote_queries(&plan, &points) < 0.1 && fullest_over_mean(&plan, &points) < 1.3);
}

#[test]
fn scales_that_span_many_decades_are_cut_as_cheaply_as_one_scale() {
    let cost = |decades: f64| {
        let points = points(200_000, |_, dice| {
            let scale = 10f64.powf(decades * dice.normal());
            cloud(4, dice).iter().map(|value| value * scale).collect()
        });
        let plan = plan_of(&points, 20, 32).plan;
        assert!(fullest_over_mean(&plan, &points) < 2.0);
        remote_queries(&plan, &points)
    };
    let (wide, plain) = (cost(3.5), cost(0.0));
    assert!(wide < 3.0 * plain, "{wide} and {plain} remote queries");
}

/// Plans a job that is said to be 32 times as large as these points, which round 0 then reads in full.
fn plan_larger(spec: JobSpec, points: &Points) -> Planned {
    plan_times_larger(32, spec, points)
}

fn plan_times_larger(times: u64, spec: JobSpec, points: &Points) -> Planned {
    let spec = JobSpec { points: times * points.len() as u64, ..spec };
    let presample = |shard: u32| {
        points.select(&Vec::from_iter((shard..points.len() as u32).step_by(spec.shards as usize)))
    };
    support::run_round_zero(&spec, Source::Presamples(&presample, &|_| Points::with_capacity(DIM, 0)))
}

#[test]
fn connected_data_gets_one_convex_region_for_each_node_from_one_draft() {
    // A fiftieth of it is a dense core, which is too small a share to be seen among a few hundred rows.
    let points = points(800_000, |row, dice| {
        cloud(6, dice).iter().map(|x| x * if row % 50 == 0 { 1e-4 } else { 1.0 }).collect()
    });
    let Planned { plan, summary, .. } = plan_larger(job(&points, 64), &points);
    assert_eq!((plan.regions(), plan.cells(), summary.alternatives.len()), (64, 64, 1), "{summary:?}");
    assert!(summary.chosen.layout.parts > 1 && summary.warning.is_none());
    let is_mixed =
        |rows: &&Vec<u32>| (1..rows.len() - 5).contains(&rows.iter().filter(|&row| row % 50 == 0).count());
    assert_eq!(members(&plan, &points).iter().filter(is_mixed).count(), 0);
}

#[test]
fn a_long_job_moves_its_faces_to_where_fewer_balls_cross() {
    // A valley, too narrow to count as a gap, crosses the cloud's long axis at a slant. k-means cuts square across.
    let points = points(300_000, |_, dice| {
        let mut vector = cloud(5, dice);
        vector[0] = 0.95 * vector[0].signum() + 0.4 * dice.normal();
        vector[1] += 0.5 * vector[0];
        vector
    });
    let crossings = |worker_threads| {
        let plan = plan_larger(JobSpec { regions: Some(2), worker_threads, ..job(&points, 1) }, &points).plan;
        assert!(fullest_over_mean(&plan, &points) < 1.4);
        let asked = |(region, rows): (u32, Vec<u32>)| {
            plan.remote_queries(region, &points.select(&rows), &vec![0.04; rows.len()]).len()
        };
        (0..).zip(members(&plan, &points)).map(asked).sum::<usize>() as f64
    };
    let (refined, hurried) = (crossings(1), crossings(100_000));
    assert!(refined < 0.9 * hurried, "{refined} and {hurried}");
}

#[test]
fn separate_machines_get_regions_of_equal_work_with_their_crossings_counted() {
    // Lumps, which overlap in the middle of the cloud and lie apart at its edge.
    let points = points(300_000, |row, dice| {
        let centre = cloud(6, &mut Dice::new(row as u64 % 60));
        centre.iter().map(|x| x * [0.3, 1.5][row % 2] + 0.4 * dice.normal()).collect()
    });
    let plan = plan_larger(JobSpec { regions: Some(64), ..job(&points, 2) }, &points).plan;
    let crossings = remote_queries_to(&plan, &points);
    let (all, members) = (crossings.iter().sum::<f64>(), members(&plan, &points));
    // Half of a region's work follows its points, and half its crossings.
    let work = |(rows, crossed): (&Vec<u32>, &f64)| 32.0 * (rows.len() as f64 / 300_000.0 + crossed / all);
    let busiest = members.iter().zip(&crossings).map(work).fold(0.0, f64::max);
    assert!(busiest < 2.0, "{busiest} times the mean");
}

#[test]
fn a_cloud_of_more_regions_than_one_diagram_has_parts_fills_them_all() {
    let points = points(100_000, |_, dice| cloud(8, dice));
    let plan = plan_larger(JobSpec { regions: Some(1600), ..job(&points, 2) }, &points).plan;
    assert_eq!(members(&plan, &points).iter().filter(|rows| rows.is_empty()).count(), 0);
    assert!(fullest_over_mean(&plan, &points) < 3.0);
}

#[test]
fn a_plan_that_cannot_fit_is_refused_with_what_it_needs_unless_the_user_insists() {
    let points = points(100_000, |_, dice| cloud(4, dice));
    let cramped =
        JobSpec { regions: Some(2), segments: Some(1), worker_memory_bytes: 8 << 20, ..job(&points, 2) };
    let full = JobSpec { worker_disk_bytes: Some(1 << 20), ..job(&points, 2) };
    for (spec, need) in [(cramped, "MiB of memory"), (full, "MiB of disk")] {
        let Err(TaskError::BadInput(reason)) = support::try_plan_job(&spec, &points) else {
            panic!("it was not refused")
        };
        assert!(reason.contains(need) && reason.contains("--insist"), "{reason}");
        for spec in [JobSpec { insist: true, ..spec.clone() }, JobSpec { explain: true, ..spec }] {
            assert!(plan_job(&spec, &points).summary.warning.unwrap().contains(need));
        }
    }
}

#[test]
fn a_short_disk_gets_segments_before_a_refusal_which_then_names_the_plan_that_needs_least() {
    let points = points(400_000, |_, dice| cloud(8, dice));
    let spec = |disk: Option<u64>| JobSpec { worker_disk_bytes: disk, parts: Some(4), ..job(&points, 4) };
    let ample = plan_job(&spec(None), &points).summary.chosen;
    let (usual, regions) = (ample.disk_bytes / 4, ample.layout.regions);
    assert_eq!((regions, ample.layout.segments), (4, 1));

    let short = plan_job(&spec(Some(usual * 9 / 10)), &points).summary;
    assert_eq!((short.chosen.layout.regions, &short.warning), (regions, &None));
    assert!(short.chosen.layout.segments > 1 && short.chosen.disk_bytes < ample.disk_bytes * 9 / 10);

    // One region would copy least, but all its files would lie on one host.
    let insisted = plan_job(&JobSpec { insist: true, ..spec(Some(usual / 2)) }, &points).summary;
    assert!(insisted.chosen.layout.regions >= regions && insisted.warning.unwrap().contains("of disk"));
}

#[test]
fn only_the_disks_of_hosts_that_own_regions_count() {
    let points = points(100_000, |_, dice| cloud(8, dice));
    let spec = |regions, disk| JobSpec { regions, worker_disk_bytes: disk, ..job(&points, 16) };
    // Each host has a quarter of what the job needs, so all of them have four times enough.
    let quarter = Some(plan_job(&spec(Some(2), None), &points).summary.chosen.disk_bytes / 4);
    let refusal = support::try_plan_job(&spec(Some(2), quarter), &points).err().expect("it is refused");
    assert!(refusal.to_string().contains("the fullest host needs"), "{refusal}");
    // Sixteen regions pass the default limit on replication, and the plan says nothing else.
    let PlanSummary { warning, chosen, .. } = plan_job(&spec(Some(16), quarter), &points).summary;
    let expected = format!(
        "the regions that were asked for give a replication of about {:.2}, over the limit of 2. \
         The answer will be exact all the same.",
        chosen.replication
    );
    assert_eq!(warning, Some(expected));
    let spread = JobSpec { max_replication: Some(3.0), ..spec(Some(16), quarter) };
    assert_eq!(plan_job(&spread, &points).summary.warning, None);

    // A limit on replication asks for one region. The disks force more, but not one for each node.
    let lean = |disk| JobSpec { max_replication: Some(0.5), ..spec(None, disk) };
    let regions = |disk| plan_job(&lean(disk), &points).summary.chosen.layout.regions;
    assert_eq!(regions(None), 1);
    assert!((3..12).contains(&regions(quarter)), "{}", regions(quarter));
}

#[test]
fn parts_are_for_large_regions_and_for_memory() {
    let points = points(200_000, |row, dice| in_cluster(row % 90, 5, 0.2, dice));
    let parts = |spec| plan_larger(spec, &points).summary.chosen.layout.parts;
    assert_eq!(parts(job(&points, 4)), 1);
    assert_eq!(parts(JobSpec { regions: Some(4), ..job(&points, 4) }), 16);
    assert!(parts(JobSpec { regions: Some(1), worker_memory_bytes: 7 << 29, ..job(&points, 1) }) > 1);
}

#[test]
fn the_limit_is_kept_by_using_fewer_regions() {
    let points = points(400_000, |_, dice| cloud(9, dice));
    let summary = |limit| plan_job(&JobSpec { max_replication: limit, ..job(&points, 32) }, &points).summary;
    let (limited, free) = (summary(Some(1.5)), summary(None));
    assert!(limited.chosen.replication <= 1.0 && free.chosen.replication > 1.5, "{limited:?} {free:?}");
    assert!(1 < limited.chosen.layout.regions && limited.chosen.layout.regions < free.chosen.layout.regions);
    assert!(free.chosen.seconds < limited.chosen.seconds);
    let tight = summary(Some(1.0));
    assert!(tight.chosen.replication <= 1.0, "{tight:?}");
    assert_eq!((tight.warning, limited.warning, free.warning), (None, None, None));
}

#[test]
fn a_cluster_keeps_room_for_a_lost_host_and_gives_its_hosts_equal_shares() {
    let points = points(400_000, |_, dice| cloud(9, dice));
    let chosen = |hosts, limit| {
        let spec =
            JobSpec { hosts, host_workers_max: 40 / hosts, max_replication: Some(limit), ..job(&points, 40) };
        plan_job(&spec, &points).summary.chosen
    };
    let ample = chosen(4, 4.5);
    assert_eq!((ample.layout.regions, chosen(40, 3.9).layout.regions), (40, 39));
    // The same plan would fit this limit, but not with a loss.
    let tight = chosen(4, 1.1 * ample.replication);
    assert!(
        tight.layout.regions < 40
            && tight.layout.regions % 4 == 0
            && tight.replication < 0.95 * ample.replication,
        "{tight:?}"
    );
}

#[test]
fn a_small_cluster_keeps_room_for_a_whole_host_or_says_that_it_cannot() {
    let points = points(400_000, |_, dice| cloud(9, dice));
    let summary = |limit| {
        let spec =
            JobSpec { hosts: 4, host_workers_max: 10, max_replication: Some(limit), ..job(&points, 40) };
        plan_job(&spec, &points).summary
    };
    // A twentieth of the regions could be lost within this limit, but not a quarter.
    let limit = 1.25 * summary(4.5).chosen.replication;
    let roomy = summary(limit);
    assert!(1.25 * roomy.chosen.replication < 0.95 * limit && roomy.warning.is_none(), "{:?} {limit}", roomy);
    let least = summary(0.01).chosen.replication;
    assert!(summary(1.1 * least).warning.is_some_and(|warning| warning.contains("loss of a host")));
}

#[test]
fn a_job_sends_sketches_sooner_than_fall_to_one_region() {
    let directions = Vec::from_iter((0..6).map(|seed| cloud(DIM, &mut Dice::new(seed))));
    let points = points(200_000, |row, dice| {
        let mut point = in_cluster(row % 200, DIM, 0.01, dice);
        for direction in &directions {
            let step = 0.1 * dice.normal();
            point.iter_mut().zip(direction).for_each(|(value, along)| *value += step * along);
        }
        // A code stands for the 7% of values that are missing.
        point.iter_mut().filter(|_| dice.signed() < -0.86).for_each(|value| *value = -999.0);
        point
    });
    let summary = plan_job(&job(&points, 12), &points).summary;
    let (regions, replication) = (summary.chosen.layout.regions, summary.chosen.replication);
    assert!(regions > 1 && summary.warning.is_none(), "{:?}", summary.alternatives);
    assert!(replication * (1.0 + 1.0 / f64::from(regions)) < 2.0, "{:?}", summary.chosen);
}

#[test]
fn a_cluster_with_racks_keeps_room_for_the_largest_or_says_that_it_cannot() {
    let points = points(200_000, |_, dice| cloud(9, dice));
    let summary = |rack_workers_max, limit, deadline_seconds| {
        let spec =
            JobSpec { hosts: 24, host_workers_max: 1, max_replication: Some(limit), ..job(&points, 24) };
        plan_job(&JobSpec { rack_workers_max, deadline_seconds, ..spec }, &points).summary
    };
    let mut thriftier = 0;
    for limit in [1.6, 1.8, 2.0] {
        let (plain, racked) = (summary(0, limit, None), summary(12, limit, None));
        assert!(1.5 * racked.chosen.replication < limit && racked.warning.is_none(), "{racked:?}");
        thriftier += u32::from(1.5 * plain.chosen.replication > limit);
    }
    assert!(thriftier > 0);
    // No slower plan meets this deadline.
    let hurried = summary(12, 2.0, Some(summary(0, 2.0, None).chosen.seconds));
    assert!(
        hurried.warning.as_ref().is_some_and(|warning| warning.contains("loss of a rack")),
        "{hurried:?}"
    );
}

#[test]
fn a_large_cluster_keeps_room_for_a_rack_or_for_some_hosts_and_not_for_both() {
    let points = points(100_000, |_, dice| cloud(7, dice));
    let cluster = JobSpec { shards: 100, hosts: 100, host_workers_max: 1, ..job(&points, 100) };
    let chosen = |regions, rack_workers_max, limit| {
        let spec = JobSpec { regions, rack_workers_max, max_replication: Some(limit), ..cluster.clone() };
        plan_times_larger(3000, spec, &points).summary.chosen
    };
    let full = chosen(Some(99), 0, 1.0);
    // The loss of a rack of five is taken to repeat a tenth of the bytes.
    let after_a_rack = 1.1 * full.replication;
    let [roomy, tight] = [0.14, 0.0].map(|spare| chosen(None, 5, after_a_rack + spare));
    assert!(roomy.layout.regions > 95 && tight.layout.regions < 95, "{full:?} {roomy:?} {tight:?}");
}

#[test]
fn a_retry_keeps_to_what_is_left_of_the_limit_or_says_that_it_cannot() {
    let points = points(200_000, |_, dice| cloud(9, dice));
    let summary = |spent: f64| {
        let spec = JobSpec { max_replication: Some(3.0), ..job(&points, 16) };
        let earlier_bytes = (spent * spec.input_bytes() as f64) as u64;
        plan_job(&JobSpec { earlier_bytes, ..spec }, &points).summary
    };
    let first = summary(0.0).chosen;
    let spent = 3.0 - 0.95 * first.replication;
    assert!(spent + summary(spent).chosen.replication <= 3.0);
    let hopeless = summary(2.9);
    assert_eq!(hopeless.chosen.layout, first.layout);
    assert!(hopeless.warning.is_some_and(|warning| warning.contains("have spent 2.90")));
}

#[test]
fn a_large_retry_keeps_to_its_limit_only_if_that_does_not_take_many_times_as_long() {
    let points = points(200_000, |_, dice| cloud(9, dice));
    let cluster = JobSpec { shards: 400, hosts: 80, host_workers_max: 5, ..job(&points, 400) };
    let summary = |spent: f64| {
        let earlier_bytes = (spent * 6000.0 * cluster.input_bytes() as f64) as u64;
        let spec = JobSpec { earlier_bytes, worker_memory_bytes: 32 << 30, ..cluster.clone() };
        plan_times_larger(6000, spec, &points).summary
    };
    let (first, early, late) = (summary(0.0).chosen, summary(0.5).chosen, summary(1.4));
    assert!(early.replication <= 1.5 && first.replication > 1.5, "{first:?} {early:?}");
    assert!(late.chosen.seconds <= 3.0 * first.seconds, "{first:?} {:?}", late.chosen);
    assert!(late.warning.is_some_and(|warning| warning.contains("have spent 1.40")));
}

#[test]
fn groups_that_a_sample_cannot_see_are_counted_as_they_are() {
    // The same cloud twice. In one, each point has 29 twins so near that hardly any ball crosses a border.
    let sketches = |group: usize| {
        let points = points(600_000, |row, dice| {
            cloud(8, &mut Dice::new((row % (600_000 / group)) as u64))
                .iter()
                .map(|x| x + 1e-3 * dice.normal())
                .collect()
        });
        let Planned { plan, summary, .. } = plan_of(&points, 20, 16);
        (summary.quantities["remote_queries"] / 600_000.0, remote_queries(&plan, &points))
    };
    let ((loose_forecast, loose), (tight_forecast, tight)) = (sketches(1), sketches(30));
    assert!((loose_forecast / loose - 1.0).abs() < 0.15, "{loose_forecast} for {loose}");
    assert!(tight_forecast < 0.05 * loose && tight < 0.05 * loose, "{tight_forecast} for {tight}");
}

#[test]
fn bytes_are_spent_on_the_direct_exchange_only_far_under_the_limit() {
    // In all 24 coordinates, so that the points do not pack into less than the room that is kept for a lost host.
    let points = points(400_000, |_, dice| {
        let flat = cloud(4, dice);
        (0..DIM).map(|axis| flat[axis % 4] * (1.0 + 0.1 * axis as f64) + 1e-3 * dice.normal()).collect()
    });
    let chosen =
        |limit| plan_job(&JobSpec { max_replication: limit, ..job(&points, 8) }, &points).summary.chosen;
    let free = chosen(None);
    let (ample, tight) = (chosen(Some(1.4 * free.replication)), chosen(Some(1.2 * free.replication)));
    assert_eq!(
        [free.layout.exchange, ample.layout.exchange, tight.layout.exchange],
        [Exchange::Direct, Exchange::Direct, Exchange::Sketch]
    );
    assert!(tight.replication < ample.replication && tight.seconds > ample.seconds, "{tight:?} {ample:?}");
}

#[test]
fn the_deadline_outranks_the_limit_and_memory_does_not() {
    let points = points(400_000, |_, dice| cloud(9, dice));
    let strict = JobSpec { max_replication: Some(0.7), ..job(&points, 32) };
    let lean = plan_job(&strict, &points).summary;
    assert_eq!(lean.warning, None);

    let cramped = plan_job(&JobSpec { worker_memory_bytes: 40 << 20, ..strict.clone() }, &points).summary;
    assert!(cramped.chosen.task_memory_bytes < 40 << 20);
    assert!(cramped.chosen.layout.segments > 1 && cramped.warning.is_none(), "{cramped:?}");

    let fastest = plan_job(&JobSpec { max_replication: None, ..strict.clone() }, &points).summary.chosen;
    let deadline = fastest.seconds.midpoint(lean.chosen.seconds);
    let hurried = plan_job(&JobSpec { deadline_seconds: Some(deadline), ..strict }, &points).summary;
    assert!(hurried.chosen.seconds <= deadline && hurried.chosen.replication < fastest.replication);
    assert!(hurried.warning.unwrap().contains("deadline"));
}

#[test]
fn regions_larger_than_memory_get_few_segments_that_fit() {
    let points = points(200_000, |_, dice| cloud(4, dice));
    assert_eq!(plan_job(&job(&points, 1), &points).summary.chosen.layout.segments, 1);
    for regions in [None, Some(1), Some(3)] {
        let spec = JobSpec { regions, worker_memory_bytes: 16 << 20, ..job(&points, 1) };
        let Planned { plan, summary, .. } = plan_job(&spec, &points);
        let mut sizes = vec![0; (plan.regions() * summary.chosen.layout.segments) as usize];
        for (row, cell) in plan.assign(&points).into_iter().enumerate() {
            sizes[plan.segment_of(cell, points.vector(row)) as usize] += 1;
        }
        assert!(
            sizes.iter().all(|size| size * 2 * (8 + 4 * DIM) < 16 << 20) && sizes.len() < 10,
            "{sizes:?}"
        );
        assert!(
            regions.map_or(plan.regions() <= 2, |regions| regions == plan.regions())
                && summary.warning.is_none()
        );
    }
}

#[test]
fn a_cluster_with_room_under_its_limit_takes_more_regions_before_a_second_segment() {
    // A dense core costs more for each point, so regions of equal work differ in size.
    let points = points(200_000, |row, dice| cloud(if row % 3 == 0 { 12 } else { 3 }, dice));
    for mebibytes in [6, 8, 10] {
        let memory = JobSpec { worker_memory_bytes: mebibytes << 20, ..job(&points, 4) };
        let summary = plan_job(&JobSpec { max_replication: None, ..memory }, &points).summary;
        assert_eq!(summary.chosen.layout.segments, 1, "{mebibytes} MiB: {:?}", summary.alternatives);
    }
}

#[test]
fn a_region_in_segments_has_few_parts_and_its_forecast_pays_for_each() {
    let points = points(200_000, |_, dice| cloud(8, dice));
    let chosen = |segments, parts| {
        let spec = JobSpec { regions: Some(2), segments: Some(segments), parts, ..job(&points, 2) };
        plan_job(&spec, &points).summary.chosen
    };
    assert!(chosen(8, Some(16)).seconds > 1.2 * chosen(8, None).seconds);
    assert_eq!(chosen(8, None).layout.parts, 1);
}

#[test]
fn points_that_tie_on_a_cut_are_shared_among_segments() {
    // A few huge values in each of so many columns set the widest direction, and all other rows tie on it.
    for columns in [1, 4, 20] {
        let points = points(60_000, |row, dice| {
            let mut vector = cloud(DIM, dice);
            vector[..columns].fill(1.0);
            vector[..columns].iter_mut().skip(row % 200).take(1).for_each(|value| *value = -1e30);
            vector
        });
        let plan =
            plan_job(&JobSpec { regions: Some(1), segments: Some(6), ..job(&points, 1) }, &points).plan;
        let mut sizes = [0; 6];
        (0..points.len()).for_each(|row| sizes[plan.segment_of(0, points.vector(row)) as usize] += 1);
        assert!(sizes.iter().all(|&size| size < 13_000), "{columns} columns: {sizes:?}");
    }
}

#[test]
fn a_cancelled_plan_stops_wherever_it_has_got_to() {
    let points = points(40_000, |_, dice| cloud(6, dice));
    for regions in [Some(300), None] {
        let spec = JobSpec { regions, worker_memory_bytes: 8 << 20, ..job(&points, 8) };
        let cancelled_after = |polls_max| {
            let polls = AtomicUsize::new(0);
            let is_cancelled = |stage| stage == Stage::Plan && polls.fetch_add(1, Relaxed) >= polls_max;
            (support::plan_job_until(&spec, &points, &is_cancelled).err(), polls.into_inner())
        };
        let (error, polls) = cancelled_after(usize::MAX);
        assert!(error.is_none() && polls > 100, "{error:?} after {polls} polls");
        for polls_max in [0, 1, 2, 5, polls / 10, polls / 2, polls - 1] {
            assert_eq!(cancelled_after(polls_max).0, Some(TaskError::Cancelled), "{regions:?}, {polls_max}");
        }
    }
}

#[test]
fn explaining_adds_alternatives_and_leaves_the_choice() {
    let points = points(200_000, |row, dice| in_cluster(row % 90, 5, 0.2, dice));
    let (brief, full) = (
        plan_job(&job(&points, 4), &points),
        plan_job(&JobSpec { explain: true, ..job(&points, 4) }, &points),
    );
    assert_eq!(brief.summary.chosen, full.summary.chosen);
    assert!(full.summary.alternatives.len() >= 4 && full.summary.alternatives.contains(&full.summary.chosen));
    assert!(full.summary.alternatives.is_sorted_by_key(|forecast| forecast.layout.regions));
}

#[test]
fn tiny_and_featureless_inputs_get_the_regions_asked_for() {
    for count in [1, 2, 3, 21, 5000] {
        for regions in [None, Some(1), Some(7), Some(400)] {
            for points in [points(count, |_, _| vec![1.5]), points(count, |_, dice| cloud(DIM, dice))] {
                let planned = plan_job(&JobSpec { regions, explain: true, ..job(&points, 4) }, &points);
                assert_eq!(planned.plan.regions(), regions.unwrap_or(1));
                assert_eq!(planned.summary.region_seconds.len(), planned.plan.regions() as usize);
                assert!(
                    planned
                        .summary
                        .alternatives
                        .iter()
                        .all(|forecast| (forecast.replication + forecast.seconds).is_finite())
                );
                assert_eq!(members(&planned.plan, &points).concat().len(), count);
            }
        }
    }
}

#[test]
fn threads_change_no_file() {
    let points = points(300_000, |row, dice| in_cluster(row % 5, 6, 0.3, dice));
    let files = |threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| plan_job(&job(&points, 8), &points).files)
    };
    assert!(files(1) == files(5));
}

/// A process chooses its kernel once, so the test runs itself again for each.
#[test]
fn every_kernel_gives_the_same_plan_cells_and_remote_queries() {
    if std::env::var("PRINT_DIGEST").is_ok() {
        let points =
            points(150_000, |row, dice| in_cluster(if row % 2 == 0 { 0 } else { row % 31 }, 7, 0.3, dice));
        // Said to be larger than it is, so that its faces are refined.
        let spec = JobSpec { points: 50_000_000, regions: Some(8), ..job(&points, 1) };
        let presample = |shard: u32| points.select(&Vec::from_iter((shard..150_000).step_by(7)));
        let Planned { plan, summary, .. } = support::run_round_zero(
            &JobSpec { shards: 7, ..spec },
            Source::Presamples(&presample, &|_| Points::with_capacity(DIM, 0)),
        );
        let bits =
            (summary, plan.assign(&points), plan.remote_queries(0, &points, &vec![0.05; points.len()]));
        return println!("digest {}", xxhash_rust::xxh3::xxh3_64(format!("{bits:?}").as_bytes()));
    }
    let digest = |kernel: Kernel| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command
            .args(["every_kernel", "--nocapture"])
            .env("PRINT_DIGEST", "1")
            .env("KESTREL_KERNEL", kernel.name());
        let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
        output.split_once("digest ").expect("it printed one").1.lines().next().map(str::to_owned)
    };
    let digests: Vec<_> = Kernel::available().into_iter().map(digest).collect();
    assert!(digests.iter().all(|digest| *digest == digests[0]), "{digests:?}");
}

#[test]
fn a_sample_that_memory_caps_still_gives_segments_that_fit() {
    let points = points(400_000, |_, dice| cloud(4, dice));
    let mut spec = JobSpec { regions: Some(2), worker_memory_bytes: 8 << 20, ..job(&points, 1) };
    assert!(kestrel_plan::can_plan_within(&spec, 8 << 20) && !kestrel_plan::can_plan_within(&spec, 1 << 20));
    // However little memory there is, the sample has enough rows for each segment.
    spec.sample_rows_max = Some(kestrel_plan::sample_rows_max(&spec, 0));
    assert!(spec.sample_rows_max < Some(3000));
    let Planned { plan, summary, .. } = plan_job(&spec, &points);
    let mut sizes = vec![0; (plan.regions() * summary.chosen.layout.segments) as usize];
    for (row, cell) in plan.assign(&points).into_iter().enumerate() {
        sizes[plan.segment_of(cell, points.vector(row)) as usize] += 1;
    }
    assert!(sizes.iter().all(|size| size * 3 * (8 + 4 * DIM) < 8 << 20), "{sizes:?}");
}
