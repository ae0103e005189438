//! What a plan will cost: in bytes exchanged, time, memory and disk.

mod queries;

use std::collections::BTreeMap;

use kestrel_partition::grouped;
use kestrel_search::Cancelled;
use kestrel_task::{Exchange, Forecast, JobSpec, Kind, Layout};
use rayon::prelude::*;

use super::bytes::{ByteModel, Bytes};
use super::count::{Counted, count, typical_sent_point};
use super::disk::{Footprint, disk};
use crate::build::bundles::deal_longest_first;
use crate::build::draft::Draft;
use crate::costs::{self, RemoteWork};
use crate::estimate::density::{DensityModel, Sampled};
use crate::sizes::{
    capacity, host_workers, rereading_seconds, segments_max, segments_slowdown, shared_parts,
};
use crate::stats::median;
use crate::tuning::prices::*;
use crate::tuning::*;

/// A forecast, with what the planner and the scheduler need beside it.
#[derive(Clone)]
pub struct Outlook {
    pub forecast: Forecast,
    /// For each region.
    pub home_seconds: Vec<f64>,
    pub later_seconds: Vec<f64>,
    /// The bytes of each kind of exchange file.
    pub kind_bytes: BTreeMap<Kind, f64>,
    /// The standard error of the replication.
    pub replication_error: f64,
    /// The points that cross borders in the first pass.
    pub sketches: f64,
    /// The points of the region that needs the most memory.
    pub peak_points: f64,
    /// See [`kestrel_partition::Plan::without_support`].
    pub without_support: Vec<u32>,
    /// See [`kestrel_partition::Plan::query_parts`].
    pub query_parts: Vec<u32>,
    /// The disk that the fullest host needs.
    pub host_disk_bytes: f64,
    /// The part of replication that exists only because there are several regions.
    pub boundary_replication: f64,
    /// Likewise, the share of all work.
    pub boundary_share: f64,
    /// What the prices were multiplied by.
    pub quantities: BTreeMap<String, f64>,
}

/// What one region holds and does.
#[derive(Clone, Default)]
struct Load {
    points: f64,
    /// Those among them whose crossings the descent counted.
    counted_points: f64,
    /// The sampled points that stand for them all.
    sample: f64,
    /// The most of them that are copies of one vector, which no cut can part.
    copies: f64,
    home_seconds: f64,
    remote: RemoteWork,
    /// Each point's pairs with other regions, in the sketch exchange and in the direct one.
    pairs_abroad: [f64; 2],
    /// Each point's pairs before its radius shrinks.
    rough_pairs: f64,
    /// The mean of [`Counted::tied_pairs`], and the most.
    tied_pairs: [f64; 2],
}

/// What a plan's regions add up to, whichever exchange they use.
struct Totals<'a> {
    spec: &'a JobSpec,
    density: &'a DensityModel,
    loads: Vec<Load>,
    /// The points that move home.
    moved: f64,
    remote: RemoteWork,
    byte_model: ByteModel<'a>,
    /// The share of a segment's points that it sends across a usual border, if the border's rule sends them all one way.
    block_share: f64,
    without_support: Vec<u32>,
}

/// The outlooks of the sketch exchange and of the direct one.
pub fn forecast(spec: &JobSpec, density: &DensityModel, draft: &Draft, cancelled: Cancelled) -> [Outlook; 2] {
    let plan = &draft.plan;
    let mut loads = vec![Load::default(); plan.regions() as usize];
    for (row, (&home, sampled)) in draft.homes.iter().zip(&density.sample).enumerate() {
        let load = &mut loads[home as usize];
        (load.points, load.sample) = (load.points + sampled.points, load.sample + sampled.rows);
        load.copies = load.copies.max(sampled.points / sampled.searches);
        load.home_seconds += draft.seconds[row];
        let factor = draft.later_factors[row];
        load.counted_points += factor.map_or(0.0, |_| sampled.points);
        load.remote = load.remote
            + RemoteWork::guess(sampled.candidates, draft.remote_queries[row] + STRAY_REMOTE_QUERIES)
                * (sampled.points * factor.map_or(1.0, f64::from));
    }
    let members = grouped(loads.len(), draft.homes.iter().copied().zip(0usize..));
    let counted = if loads.len() > 1 { count(spec, density, plan, &members, cancelled) } else { Vec::new() };
    let random = random_probes(density, &counted);
    let remote = share_out(&mut loads, random, spec.points as f64);
    count_pairs(&mut loads, random);
    count_rough_pairs(&mut loads, random, spec.list_length() as f64);
    let regions: f64 = loads.iter().map(|load| load.points.min(1.0)).sum();
    let byte_model = ByteModel {
        spec,
        density,
        sent_point: typical_sent_point(spec, density, &counted),
        counted,
        regions,
    };
    let moved = density.points();
    let block_share = (2.0 * byte_model.sketches() / (moved * (regions - 1.0)).max(1.0)).min(1.0);
    let mut totals =
        Totals { spec, density, loads, moved, remote, byte_model, block_share, without_support: Vec::new() };

    if spec.queries.is_some() {
        return queries::outlooks(&totals, packed_bytes(spec, density, &members, 1));
    }
    let layouts = [Exchange::Sketch, Exchange::Direct].map(|exchange| totals.layout(exchange));
    totals.withhold_support(&layouts);
    let outlook =
        |layout: Layout| totals.outlook(layout, packed_bytes(spec, density, &members, layout.segments));
    layouts.map(|layout| {
        // Segments are finished in turn, and each then gives up its files. So more of them may fit where the disk is short.
        let more = (layout.segments + 1..=segments_max(spec).min(layout.segments + SEGMENTS_FOR_DISK_MAX))
            .filter(|_| spec.segments.is_none())
            .map(|segments| {
                outlook(Layout { segments, parts: totals.parts(layout.exchange, segments), ..layout })
            });
        let usual = outlook(layout);
        if fits_disk(spec, &usual) {
            usual
        } else {
            more.into_iter().find(|more| fits_disk(spec, more)).unwrap_or(usual)
        }
    })
}

/// The nodes of a host are taken to share its disk.
pub fn fits_disk(spec: &JobSpec, outlook: &Outlook) -> bool {
    outlook.host_disk_bytes <= disk(spec, host_workers(spec))
}

/// The probes that stand for equally many points, from which time and memory are forecast.
fn random_probes<'a>(density: &DensityModel, counted: &'a [Counted]) -> &'a [Counted] {
    &counted[..counted.len().min(density.survey.random_probes)]
}

impl Totals<'_> {
    /// The fewest segments and parts that fit memory. In a cluster, one segment may take any number of parts, since none
    /// of them reads it again, and a second segment costs far more (`journal/measurements/sixty-machines.md`).
    fn layout(&self, exchange: Exchange) -> Layout {
        let spec = self.spec;
        let fits = |&segments: &u32| {
            if segments == 1 && spec.workers > 1 {
                return self.task_bytes(exchange, 1, spec.parts.unwrap_or(PARTS_MAX))
                    <= costs::task_memory(spec);
            }
            let exchanging = self.exchange_bytes(exchange, segments, spec.parts.unwrap_or(PARTS_FOR_MEMORY));
            self.peak_points(segments) <= capacity(spec) && exchanging <= costs::task_memory(spec)
        };
        let segments =
            spec.segments.or_else(|| (1..segments_max(spec)).find(fits)).unwrap_or(segments_max(spec));
        Layout {
            regions: self.loads.len() as u32,
            segments,
            parts: self.parts(exchange, segments),
            exchange,
            has_exact_answers: false,
        }
    }

    /// Leaves without support the regions whose reverse matches would not fit memory, as when a whole cloud lists one dense group.
    /// More segments would not help, since every sender brings its own. Their points go as queries instead, and are told k by each region.
    fn withhold_support(&mut self, layouts: &[Layout]) {
        let (spec, probes) = (self.spec, random_probes(self.density, &self.byte_model.counted));
        let by_region = grouped(self.loads.len(), probes.iter().map(|probe| (probe.home, probe)));
        let overflows = |region: usize, &Layout { segments, parts, .. }: &Layout| {
            let pairs = reverse_pairs(&by_region[region], spec.list_length(), segments);
            let each = costs::merging_memory_per_point(spec, parts, pairs, 0.0);
            pairs > 0.0
                && self.segment_points(&self.loads[region], segments) * each > costs::task_memory(spec)
        };
        let crowded =
            (0..self.loads.len()).filter(|&region| layouts.iter().any(|layout| overflows(region, layout)));
        self.without_support = crowded.map(|region| region as u32).collect();
        self.byte_model.counted.iter_mut().for_each(|probe| probe.go_without_support(&self.without_support));
    }

    fn outlook(&self, layout: Layout, packed: f64) -> Outlook {
        let (Self { spec, loads, .. }, Layout { segments, parts, exchange, .. }) = (self, layout);
        let Bytes { kinds, crossing, error } = self.byte_model.bytes(layout, packed);
        let (input_bytes, written) = (spec.input_bytes().max(1) as f64, kinds.values().sum::<f64>());
        let peak_points = self.peak_points(segments) * f64::from(segments);
        let slowdown = segments_slowdown(segments);
        let [home_reading, later_reading] = rereading_seconds(spec, layout);
        let home_seconds = Vec::from_iter(
            loads.iter().map(|load| slowdown * load.home_seconds + home_reading * load.points),
        );
        let later_seconds = Vec::from_iter(
            loads
                .iter()
                .map(|load| slowdown * load.remote.seconds(spec, exchange) + later_reading * load.points),
        );
        let (home, later) = (home_seconds.iter().sum::<f64>(), later_seconds.iter().sum::<f64>());
        let result = spec.points as f64 * (8.0 + RESULT_BYTES_PER_NEIGHBOUR * spec.list_length() as f64);
        let footprint = self.footprint(layout, written, crossing, result);
        Outlook {
            forecast: Forecast {
                layout,
                replication: written / input_bytes,
                seconds: self.seconds(&home_seconds, &later_seconds, parts),
                task_memory_bytes: self.task_bytes(exchange, segments, parts) as u64,
                disk_bytes: footprint.peak(spec, layout) as u64,
            },
            host_disk_bytes: footprint.host_peak(spec, layout),
            kind_bytes: kinds,
            replication_error: error / input_bytes,
            sketches: self.byte_model.sketches(),
            peak_points,
            without_support: self.without_support.clone(),
            query_parts: Vec::new(),
            boundary_replication: crossing / input_bytes,
            boundary_share: later / (later + home).max(f64::MIN_POSITIVE),
            quantities: self.quantities(),
            home_seconds,
            later_seconds,
        }
    }

    /// The points of a region's largest segment, if it has so many, with a margin for the sample's error.
    fn segment_points(&self, load: &Load, segments: u32) -> f64 {
        let (segments, regions) = (f64::from(segments), self.loads.len() as f64);
        let error = ((segments - 1.0 / regions) / load.sample.max(1.0)).sqrt();
        let points = load.points / segments * (1.0 + SIZE_STANDARD_ERRORS * error);
        points.max(load.copies).min(self.spec.points as f64)
    }

    /// The most of those in any region.
    fn peak_points(&self, segments: u32) -> f64 {
        self.loads.iter().map(|load| self.segment_points(load, segments)).fold(0.0, f64::max)
    }

    /// The most memory that any segment needs for receiving other regions' points, or for merging what those found.
    fn exchange_bytes(&self, exchange: Exchange, segments: u32, parts: u32) -> f64 {
        let receiving = costs::receiving_memory_per_point(self.spec, self.block_share);
        let bytes = |load: &Load| {
            // Points whose lists end in ties lie together, so one segment may hold all of its region's.
            let tied = (load.tied_pairs[0] * f64::from(segments)).min(load.tied_pairs[1]);
            let pairs = load.pairs_abroad[usize::from(exchange == Exchange::Direct)].max(tied);
            let merging = costs::merging_memory_per_point(self.spec, parts, pairs, tied);
            let shrinking = costs::point_bytes(self.spec) + ROUGH_PAIR_BYTES * load.rough_pairs;
            self.segment_points(load, segments) * merging.max(receiving).max(shrinking)
        };
        self.loads.iter().map(bytes).fold(0.0, f64::max)
    }

    /// The most that any task needs.
    fn task_bytes(&self, exchange: Exchange, segments: u32, parts: u32) -> f64 {
        let searching = self.peak_points(segments) * costs::memory_per_point(self.spec, segments, parts);
        searching.max(self.exchange_bytes(exchange, segments, parts))
    }

    /// A node with one large region cuts its searches into parts, which idle nodes can steal. Many small regions even
    /// a job out by themselves, and store their settled rows early if they are searched whole. Parts also save memory.
    fn parts(&self, exchange: Exchange, segments: u32) -> u32 {
        let (spec, regions) = (self.spec, self.loads.len() as u32);
        let is_shared = spec.workers > 1 && regions <= PARTED_REGIONS_PER_WORKER_MAX * spec.workers;
        let wanted =
            if is_shared { shared_parts(self.moved / f64::from(regions * segments), segments) } else { 1 };
        let fits = |&parts: &u32| self.task_bytes(exchange, segments, parts) <= costs::task_memory(spec);
        spec.parts.or_else(|| (wanted.max(1)..PARTS_MAX).find(fits)).unwrap_or(PARTS_MAX)
    }

    /// The job's files, given those that are `written` as messages, the part of them that is `crossing` borders, and its `result`.
    fn footprint(&self, layout: Layout, written: f64, crossing: f64, result: f64) -> Footprint {
        let (spec, k) = (self.spec, self.spec.list_length() as f64);
        let indexed = if self.loads.len() > 1 || layout.is_divided() { self.moved } else { 0.0 };
        let open = if layout.is_divided() { self.moved } else { self.remote.open.min(self.moved) };
        let sibling_share = (SIBLING_SHARE_PER_DOUBLING * libm::log2(layout.segments.into())).min(1.0);
        let list = k * (if layout.has_scouts() { 8.0 } else { 4.0 } + sibling_share * STORED_PAIR_BYTES);
        let pairs =
            |load: &Load| load.points * load.pairs_abroad[usize::from(layout.exchange == Exchange::Direct)];
        Footprint {
            routed: written - crossing,
            crossing,
            searched: indexed * (costs::point_bytes(spec) + 8.0) + open * list,
            passing: STATE_BYTES_PER_REMOTE_QUERY * self.remote.remote_queries,
            found: STORED_PAIR_BYTES * self.loads.iter().map(pairs).sum::<f64>(),
            result,
            settled: result * (1.0 - open / self.moved.max(1.0)),
        }
    }

    /// Each round waits for its slowest host. A host's idle nodes lend their cores to its busy ones.
    fn seconds(&self, home: &[f64], later: &[f64], parts: u32) -> f64 {
        let spec = self.spec;
        let makespan = |seconds: &[f64]| {
            let longest =
                deal_longest_first(seconds, spec.workers as usize).1.into_iter().fold(0.0, f64::max);
            let even = seconds.iter().sum::<f64>() / f64::from(spec.workers).min(seconds.len() as f64);
            let nodes = f64::from(host_workers(spec));
            let busy = (seconds.len() as f64 * nodes / f64::from(spec.workers)).ceil().min(nodes);
            let cores = 1.0 + LENT_CORE_SHARE * (nodes - busy) / busy;
            (if parts > 1 { longest.min(STOLEN_STRAGGLER_RATIO * even) } else { longest }) / cores
        };
        let routing = spec.points as f64 * costs::route_seconds(spec)
            / f64::from(spec.workers.min(spec.point_shards()).max(1));
        let home =
            makespan(&Vec::from_iter(home.iter().map(|seconds| seconds + costs::region_seconds(spec))));
        let lists = if spec.scores.is_some() {
            self.moved / f64::from(spec.workers).min(later.len() as f64)
        } else {
            0.0
        };
        let scoring = SCORING_SECONDS_PER_NEIGHBOUR * lists * spec.list_length() as f64;
        let working = (routing + home + makespan(later) + scoring) / f64::from(spec.worker_threads.max(1));
        if spec.workers > 1 {
            CLUSTER_FIXED_SECONDS + working / CLUSTER_BUSY_SHARE
        } else {
            PROCESS_FIXED_SECONDS + working
        }
    }

    fn quantities(&self) -> BTreeMap<String, f64> {
        let Self { spec, remote, .. } = self;
        let (k, width) = (spec.list_length() as f64, costs::width(spec));
        let searched = |cost: fn(f64) -> f64| {
            width
                * self
                    .density
                    .sample
                    .iter()
                    .map(|&Sampled { searches, candidates, .. }| searches * cost(candidates))
                    .sum::<f64>()
        };
        let quantities = [
            ("points", width * self.moved),
            ("neighbours", k * self.moved),
            ("home_depth", searched(f64::sqrt)),
            ("candidates", searched(|candidates| candidates)),
            ("open_neighbours", k * remote.open),
            ("remote_queries", remote.remote_queries),
            ("remote_searches", remote.remote_queries * width),
            ("remote_depth", remote.remote_depth * width),
        ];
        quantities.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
    }
}

/// Replaces each region's guessed remote work, and returns the job's. The probes together give that total. Each region's
/// share of it comes from its own probes, of which a large job has only a few, and from the guess.
fn share_out(loads: &mut [Load], probes: &[Counted], points: f64) -> RemoteWork {
    let total =
        probes.iter().map(|probe| probe.remote).sum::<RemoteWork>() * (points / probes.len().max(1) as f64);
    let scale_to_total = |loads: &mut [Load]| {
        let sum: RemoteWork = loads.iter().map(|load| load.remote).sum();
        let scale = total.zip(sum, |total, sum| if sum > 0.0 { total / sum } else { 0.0 });
        loads.iter_mut().for_each(|load| load.remote = load.remote.zip(scale, |value, scale| value * scale));
    };
    scale_to_total(loads);
    let by_region = grouped(loads.len(), probes.iter().map(|probe| (probe.home, probe.remote)));
    for (load, own) in loads.iter_mut().zip(by_region) {
        let prior = PRIOR_PROBES + COUNTED_PRIOR_PROBES * load.counted_points / load.points.max(1.0);
        let pooled = own.iter().copied().sum::<RemoteWork>() * load.points + load.remote * prior;
        load.remote = pooled * (1.0 / (own.len() as f64 + prior));
    }
    scale_to_total(loads);
    total
}

/// Gives each region the mean pairs of its probes.
fn count_pairs(loads: &mut [Load], probes: &[Counted]) {
    let by_region = grouped(loads.len(), probes.iter().map(|probe| (probe.home, probe)));
    let pooled = |ignored: usize, pairs: &dyn Fn(&Counted) -> f64| {
        let prior = PAIRS_PRIOR_PROBES * probes.iter().map(pairs).sum::<f64>() / probes.len().max(1) as f64;
        let mean = |own: &Vec<&Counted>| {
            let own = without_largest(own.iter().copied().map(pairs), ignored);
            (own.iter().sum::<f64>() + prior) / (own.len() as f64 + PAIRS_PRIOR_PROBES)
        };
        Vec::from_iter(by_region.iter().map(mean))
    };
    let [sketch, direct] = [0, 1].map(|exchange| pooled(0, &|probe| probe.pairs_abroad[exchange]));
    // One probe beside a dense group has hundreds of tied pairs, and would speak for a tenth of a large job's region.
    let tied = pooled(TIED_PROBES_IGNORED, &|probe| probe.tied_pairs);
    let most = probes.iter().map(|probe| probe.tied_pairs).fold(0.0, f64::max);
    for (at, load) in loads.iter_mut().enumerate() {
        (load.pairs_abroad, load.tied_pairs) = ([sketch[at], direct[at]], [tied[at], most]);
    }
}

/// Gives each region the pairs within its home radii, which are many where regions are not much larger than a list.
fn count_rough_pairs(loads: &mut [Load], probes: &[Counted], k: f64) {
    // A mean would follow the few strays whose balls touch every region.
    let usual = median(probes.iter().map(|probe| probe.rough_pairs)).unwrap_or(0.0);
    let from_all: f64 = loads.iter().map(|load| load.points.min(k)).sum();
    for load in loads {
        // A ball that holds much of its own region reaches into all the others, far beyond what a probe lists.
        let (from_others, share) = (from_all - load.points.min(k), k / load.points.max(k).max(1.0));
        load.rough_pairs = usual.max(share * share * from_others);
        // The direct exchange shrinks no radius. Nor does the other, if a region has no k points to give it a finite one.
        let unshrunken = if load.points <= SHORT_REGION_LISTS * k { from_others } else { 0.0 };
        let [sketch, direct] = load.pairs_abroad.map(|pairs| pairs.max(unshrunken));
        load.pairs_abroad = [sketch, direct.max(load.rough_pairs)];
    }
}

/// These values in ascending order, less so many of the last.
fn without_largest(values: impl Iterator<Item = f64>, count: usize) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_unstable_by(f64::total_cmp);
    values.truncate(values.len().saturating_sub(count));
    values
}

/// The [`Counted::reverse_pairs`] of a point in the worst of a region's segments, which may hold all its points that have any.
fn reverse_pairs(probes: &[&Counted], k: usize, segments: u32) -> f64 {
    let pairs =
        without_largest(probes.iter().map(|probe| probe.reverse_pairs(k, segments)), TIED_PROBES_IGNORED);
    let mean = pairs.iter().sum::<f64>() / probes.len().max(1) as f64;
    pairs.last().map_or(0.0, |most| most.min(mean * f64::from(segments)))
}

/// The bytes of one vector on its way home, from packing each region's sampled rows as one shard's block would be.
/// No region is skipped, since the few that hold a bot pack several times as well as the rest.
fn packed_bytes(spec: &JobSpec, density: &DensityModel, regions: &[Vec<usize>], segments: u32) -> f64 {
    let pack = |rows: &Vec<usize>| {
        let points = rows.iter().map(|&row| density.sample[row].points).sum::<f64>();
        let block_points = points / f64::from(spec.point_shards() * segments);
        let rows = &rows[..rows.len().min((block_points as usize).clamp(1, 1024))];
        let packed = kestrel_codec::pack(spec.dim, rows.iter().map(|&row| density.vectors.vector(row)));
        points * packed.len() as f64 / rows.len().max(1) as f64
    };
    let bytes: Vec<f64> = regions.par_iter().map(pack).collect();
    bytes.iter().sum::<f64>() / density.points().max(1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_probe_among_ties_does_not_speak_for_its_region_but_several_do() {
        let tied_pairs = |tied_probes: usize| {
            let (mut loads, mut probes) = (vec![Load::default(); 400], vec![Counted::default(); 4000]);
            (0..).zip(&mut probes).for_each(|(at, probe)| probe.home = at / 10);
            probes[..tied_probes].iter_mut().for_each(|probe| probe.tied_pairs = 700.0);
            count_pairs(&mut loads, &probes);
            loads[0].tied_pairs[0]
        };
        assert!(tied_pairs(1) < 1.0 && tied_pairs(5) > 50.0);
    }
}
