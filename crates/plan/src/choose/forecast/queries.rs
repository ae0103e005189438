//! The forecast of a job of queries, from the probes that were drawn from them.
//!
//! Regions hold equal shares of the points, but the queries may fall anywhere, and their balls may touch every region.
//! So each region's work and memory are added up by themselves, and each gets as many parts as it needs.

use std::collections::BTreeMap;

use kestrel_task::messages::LANES_MAX;
use kestrel_task::{Exchange, Forecast, JobSpec, Kind, Layout};

use super::{Load, Outlook, Totals, fits_disk};
use crate::choose::count::Counted;
use crate::choose::disk::Footprint;
use crate::costs::{self, point_bytes};
use crate::stats::median;
use crate::tuning::prices::*;
use crate::tuning::queries::*;
use crate::tuning::{SHORT_REGION_LISTS, SIZE_STANDARD_ERRORS, bytes};

/// What one query does in regions other than its own.
struct Journey {
    /// The regions that it is sent to.
    visited: Vec<u32>,
    /// Those that answer.
    answering: Vec<u32>,
    /// The bytes of one whole visit, and of all the answers to those.
    visit_bytes: f64,
    answer_bytes: f64,
    /// What it adds to each kind of exchange file. For whole visits, those are the same bytes.
    bytes: Vec<(Kind, f64)>,
}

impl Journey {
    fn total_bytes(&self) -> f64 {
        self.bytes.iter().map(|(_, bytes)| bytes).sum()
    }
}

/// What one region does for the queries.
#[derive(Clone, Default)]
struct Work {
    /// The queries that fall in it, and how many probes stand for them.
    own: f64,
    own_probes: f64,
    /// Their visits, the bytes that those exchange, and the bytes of whole answers to them.
    visits: f64,
    exchanged_bytes: f64,
    told_bytes: f64,
    /// The bytes of other regions' queries that visit it, of its answers to them, and how many probes stand for those.
    received_bytes: f64,
    telling_bytes: f64,
    visiting_probes: f64,
    home_seconds: f64,
    later_seconds: f64,
}

/// The outlooks of the sketch exchange and of whole visits. The second stands for both where the first would save too
/// little to repay its passes, or only the second fits. `packed` is the bytes of one packed point.
pub(super) fn outlooks(totals: &Totals, packed: f64) -> [Outlook; 2] {
    let [sketch, direct] =
        [Exchange::Sketch, Exchange::Direct].map(|exchange| outlook(totals, exchange, packed));
    let saving =
        (direct.forecast.replication - sketch.forecast.replication) * totals.spec.input_bytes() as f64;
    let fits = |outlook: &Outlook| {
        fits_disk(totals.spec, outlook)
            && outlook.forecast.task_memory_bytes as f64 <= costs::task_memory(totals.spec)
    };
    let is_possible = sketch.forecast.layout.parts <= LANES_MAX && (fits(&sketch) || !fits(&direct));
    let is_worthwhile = is_possible && saving > SKETCH_SAVING_BYTES_MIN;
    [if is_worthwhile { sketch } else { direct.clone() }, direct]
}

fn outlook(totals: &Totals, exchange: Exchange, packed: f64) -> Outlook {
    let Totals { spec, density, loads, .. } = totals;
    let probes = &routed_probes(totals);
    let (rows, k) = (spec.result_rows() as f64, spec.list_length() as f64);
    let journeys = Vec::from_iter(probes.iter().map(|probe| journey(totals, exchange, probe)));
    let works = add_up(spec, exchange, loads, probes, &journeys);
    let total = |quantity: fn(&Work) -> f64| works.iter().map(quantity).sum::<f64>();
    let (routed, seconds) = (total(|work| work.own), total(|work| work.home_seconds + work.later_seconds));

    let (mut query_parts, mut task_bytes) = (Vec::new(), 0.0f64);
    for (work, load) in works.iter().zip(loads) {
        let index = totals.segment_points(load, 1) * costs::indexed_point_bytes(spec);
        let held = memory(spec, exchange, work, loads.len(), density.survey.query_probes());
        let parts = spec
            .parts
            .unwrap_or_else(|| parts_to_fit(spec, index, held).max(parts_to_share(spec, work, seconds)));
        task_bytes = task_bytes.max(index + held / f64::from(parts));
        query_parts.push(parts);
    }
    let (regions, parts) = (loads.len() as u32, query_parts.iter().copied().max().unwrap_or(1));
    let layout =
        Layout { regions, segments: 1, parts, exchange, has_exact_answers: exchange == Exchange::Sketch };

    let mut kinds = BTreeMap::from_iter(totals.byte_model.routed_bytes(layout, packed));
    let shards = f64::from(spec.shards - spec.point_shards());
    let blocks = routed.min(shards * f64::from(query_parts.iter().sum::<u32>()));
    kinds.insert(Kind::Queries, routed * point_bytes(spec) + bytes::BLOCK * blocks);
    kinds.insert(Kind::QueryIds, 8.0 * rows + bytes::BLOCK * shards);
    let before_crossing: f64 = kinds.values().sum();
    if regions > 1 {
        let mut crossing = BTreeMap::<Kind, f64>::new();
        for (probe, journey) in probes.iter().zip(&journeys) {
            journey
                .bytes
                .iter()
                .for_each(|&(kind, bytes)| *crossing.entry(kind).or_default() += probe.share * rows * bytes);
        }
        let blocks = |ends| blocks_between(rows, (exchange, &query_parts), probes, &journeys, ends);
        let (asking, answering) = (blocks(|journey| &journey.visited), blocks(|journey| &journey.answering));
        kinds.extend(crossing.into_iter().map(|(kind, bytes)| match kind {
            Kind::Support => {
                (kind, bytes + (bytes::BLOCK + SKETCH_BLOCK_VECTORS * point_bytes(spec)) * asking)
            }
            Kind::Survivors | Kind::Refinements | Kind::Estimates => {
                (kind, bytes + bytes::LATER_BLOCK * asking.midpoint(answering))
            }
            Kind::RemoteQueries => (kind, bytes + bytes::LATER_BLOCK * asking),
            _ => (kind, bytes + bytes::LATER_BLOCK * answering),
        }));
    }
    let (written, input_bytes) = (kinds.values().sum::<f64>(), spec.input_bytes().max(1) as f64);
    let crossing = written - before_crossing;

    let (row_bytes, list_bytes) =
        (8.0 + RESULT_BYTES_PER_NEIGHBOUR * k, if regions > 1 { list_bytes(spec, k) } else { 0.0 });
    let indexed = if regions > 1 || parts > 1 { totals.moved } else { 0.0 };
    let footprint = Footprint {
        routed: before_crossing,
        crossing,
        searched: indexed * (point_bytes(spec) + 8.0) + routed * list_bytes,
        passing: if exchange == Exchange::Sketch {
            STATE_BYTES_PER_REMOTE_QUERY * total(|work| work.visits)
        } else {
            0.0
        },
        found: 0.0,
        result: rows * row_bytes,
        settled: (rows - routed).max(0.0) * row_bytes,
    };
    // The host of a busy region holds more than its share.
    let stored =
        Vec::from_iter(works.iter().map(|work| work.exchanged_bytes + work.own * (list_bytes + row_bytes)));
    let skew = stored.iter().copied().fold(0.0, f64::max) - stored.iter().sum::<f64>() / f64::from(regions);
    let skew = if spec.host_count() > 1 { skew } else { 0.0 };

    let indexing = |load: &Load| load.points * HOME_SECONDS_PER_POINT * costs::width(spec);
    let home_seconds =
        Vec::from_iter(works.iter().zip(loads).map(|(work, load)| indexing(load) + work.home_seconds));
    let later_seconds = Vec::from_iter(works.iter().map(|work| work.later_seconds));
    let (home, later) = (home_seconds.iter().sum::<f64>(), later_seconds.iter().sum::<f64>());
    Outlook {
        forecast: Forecast {
            layout,
            replication: written / input_bytes,
            seconds: totals.seconds(&home_seconds, &later_seconds, parts),
            task_memory_bytes: task_bytes as u64,
            disk_bytes: footprint.peak(spec, layout) as u64,
        },
        home_seconds,
        later_seconds,
        kind_bytes: kinds,
        replication_error: standard_error(rows, density.survey.query_probes(), probes, &journeys)
            / input_bytes,
        sketches: 0.0,
        peak_points: totals.peak_points(1),
        without_support: Vec::new(),
        query_parts,
        host_disk_bytes: footprint.host_peak(spec, layout) + skew,
        boundary_replication: crossing / input_bytes,
        boundary_share: later / (later + home).max(f64::MIN_POSITIVE),
        quantities: totals.quantities(),
    }
}

/// The probes that stand for queries which no knot answers. With one region none was followed, and one stands for all.
fn routed_probes(Totals { density, byte_model, .. }: &Totals) -> Vec<Counted> {
    if !byte_model.counted.is_empty() {
        return byte_model.counted.iter().filter(|probe| probe.share > 0.0).cloned().collect();
    }
    let mut all = Counted::default();
    all.share = if density.probes.is_empty() {
        1.0
    } else {
        density.survey.shares.iter().copied().map(f64::from).sum()
    };
    all.candidates = median(density.probes.iter().map(|probe| probe.candidates)).unwrap_or(0.0);
    vec![all]
}

/// A query goes to each region that its ball touches, and each answers with up to k points.
fn journey(Totals { spec, loads, byte_model, .. }: &Totals, exchange: Exchange, probe: &Counted) -> Journey {
    let k = spec.list_length() as f64;
    let (mut visited, mut answering) = (probe.touched.clone(), probe.holders.clone());
    let mut told =
        probe.within_radius.points.min(k * probe.within_radius.regions).max(probe.wide.rough.points);
    // A region with fewer than k points sets no limit. Every other one then tells all that it can.
    if loads[probe.home as usize].points < SHORT_REGION_LISTS * k {
        let others = (0..).zip(loads).filter(|&(region, load)| region != probe.home && load.points > 0.0);
        visited = others.map(|(region, _)| region).collect();
        told = visited.iter().map(|&region| loads[region as usize].points.min(k)).sum();
        answering.clone_from(&visited);
    }
    let answer_bytes = 12.0 * answering.len() as f64 + list_bytes(spec, told);
    // A whole visit has the query's place and its limit.
    let (visit_bytes, visits) = (point_bytes(spec) + 8.0, visited.len() as f64);
    let bytes = match exchange {
        Exchange::Direct => {
            vec![(Kind::RemoteQueries, visits * visit_bytes), (Kind::QueryAnswers, answer_bytes)]
        }
        Exchange::Sketch => {
            let [sketch, refinement, details] = byte_model.sent_point.pass_bytes;
            let sketch = sketch.min(SKETCHED_COORDINATE_MAX * spec.dim as f64);
            let holders = answering.len() as f64;
            let survivors = (holders + STRAY_SURVIVOR_SHARE * visits).max(probe.wide.survivors).min(visits);
            let whole = (probe.neighbours.regions.max(probe.wide.shrunken.regions) * COMPLETED_PER_HOLDER)
                .min(survivors);
            let answers = (probe.neighbours.points * COMPLETED_PER_HOLDER).max(probe.wide.shrunken.points);
            let answers = answers.max(probe.exact_ties).min(told);
            let copies = if spec.workers > 1 { 2.0 } else { 1.0 };
            vec![
                (Kind::Support, visits * (sketch + bytes::BESIDE_SKETCH)),
                (Kind::Survivors, visits * copies * bytes::SURVIVAL),
                (Kind::Refinements, survivors * (refinement + bytes::BESIDE_REFINEMENT)),
                (Kind::Estimates, told * bytes::ESTIMATE),
                (Kind::Details, whole * (details + bytes::BESIDE_DETAILS)),
                (Kind::Answers, answers * (bytes::EXACT_ANSWER + new_id_share(spec) * byte_model.id_bytes())),
            ]
        }
    };
    Journey { visited, answering, visit_bytes, answer_bytes, bytes }
}

/// So many neighbours in a message: for each a squared distance, a slot, and an id unless the block has that already.
fn list_bytes(spec: &JobSpec, neighbours: f64) -> f64 {
    neighbours * (12.0 + 8.0 * new_id_share(spec))
}

/// The share of the neighbours in a block that no earlier query of the block has listed.
fn new_id_share(spec: &JobSpec) -> f64 {
    (spec.points as f64 / (spec.result_rows() as f64 * spec.list_length() as f64)).min(1.0)
}

fn add_up(
    spec: &JobSpec,
    exchange: Exchange,
    loads: &[Load],
    probes: &[Counted],
    journeys: &[Journey],
) -> Vec<Work> {
    let slowdown = if exchange == Exchange::Sketch { SKETCHED_VISIT_SLOWDOWN } else { 1.0 };
    let mut works = vec![Work::default(); loads.len()];
    for (probe, journey) in probes.iter().zip(journeys) {
        let queries = probe.share * spec.result_rows() as f64;
        let searching =
            |region: u32| costs::search_seconds(spec, probe.candidates.min(loads[region as usize].points));
        let home = &mut works[probe.home as usize];
        (home.own, home.own_probes) = (home.own + queries, home.own_probes + 1.0);
        home.visits += queries * journey.visited.len() as f64;
        home.exchanged_bytes += queries * journey.total_bytes();
        home.told_bytes += queries * journey.answer_bytes;
        home.home_seconds += queries
            * (QUERY_SECONDS * costs::width(spec) + costs::list_seconds(spec) + searching(probe.home));
        for &region in &journey.visited {
            let host = &mut works[region as usize];
            host.received_bytes += queries * journey.visit_bytes;
            host.visiting_probes += 1.0;
            host.later_seconds += slowdown
                * queries
                * (VISIT_SECONDS * costs::width(spec) + VISIT_SEARCH_SHARE * searching(region));
        }
        for &region in &journey.answering {
            works[region as usize].telling_bytes +=
                queries * journey.answer_bytes / journey.answering.len() as f64;
        }
    }
    works
}

/// What a region's largest task would hold beside its index, if the region had one part. Few probes fall in any one
/// region, so their count is raised by its error. And queries that are too rare for any probe may all lie here, or all visit it.
fn memory(spec: &JobSpec, exchange: Exchange, work: &Work, regions: usize, probes: usize) -> f64 {
    let (rows, k, point) = (spec.result_rows() as f64, spec.list_length() as f64, point_bytes(spec));
    let is_certain = regions == 1 || probes as f64 >= rows;
    let raised =
        |count: f64| if is_certain { 1.0 } else { 1.0 + SIZE_STANDARD_ERRORS / count.max(1.0).sqrt() };
    let unseen = if is_certain { 0.0 } else { rows * (UNSEEN_PROBES / probes.max(1) as f64).min(1.0) };
    let own = (work.own * raised(work.own_probes) + unseen).min(rows);
    let lists = own * LIST_BYTES_PER_NEIGHBOUR * k;
    let sending = match exchange {
        Exchange::Direct => own * regions as f64 / 8.0,
        Exchange::Sketch => {
            let visits = work.visits * raised(work.own_probes) + unseen * regions as f64;
            visits.min(own * regions as f64) * (SENT_SKETCH_BYTES + SENT_SKETCH_VECTORS * point)
        }
    };
    let searching = lists + own * QUERY_COPIES * point + sending;
    let answering = MESSAGE_COPIES * (work.received_bytes * raised(work.visiting_probes) + unseen * point);
    let merging = lists + MESSAGE_COPIES * work.told_bytes * raised(work.own_probes);
    searching.max(answering + work.telling_bytes.min(lists)).max(merging)
}

/// A worker may hold two tasks at once, so each gets half of what the `index` leaves.
fn parts_to_fit(spec: &JobSpec, index: f64, held: f64) -> u32 {
    let memory = costs::task_memory(spec);
    let room = (memory - index).max((1.0 - INDEX_MEMORY_SHARE) * memory) / 2.0;
    ((held / room.max(PART_BYTES_MIN)).ceil() as u32).max(1)
}

/// Only a region that has well over a worker's share of all these `seconds` is cut for helpers, since each must copy its index.
fn parts_to_share(spec: &JobSpec, work: &Work, seconds: f64) -> u32 {
    let (own, share) = (work.home_seconds + work.later_seconds, seconds / f64::from(spec.workers));
    if own <= BUSY_REGION_SHARES * share {
        return 1;
    }
    ((own / (share / 2.0).max(PART_SECONDS_MIN)) as u32).clamp(1, spec.workers)
}

/// How many blocks go between the parts of regions, to the `ends` of the journeys. Of the pairs of regions that no probe
/// joins, as many are counted as only one probe joins.
fn blocks_between(
    rows: f64,
    (exchange, parts): (Exchange, &[u32]),
    probes: &[Counted],
    journeys: &[Journey],
    ends: fn(&Journey) -> &Vec<u32>,
) -> f64 {
    let mut pairs = BTreeMap::<[u32; 2], (f64, f64)>::new();
    for (probe, journey) in probes.iter().zip(journeys) {
        for &end in ends(journey) {
            let (count, queries) = pairs.entry([probe.home, end]).or_default();
            (*count, *queries) = (*count + 1.0, *queries + probe.share * rows);
        }
    }
    let blocks = |(pair, &(count, queries)): (&[u32; 2], &(f64, f64))| {
        // A part's whole visits are dealt to all the receiver's parts, and its sketches go to one.
        let [senders, receivers] = pair.map(|region| f64::from(parts[region as usize]));
        let between = if exchange == Exchange::Direct { senders * receivers } else { senders };
        (between * if count == 1.0 { 2.0 } else { 1.0 }).min(queries)
    };
    pairs.iter().map(blocks).sum::<f64>().min(f64::from(parts.iter().sum::<u32>()).powi(2))
}

/// That of the bytes which cross borders, if so many of the `rows` were `drawn`. Those that a knot answers send nothing.
fn standard_error(rows: f64, drawn: usize, probes: &[Counted], journeys: &[Journey]) -> f64 {
    let (mut mean, mut square) = (0.0, 0.0);
    for (probe, journey) in probes.iter().zip(journeys) {
        let bytes = journey.total_bytes();
        (mean, square) = (mean + probe.share * bytes, square + probe.share * bytes * bytes);
    }
    let drawn = drawn.max(1) as f64;
    rows * ((square - mean * mean) / drawn * (1.0 - drawn / rows)).max(0.0).sqrt()
}
