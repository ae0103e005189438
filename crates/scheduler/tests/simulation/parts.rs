//! Jobs whose regions are cut into parts: stealing, rebuilding and moving, and faults during them.

use kestrel_scheduler::metrics::{Ending, Report};
use kestrel_task::{Class, Stage, Width};
use rayon::prelude::*;

use crate::faults::{self, Fault, Trouble};
use crate::machines::number;
use crate::model::{Dice, EITHER_COPY, Model, PARTED_REPLICATION};
use crate::world::World;
use crate::{check_seeds, forever};

/// Connected data, with a region of 3M points and about a minute of work for each node.
pub fn connected(nodes: u32, limit: Option<f64>) -> Model {
    let mut model = Model::with_parts(0, nodes, 6 * nodes, nodes, 16);
    (model.hardness, model.spec.max_replication) = (40.0, limit);
    model
}

fn run(model: &Model, round: u8, faults: &[Fault]) -> Report {
    let mut world = World::new(model, 1, 0);
    world.fault_round = round;
    let report = world.run(faults).unwrap();
    print(model, &format!("{faults:?}"), &report);
    report
}

/// For tuning. With `KESTREL_STAGES` set, it also shows which tasks ended each stage.
pub fn print(model: &Model, title: &str, report: &Report) {
    let (seconds, replication) = (report.seconds, report.replication);
    println!(
        "{title}: {seconds:.1} s, {:.0}% busy, replication {replication:.3}",
        100.0 * busy(model, report)
    );
    if std::env::var_os("KESTREL_STAGES").is_none() {
        return;
    }
    println!("  {} redone, {:?}", report.tasks_redone, report.faults);
    let has_run = |stage| report.timeline.iter().any(|span| span.task.stage == stage);
    let stages = model.graph.stages().iter().chain(model.graph.optional_stages());
    for spec in stages.filter(|spec| spec.is_regional() && has_run(spec.stage)) {
        let mut spans: Vec<_> = report.timeline.iter().filter(|span| span.task.stage == spec.stage).collect();
        spans.sort_by(|a, b| a.end.total_cmp(&b.end));
        let last = spans
            .iter()
            .rev()
            .take(7)
            .map(|span| format!("{}@{} {:.1}-{:.1}", span.task.index, span.node, span.start, span.end));
        println!(
            "  {:?} x{}, median end {:.1}: {}",
            spec.stage,
            spans.len(),
            spans[spans.len() / 2].end,
            Vec::from_iter(last).join(", ")
        );
    }
}

pub fn busy(model: &Model, report: &Report) -> f64 {
    report.cpu_seconds / f64::from(model.spec.workers) / report.seconds
}

pub fn moved_bytes(report: &Report) -> u64 {
    report
        .kinds
        .iter()
        .filter(|(kind, _)| kind.class() == Class::State)
        .map(|(_, bytes)| bytes.network_bytes)
        .sum()
}

fn simulate(seed: u64) -> bool {
    simulate_segments(seed, 1, |model| model)
}

/// Some regions are far harder than forecast, so that there are thefts for the faults to disturb.
fn simulate_segments(seed: u64, segments: u32, vary: fn(Model) -> Model) -> bool {
    let mut dice = Dice(seed ^ 0x5eed);
    let (per_host, hosts) = (1 + dice.below(3), 3 + dice.below(8));
    let nodes = hosts * per_host;
    let (shards, regions) = (1 + dice.below(2 * nodes) as u32, 2 + dice.below(2 * nodes) as u32);
    let parts = if segments == 1 { [2, 5, 8, 16] } else { [1, 1, 2, 4] }[dice.below(4)];
    let mut model = vary(Model::with_segments(seed / 2, nodes as u32, shards, regions, segments, parts));
    model.hardness = 3.0;
    model.spec.max_replication = [None, Some(1.7), Some(3.0)][dice.below(3)];
    model.surprises.extend((0..2).map(|_| (dice.below(regions as usize) as u32, 4.0)));
    let is_one_at_a_time = seed.is_multiple_of(2);
    let mut faults = faults::draw(&mut dice, nodes, is_one_at_a_time);
    // Every other pair of seeds has its first fault as the first theft begins.
    let mut calm = World::new(&model, per_host, seed);
    calm.run(&[]).unwrap();
    if seed % 4 < 2 && calm.first_theft_at.is_finite() {
        let shift = calm.first_theft_at + dice.between(0.0, 0.5) - faults[0].start;
        faults
            .iter_mut()
            .for_each(|fault| (fault.start, fault.end) = (fault.start + shift, fault.end + shift));
    }
    let ending = World::new(&model, per_host, seed).run(&faults);
    assert!(
        ending.is_ok() || !is_one_at_a_time,
        "{:?} on {hosts} hosts of {per_host} after {faults:?}",
        ending.err()
    );
    ending.is_ok()
}

#[test]
fn random_faults_during_thefts_and_rebuilding_break_no_promise() {
    check_seeds(simulate);
}

#[test]
fn random_faults_among_helpers_with_whole_copies_break_no_promise() {
    check_seeds(|seed| simulate_segments(seed, 1, Model::with_direct_exchange));
}

fn with_queries(model: Model) -> Model {
    match model.spec.shards / 2 {
        0 => model,
        first_shard => model.with_queries(first_shard),
    }
}

#[test]
fn random_faults_among_the_helpers_of_queries_break_no_promise() {
    fn whole(model: Model) -> Model {
        if model.spec.shards > 1 { with_queries(model.with_direct_exchange()) } else { model }
    }
    check_seeds(|seed| simulate_segments(seed, 1, whole));
}

#[test]
fn random_faults_among_queries_that_travel_by_sketch_break_no_promise() {
    fn in_one_part(model: Model) -> Model {
        with_queries(model.in_one_part())
    }
    check_seeds(|seed| simulate_segments(seed, 1, if seed % 3 == 0 { in_one_part } else { with_queries }));
}

#[test]
fn light_regions_that_send_first_do_not_make_room_that_is_not_there() {
    for seed in [706, 843] {
        simulate(seed);
    }
}

/// A known issue. The schedule calls its limit out of reach while the job could still end at 1.57, under it.
#[test]
#[should_panic(expected = "is_limit_out_of_reach: true")]
fn a_limit_is_not_given_up_while_the_job_could_keep_it() {
    simulate(460);
}

/// Those seeds meet their bug only while the schedule makes the very same choices. This looks at the cause.
#[test]
fn light_regions_that_send_first_do_not_lower_the_projection() {
    (0..16).into_par_iter().map(|half| 2 * half + 1).for_each(|seed| {
        // In the odd models, some regions have nothing to send.
        let mut model = Model::with_parts(seed, 6, 6, 3, 16);
        (model.hardness, model.spec.max_replication) = (10.0, Some(PARTED_REPLICATION + 0.01));
        model.surprises.insert(0, 4.0);
        let mut world = World::new(&model, 1, 0);
        let report = world.run(&[]).unwrap();
        let needed = report.replication - moved_bytes(&report) as f64 / report.input_bytes as f64;
        let projections = world.progress.iter().filter_map(|(_, progress)| progress.expected_replication);
        let least = projections.min_by(f64::total_cmp).unwrap();
        assert!(least > needed - 0.01, "model {seed} needs {needed}, and was projected {least}");
    });
}

#[test]
fn helpers_get_no_copies_once_a_new_owner_has_used_up_the_room() {
    simulate(485_003_469);
}

/// That seed too needs the very same choices. The cause is one step that both finds a new owner and hears of a file that
/// a helper lacks, which a busy coordinator makes likely.
#[test]
fn the_step_that_finds_a_new_owner_leaves_room_for_the_next_loss() {
    const REGIONS: u32 = 3;
    let makes_optional_copies = |seed: &u64| {
        let mut dice = Dice(*seed);
        let mut model = Model::with_parts(3, 6, 4, REGIONS, 8);
        (model.hardness, model.spec.max_replication) = (20.0, Some(dice.between(3.75, 4.1)));
        model.surprises.insert(0, 4.0);
        let faults = [
            (Trouble::WorkerRestarts, 0, 13.7, 20.0),
            (Trouble::WorkerHangs, 4, 14.0, 27.0),
            (Trouble::Destroy, 3, 14.8, 37.0),
            (Trouble::WorkerHangs, 2, 25.6, 36.7),
        ]
        .map(|(trouble, node, start, end)| Fault {
            trouble,
            node,
            start: start + dice.between(-1.0, 1.0),
            end,
        });
        let mut world = World::new(&model, 1, *seed);
        world.step_seconds = 0.6;
        let _ = world.run(&faults);
        let loss = PARTED_REPLICATION / f64::from(REGIONS);
        assert!(world.least_room > 0.9 * loss, "seed {seed} left room for {}", world.least_room);
        world.optional_copies > 0
    };
    assert!((0..300).into_par_iter().filter(makes_optional_copies).count() >= 100);
}

#[test]
fn a_seed_that_once_failed_for_want_of_the_receipt_of_the_plan_commits() {
    simulate(700_011_173);
}

#[test]
fn random_faults_in_regions_of_several_segments_break_no_promise() {
    check_seeds(|seed| simulate_segments(seed, 2 + (seed / 4 % 2) as u32, |model| model));
}

#[test]
fn a_part_that_waits_only_for_its_own_senders_misses_no_mail() {
    check_seeds(|seed| simulate_segments(seed, 1 + (seed / 4 % 2) as u32, Model::with_own_senders));
}

#[test]
fn all_the_segments_of_a_region_stay_on_its_owner_and_one_at_a_time_in_its_memory() {
    for parts in [1, 8] {
        let mut model = Model::with_segments(0, 6, 12, 4, 3, parts);
        (model.hardness, model.is_memory_tight, model.spec.worker_memory_bytes) = (5.0, true, 4 << 30);
        model.spec.max_replication = Some(PARTED_REPLICATION + 0.01);
        let calm = run(&model, 0, &[]);
        assert_eq!((moved_bytes(&calm), calm.tasks_redone), (0, 0));
        let owner = calm.timeline.iter().find(|span| span.task.stage == Stage::Index).unwrap();
        let report = run(&model, 3, &[forever(Trouble::Destroy, number(&owner.node))]);
        assert_eq!(report.digest, calm.digest);
    }
}

#[test]
fn an_even_job_keeps_its_nodes_busy_and_its_disks_small_and_steals_little() {
    let model = connected(24, Some(2.0));
    let mut world = World::new(&model, 1, 0);
    let report = world.run(&[]).unwrap();
    let input_bytes = model.spec.input_bytes();
    println!(
        "{:.2} busy, replication {:.3}, disk {:.2}",
        busy(&model, &report),
        report.replication,
        world.peak_bytes as f64 / input_bytes as f64
    );
    assert_eq!(report.tasks_redone, 0);
    assert!(busy(&model, &report) > 0.75 && report.replication < PARTED_REPLICATION + 0.15);
    assert!(world.peak_bytes <= 8 * input_bytes);
}

#[test]
fn idle_nodes_take_over_the_parts_of_a_late_region_only_as_far_as_the_limit_allows() {
    for vary in EITHER_COPY {
        let limits = [Some(PARTED_REPLICATION + 0.01), Some(1.9), None];
        let reports: Vec<_> = limits
            .into_par_iter()
            .map(|limit| {
                let mut model = vary(connected(24, limit));
                model.surprises.insert(7, 3.0);
                run(&model, 0, &[])
            })
            .collect();
        let [tight, some, free] = &reports[..] else { unreachable!() };
        assert_eq!(moved_bytes(tight), 0);
        assert!(some.replication < 1.9 && some.seconds < 0.8 * tight.seconds);
        assert!(free.seconds < 0.7 * tight.seconds);
        assert!(reports.iter().all(|report| report.digest == tight.digest && report.tasks_redone == 0));
    }
}

#[test]
fn regions_with_short_home_searches_begin_to_match_without_waiting_for_the_long_ones() {
    let (even, mut skewed) = (connected(24, Some(1.65)), connected(24, Some(1.65)));
    skewed.home_skew = 0.1;
    let (even, skewed) = rayon::join(|| run(&even, 0, &[]), || run(&skewed, 0, &[]));
    assert!(skewed.seconds < 1.04 * even.seconds);
}

#[test]
fn the_part_with_most_input_starts_first() {
    let mut model = connected(6, None);
    model.has_uneven_parts = true;
    let report = run(&model, 0, &[]);
    let stage = model.graph.stages().iter().rfind(|spec| spec.width == Width::Parts).unwrap().stage;
    let spans = || report.timeline.iter().filter(|span| span.task.stage == stage);
    let start = |index| spans().find(|span| span.task.index == index).unwrap().start;
    // The parts of the late senders become ready together.
    for first in (0..6).map(|region| 16 * region) {
        assert!((first + 8..first + 15).all(|other| start(first + 15) <= start(other)));
    }
}

#[test]
fn many_nodes_rebuild_a_lost_region_and_repeat_nothing_that_the_living_have_done() {
    for vary in EITHER_COPY {
        for limit in [None, Some(2.0)] {
            let model = vary(connected(24, limit));
            let (calm, report) =
                rayon::join(|| run(&model, 0, &[]), || run(&model, 3, &[forever(Trouble::Destroy, 5)]));
            let lost_at = report.faults[0].time;
            let done = || report.timeline.iter().filter(|span| span.ending == Ending::Done);
            let kept: Vec<_> =
                done().filter(|span| span.end < lost_at && span.node != "n5").map(|span| span.task).collect();
            let late = || done().filter(|span| span.start >= lost_at);
            let repeated: Vec<_> = late().map(|span| span.task).filter(|task| kept.contains(task)).collect();
            assert_eq!(repeated, []);
            let parts = late().filter(|span| model.graph.spec(span.task.stage).width == Width::Parts);
            let builders: std::collections::BTreeSet<_> = parts.map(|span| &span.node).collect();
            assert!(builders.len() >= 4, "{builders:?}");
            assert!(
                report.seconds < 1.45 * calm.seconds && limit.is_none_or(|limit| report.replication < limit)
            );
            assert_eq!(report.digest, calm.digest);
        }
    }
}

#[test]
fn the_region_of_a_slow_hung_or_unhealthy_node_moves() {
    let model = connected(24, None);
    let calm = run(&model, 0, &[]);
    let troubles = [Trouble::Slow, Trouble::WorkerHangs, Trouble::FullDisk, Trouble::SlowDisk];
    let cases: Vec<_> =
        troubles.into_iter().flat_map(|trouble| [0.1, 0.3, 0.6, 0.9].map(|at| (trouble, at))).collect();
    cases.into_par_iter().for_each(|(trouble, at)| {
        let report = run(&model, 0, &[Fault { start: at * calm.seconds, ..forever(trouble, 9) }]);
        assert!(report.seconds < 1.4 * calm.seconds, "{trouble:?} at {at}: {:?}", report.faults);
    });
}

#[test]
fn a_hung_task_is_tried_again_in_seconds_however_long_it_should_have_taken() {
    let mut model = Model::new(0, 12, 24, 8);
    model.hardness = 50.0;
    let calm = run(&model, 0, &[]);
    let long = calm.timeline.iter().find(|span| span.end - span.start > 60.0).unwrap();
    let (start, node) = (long.start + 10.0, long.node[1..].parse().unwrap());
    let report = run(&model, 0, &[Fault { start, ..forever(Trouble::WorkerHangs, node) }]);
    let second = report.timeline.iter().find(|span| span.task == long.task && span.node != long.node);
    assert!(second.unwrap().start < start + 6.0);
}

#[test]
fn the_time_left_is_honest_from_a_fifth_of_the_way_however_wrong_the_scale_of_the_forecast() {
    [0.1, 1.0, 10.0].into_par_iter().for_each(|scale| {
        let mut model = connected(24, Some(2.0));
        model.forecast_scale = scale;
        model.surprises.insert(3, 1.5);
        let mut world = World::new(&model, 1, 0);
        let seconds = world.run(&[]).unwrap().seconds;
        for (now, progress) in world.progress.iter().filter(|(now, _)| (0.2..0.97).contains(&(now / seconds)))
        {
            let left = progress.seconds_left.unwrap();
            let ratio = left / (seconds - now);
            assert!(
                (1.0 / 1.5..1.5).contains(&ratio),
                "{left} s left at {now} s of {seconds} s, scale {scale}"
            );
        }
    });
}

fn search_with_little_memory() -> (Report, f64) {
    // One node has two regions, so the others are searching when the last profile is sent.
    // With more shards, their `repeats` would take the second slots just then.
    let mut model = Model::with_parts(0, 8, 2, 9, 16);
    (model.hardness, model.is_memory_tight, model.spec.worker_memory_bytes) = (40.0, true, 4 << 30);
    let mut world = World::new(&model, 1, 0);
    world.step_seconds = 0.3;
    (world.run(&[]).unwrap(), world.step_seconds)
}

/// An aim for speed that is not met, since a node never gets two tasks whose forecasts together exceed its memory.
#[test]
#[should_panic(expected = "parts were queued")]
fn a_node_with_little_memory_has_its_next_search_at_hand() {
    let (report, _) = search_with_little_memory();
    let spans = |stage| report.timeline.iter().filter(move |span| span.task.stage == stage);
    let queued = spans(Stage::Search).filter(|part| {
        spans(Stage::Search)
            .any(|other| other.node == part.node && part.start < other.end && other.end < part.end)
    });
    let (queued, all) = (queued.count(), spans(Stage::Search).count());
    assert!(3 * queued > 2 * all, "{queued} of {all} parts were queued");
}

#[test]
fn a_node_with_little_memory_prices_its_borders_soon() {
    let (report, step_seconds) = search_with_little_memory();
    let spans = |stage| report.timeline.iter().filter(move |span| span.task.stage == stage);
    let ready_at = spans(Stage::Profile).map(|span| span.end).fold(0.0, f64::max) + step_seconds;
    assert!(spans(Stage::Price).count() > 4);
    for price in spans(Stage::Price) {
        let mut own = spans(Stage::Search).filter(|part| part.node == price.node);
        assert!(own.all(|part| part.start <= ready_at || part.start >= price.start), "{price:?} was put off");
    }
}

#[test]
fn a_node_never_has_two_tasks_that_together_exceed_its_memory() {
    let mut model = Model::with_parts(0, 6, 12, 15, 8);
    (model.hardness, model.is_memory_tight, model.spec.worker_memory_bytes) = (5.0, true, 4 << 30);
    run(&model, 3, &[forever(Trouble::Destroy, 2)]);
}

/// An aim for speed that is not met.
#[test]
#[should_panic(expected = "times the ideal")]
fn two_hosts_of_eight_at_half_speed_cost_at_most_a_fifth_more_than_their_share() {
    let model = connected(8, Some(2.0));
    let calm = World::lifelike(&model, 1, 0).run(&[]).unwrap();
    let mut world = World::lifelike(&model, 1, 0);
    world.machines.all[6..].iter_mut().for_each(|machine| machine.is_half_speed = true);
    let report = world.run(&[]).unwrap();
    let ratio = report.seconds / (calm.seconds * 8.0 / 7.0);
    assert!(report.replication < 2.0 && ratio < 1.5, "{ratio} is worse than the known miss");
    assert!(ratio < 1.2, "the job took {ratio} times the ideal");
}
