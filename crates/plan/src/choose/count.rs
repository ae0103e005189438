//! Follows the probes through a draft's exchange, and counts what they would send.
//!
//! A probe's true neighbours tell its home radius and the regions that hold its list, and the plan's own bounds tell
//! which borders it would cross. What no probe can tell is its neighbours' radii, which decide which end of a pair
//! travels. [`crate::tuning::shares`] stands in for those, given how many of a probe's pairs are one-way.

use kestrel_codec::{Grid, Tree, write_details, write_refinements, write_sketches};
use kestrel_partition::lanes::square;
use kestrel_partition::{Plan, Walk};
use kestrel_search::{Cancelled, Points};
use kestrel_task::JobSpec;
use rayon::prelude::*;

use super::beyond::{Seen, holders_within, radius_holding, sampled_beyond, tie_share, told_within};
use crate::costs::RemoteWork;
use crate::estimate::density::DensityModel;
use crate::estimate::probes::{scan_stride, scanned_k};
use crate::stats::median;
use crate::tuning::*;

/// What one probe would do.
#[derive(Clone, Default)]
pub struct Counted {
    /// The share of the result's rows that it stands for.
    pub share: f64,
    /// Its region.
    pub home: u32,
    /// See [`crate::estimate::density::Probe::candidates`].
    pub candidates: f64,
    /// Its search work in other regions.
    pub remote: RemoteWork,
    /// The borders that it crosses in the first pass.
    pub sketches: f64,
    /// The profiles that it would be in, if its region sampled it.
    pub profiles: f64,
    /// Its final neighbours in other regions.
    pub neighbours: Abroad,
    /// The points of other regions within its home radius.
    pub within_radius: Abroad,
    /// The regions that hold those.
    pub holders: Vec<u32>,
    /// What its ball holds, if that reaches beyond its list or its list ends in a crowd. Otherwise all is zero.
    pub wide: WideBall,
    /// The pairs that its region would be told of or find for it, in the sketch exchange and in the direct one.
    pub pairs_abroad: [f64; 2],
    /// The pairs that it would be told of before its radius shrinks: up to k from each region that its ball touches.
    pub rough_pairs: f64,
    /// Its [`Counted::pairs_abroad`], if its list ends among very many points that are about equally far off.
    pub tied_pairs: f64,
    /// Those of its pairs whose distances equal some of another region's, so that they must be told again exactly.
    pub exact_ties: f64,
    /// The share of such pairs among the ties beyond the end of its list.
    unlisted_exact_share: f64,
    /// How many more points than usual tie so. Zero if its radius is too long for any border's support to serve it.
    ties_served: f64,
    /// Whether a border that it crosses has no support, so that it gains nothing from the other end of its pairs.
    pub is_unsupported: bool,
    /// The regions that its ball touches.
    pub touched: Vec<u32>,
    /// The distance to its k-th neighbour in its own region.
    radius: f64,
    /// The share of it that travels, since a repeated vector does so once.
    weight: f64,
    /// For each region nearby: its depth, its bound and its radius, in units of a typical radius at that border.
    borders: Vec<[f32; 3]>,
}

/// Some points near a probe that lie in other regions.
#[derive(Clone, Copy, Default)]
pub struct Abroad {
    /// How many there are.
    pub points: f64,
    /// How many regions hold them.
    pub regions: f64,
}

/// What other regions hold for a probe with an unusually wide ball. All counts are of the pairs that it travels for itself.
#[derive(Clone, Copy, Default)]
pub struct WideBall {
    /// The regions where its first sketch survives.
    pub survivors: f64,
    /// What it is told within its home radius.
    pub rough: Abroad,
    /// The share of those distances that equal others.
    pub exact_tie_share: f64,
    /// What it is told within its shrunken radius, if very many points lie there.
    pub shrunken: Abroad,
    /// The share of those that equal others once rounded, so that they must be told again exactly.
    pub rounded_tie_share: f64,
}

/// What a typical point that crosses a border is like.
#[derive(Clone, Copy)]
pub struct SentPoint {
    /// The bytes that the codec writes for its coordinates, in each of the three passes.
    pub pass_bytes: [f64; 3],
    /// The share of its neighbours that surely do not list it in turn.
    pub one_way: f64,
}

/// Counts every probe. `members` has each region's sampled rows. Once it is `cancelled` it counts nothing.
pub fn count(
    spec: &JobSpec,
    density: &DensityModel,
    plan: &Plan,
    members: &[Vec<usize>],
    cancelled: Cancelled,
) -> Vec<Counted> {
    let sample = &density.survey.sample;
    let cells = plan.assign(&sample.select(&Vec::from_iter(0..density.probes.len() as u32)));
    let separator = plan.separator_between();
    let scale = |rows: &Vec<usize>| median(rows.iter().map(|&row| density.sample[row].radius)).unwrap_or(0.0);
    let scales = Vec::from_iter(members.iter().map(scale));
    let follow = |walk: &mut Walk, (at, cell): (usize, u32)| {
        if cancelled() {
            return Counted::default();
        }
        let (home, vector) = (plan.region_of(cell), sample.vector(at));
        let (mut counted, regions) = search_at_home(spec, density, (plan, members), walk, at, home);
        let support_radius_max = SUPPORT_RADII[SUPPORT_RADII.len() - 1] as f64 * scales[home as usize];
        let reach = counted.radius.max(support_radius_max);
        for &(region, bound) in walk.reach(vector, reach, &(home..home + 1)) {
            let scale = scales[home as usize].min(scales[region as usize]).max(1e-6 * reach);
            let lengths = [separator(home, region).depth(vector), bound.into(), counted.radius];
            let border = lengths.map(|length| (length / scale) as f32);
            counted.borders.push(border);
            counted.touched.extend(is_query(&border).then_some(region));
        }
        count_wide_ball(spec, density, members, at, &regions, &mut counted);
        let remote_queries = counted.touched.len() as f64;
        // A listed point is placed only roughly, so the regions of a dense group are unknown. Any that the ball touches may tell k.
        let k = spec.list_length() as f64;
        counted.rough_pairs = counted.rough_pairs.min(counted.weight * k * remote_queries);
        let tied = near_ties(spec, density, at) - USUAL_NEAR_TIES * k;
        counted.tied_pairs = counted.weight * tied.clamp(0.0, k * remote_queries);
        counted.exact_ties = counted.exact_ties.max(counted.unlisted_exact_share * counted.tied_pairs);
        counted.ties_served = if counted.radius <= support_radius_max { tied.max(0.0) } else { 0.0 };
        let remote_depth = (remote_queries * density.probes[at].candidates).sqrt();
        counted.remote =
            RemoteWork { open: remote_queries.min(1.0), remote_queries, remote_depth } * counted.weight;
        if density.scanned.id_ranges.is_empty() {
            let [points, regions] = shares::UNSCANNED.map(|share| share * counted.remote.remote_queries);
            (counted.neighbours, counted.within_radius) =
                (Abroad { points, regions }, Abroad { points: 2.0 * points, regions });
            counted.pairs_abroad = [points, 2.0 * points];
        }
        counted
    };
    let probes = cells.into_par_iter().enumerate().with_min_len(256);
    let mut counted: Vec<Counted> = probes.map_init(|| Walk::new(plan, spec.dim), follow).collect();
    let random = &counted[..density.survey.random_probes];
    let high_radius = high_radius(random);
    let rule = cheapest_rule(random, high_radius);
    let all_nearby = [SUPPORT_RADIUS_STRETCH as f32 * high_radius, f32::MAX, f32::MAX];
    for probe in &mut counted {
        (probe.sketches, probe.profiles) = (probe.sent(rule), probe.sent(all_nearby));
    }
    counted
}

/// Assigns a probe's listed points to regions, nearest first, until k of them lie at home and the rest would be ruled out.
/// Returns those regions too.
fn search_at_home(
    spec: &JobSpec,
    density: &DensityModel,
    (plan, members): (&Plan, &[Vec<usize>]),
    walk: &mut Walk,
    at: usize,
    home: u32,
) -> (Counted, Vec<u32>) {
    let (probe, listed) = (&density.probes[at], &density.scanned.neighbourhoods[at]);
    let (vector, stride) = (density.survey.sample.vector(at), scan_stride(spec));
    let twins = listed.distances.iter().take_while(|&&distance| distance == 0.0).count();
    let copies = if spec.queries.is_some() { 1 } else { 1 + twins * stride };
    let weight = if probe.radius > 0.0 { 1.0 / copies as f64 } else { 0.0 };
    let share = density.survey.shares[at].into();
    let mut counted = Counted {
        share,
        home,
        candidates: probe.candidates,
        radius: probe.radius,
        weight,
        ..Counted::default()
    };
    let (k, mut regions) = (scanned_k(spec), Vec::new());
    // The radius of a list that the scan left short is only a guess.
    let is_scanned = !density.scanned.id_ranges.is_empty();
    let is_short = is_scanned && listed.distances.len() < k;
    let reach = CODED_RADIUS_RATIO * probe.radius;
    if weight == 0.0 || !is_short && !walk.reaches_any(vector, reach, &(home..home + 1)) {
        return (counted, regions);
    }
    let kth_at_home = |regions: &[u32]| (0..regions.len()).filter(|&rank| regions[rank] == home).nth(k - 1);
    let told = within_shrunken_radius(density, at);
    while regions.len() < told || regions.len() < listed.distances.len() && kth_at_home(&regions).is_none() {
        let mut points = Points::with_capacity(spec.dim, 0);
        let ranks = (regions.len()..listed.distances.len()).take(regions.len().max(k).next_multiple_of(32));
        ranks.for_each(|rank| listed.push_point(rank, vector, &mut points));
        regions.extend(plan.assign(&points).into_iter().map(|cell| plan.region_of(cell)));
    }
    // A list is too short where many regions meet, so those few probes cross many borders.
    let (last, found) = (kth_at_home(&regions), regions.iter().filter(|&&region| region == home).count());
    let shortfall = (k as f64 + 0.5) / (found as f64 + 0.5);
    let growth = libm::pow(shortfall, 1.0 / density.dimension.max(1.0));
    let sampled = || {
        let beyond = is_scanned.then(|| sampled_beyond(density, members, at, &[home]))?;
        radius_holding((k * stride) as f64, (found * stride) as f64, listed.limit, &beyond)
    };
    let radius = last.map(|rank| listed.distances[rank]).or_else(sampled);
    counted.radius = CODED_RADIUS_RATIO * radius.unwrap_or((listed.limit * growth).max(probe.radius));
    let abroad = |count: usize| {
        let mut others = Vec::from_iter(regions.iter().copied().take(count).filter(|&region| region != home));
        let points = (others.len() * stride) as f64;
        others.sort_unstable();
        others.dedup();
        (Abroad { points: weight * points, regions: weight * others.len() as f64 }, others)
    };
    let (within_radius, holders) = abroad(last.unwrap_or(usize::MAX));
    // Each region tells at most k of the points within a radius.
    let pairs = |count: usize| {
        let held =
            |holder: &u32| regions.iter().take(count).filter(|&region| region == holder).count().min(k);
        weight * (holders.iter().map(held).sum::<usize>() * stride) as f64
    };
    let at_home = last.unwrap_or(usize::MAX);
    let pairs_abroad = [pairs(told.min(at_home)), pairs(at_home)];
    let within_unlisted_radius = (shortfall * within_radius.points).min(weight * spec.points as f64);
    let tied = count_exact_ties(&listed.distances[..told], &regions, home) as f64;
    let exact_ties = (weight * tied * stride as f64).min(pairs(told));
    let counted = Counted {
        neighbours: abroad(k).0,
        within_radius,
        holders,
        pairs_abroad,
        rough_pairs: if last.is_some() { pairs_abroad[1] } else { within_unlisted_radius },
        exact_ties,
        unlisted_exact_share: if told == listed.distances.len() { tied / told.max(1) as f64 } else { 0.0 },
        ..counted
    };
    (counted, regions)
}

/// Fills in [`Counted::wide`]. `regions` are those of the probe's first listed points.
fn count_wide_ball(
    spec: &JobSpec,
    density: &DensityModel,
    members: &[Vec<usize>],
    at: usize,
    regions: &[u32],
    counted: &mut Counted,
) {
    let Counted { home, radius, weight, .. } = *counted;
    let (listed, k, points) =
        (&density.scanned.neighbourhoods[at], spec.list_length() as f64, scan_stride(spec) as f64);
    let is_wide = listed.ends_before(radius) || near_ties(spec, density, at) > USUAL_NEAR_TIES * k;
    if counted.touched.is_empty() || !is_wide {
        return;
    }
    let mut seen = sampled_beyond(density, members, at, &[&counted.touched[..], &[home]].concat());
    let sampled = || radius_holding(k, points * listed.distances.len() as f64, listed.limit, &seen);
    let kth = listed.distances.get(scanned_k(spec) - 1).copied().or_else(sampled);
    let shrunken = kth.map_or(radius, |kth| radius.min(SHRUNKEN_RADIUS_RATIO * kth));
    seen.extend(listed.distances.iter().zip(regions).map(|(&distance, &region)| Seen {
        distance,
        region,
        points,
    }));
    seen.sort_by_key(|seen| seen.distance.to_bits());
    // Across a border whose typical radius is far shorter, no point lists it in turn. Nor does any list one of the job's queries.
    let is_one_way = |border: &[f32; 3]| spec.queries.is_some() || border[2] > ONE_WAY_RADIUS_MIN;
    let long = counted.borders.iter().filter(|border| is_query(border) && is_one_way(border)).count();
    let weight =
        weight * (shares::ESTIMATES + (1.0 - shares::ESTIMATES) * long as f64 / counted.touched.len() as f64);
    let told = |radius: f64| {
        let Abroad { points, regions } = told_within(&seen, home, radius, k);
        Abroad { points: weight * points, regions: weight * regions }
    };
    counted.holders = holders_within(&seen, home, radius);
    counted.wide = WideBall {
        survivors: told(SURVIVING_RADIUS_RATIO * radius).regions,
        rough: told(radius),
        exact_tie_share: tie_share(&seen, radius, k, f64::EPSILON),
        ..WideBall::default()
    };
    let near: f64 =
        seen.iter().take_while(|seen| seen.distance <= shrunken).map(|seen| seen.points.min(k)).sum();
    if near > USUAL_NEAR_TIES * k {
        counted.wide.shrunken = told(shrunken);
        counted.wide.rounded_tie_share = tie_share(&seen, shrunken, k, f32::EPSILON.into());
    }
}

/// How many points outside `home` are exactly as far off as one of another region. The `distances` ascend, and each has its region.
fn count_exact_ties(distances: &[f64], mut regions: &[u32], home: u32) -> usize {
    let runs = distances.chunk_by(|near, far| far - near <= EQUAL_DISTANCE_SHARE * far);
    let runs = runs.filter_map(|run| regions.split_off(..run.len()));
    let mixed =
        runs.filter(|run| run.len() >= EQUAL_DISTANCES_MIN && run.iter().any(|&region| region != run[0]));
    mixed.flatten().filter(|&&region| region != home).count()
}

/// How many of a probe's listed points rough distances cannot rule out.
fn within_shrunken_radius(density: &DensityModel, at: usize) -> usize {
    let radius = SHRUNKEN_RADIUS_RATIO * density.probes[at].radius;
    density.scanned.neighbourhoods[at].distances.partition_point(|&distance| distance <= radius)
}

/// The same among all the job's points. Beyond the end of a probe's list, they grow as they did in its second half.
fn near_ties(spec: &JobSpec, density: &DensityModel, at: usize) -> f64 {
    let (distances, within) =
        (&density.scanned.neighbourhoods[at].distances, within_shrunken_radius(density, at));
    let listed = (within * scan_stride(spec)) as f64;
    if within < distances.len().max(TIES_LISTED_MIN) {
        return listed;
    }
    let doublings =
        libm::log(SHRUNKEN_RADIUS_RATIO) / libm::log(distances[within - 1] / distances[within / 2 - 1]);
    listed.max(spec.list_length() as f64 * libm::exp2(doublings))
}

fn is_query(&[_, bound, radius]: &[f32; 3]) -> bool {
    bound <= radius && radius > 0.0
}

impl Counted {
    /// The pairs that its region would find for it in reverse, if its list ends among ties. Each of the `segments` of each region
    /// in reach sends its own share of them, so unlike [`Counted::tied_pairs`] they grow with the segments.
    pub fn reverse_pairs(&self, k: usize, segments: u32) -> f64 {
        let senders = self.touched.len() as f64 * f64::from(segments);
        self.weight * self.ties_served.min(REVERSE_PAIRS_PER_SENDER * k as f64 * senders)
    }

    /// Counts it again, if it lies in one of these `regions` or its ball touches one. They must ascend.
    pub fn go_without_support(&mut self, regions: &[u32]) {
        if self.touched.iter().chain([&self.home]).any(|region| regions.binary_search(region).is_ok()) {
            (self.is_unsupported, self.sketches) = (true, self.sent([0.0; 3]));
        }
    }

    /// The borders that it crosses under a rule: the support radius and the two depths, as in the exchange itself.
    /// It is as likely to lie on either side.
    fn sent(&self, [support_radius, first, second]: [f32; 3]) -> f64 {
        let sent = |border @ &[depth, bound, radius]: &[f32; 3], own: f32, other: f32| {
            let is_support = support_radius > 0.0 && depth <= own && bound <= support_radius;
            u32::from(is_support || is_query(border) && (radius > support_radius || depth + other <= radius))
        };
        let both =
            self.borders.iter().map(|border| sent(border, first, second) + sent(border, second, first));
        self.weight * f64::from(both.sum::<u32>()) / 2.0
    }
}

/// The [`SUPPORT_RADIUS_QUANTILE`] of the radii that cross borders, in units of each border's typical one.
fn high_radius(counted: &[Counted]) -> f32 {
    let borders = counted.iter().flat_map(|probe| &probe.borders);
    let mut radii = Vec::from_iter(borders.filter(|border| is_query(border)).map(|border| border[2]));
    let rank = (radii.len() as f64 * SUPPORT_RADIUS_QUANTILE) as usize;
    if rank < radii.len() { *radii.select_nth_unstable_by(rank, f32::total_cmp).1 } else { 0.0 }
}

/// The one rule that would send the fewest probes, with a support radius of at `most` this.
/// Each real border has its own, but a border has too few probes to tell.
fn cheapest_rule(counted: &[Counted], most: f32) -> [f32; 3] {
    let mut rules = vec![[0.0; 3]];
    for radius in SUPPORT_RADII.map(|radius| radius.min(most)) {
        rules.extend(SUPPORT_DEPTHS.map(|share| [radius, share * radius, share * radius]));
        rules.push([radius, f32::MAX, 0.0]);
    }
    let sent = |rule: &[f32; 3]| counted.iter().map(|probe| probe.sent(*rule)).sum::<f64>().to_bits();
    rules.into_par_iter().min_by_key(sent).expect("there are rules")
}

/// The mean of some probes that travel. Each is encoded on its own grid, and its listed points stand for its block.
pub fn typical_sent_point(spec: &JobSpec, density: &DensityModel, counted: &[Counted]) -> SentPoint {
    // A vector is written this often, so that the padding of its block does not count. Every other copy is mirrored,
    // or it would be coded as a near duplicate.
    const REPEATS: usize = 8;
    let (sample, k) = (&density.survey.sample, scanned_k(spec));
    let examine = |at: usize| {
        let (vector, listed) = (sample.vector(at), &density.scanned.neighbourhoods[at]);
        let mut block = Points::with_capacity(spec.dim, listed.distances.len());
        (0..listed.distances.len()).for_each(|rank| listed.push_point(rank, vector, &mut block));
        let is_one_way = |rank: &usize| {
            let (neighbour, limit) = (block.vector(*rank), square(block.vector(*rank), vector));
            block.coords.chunks_exact(spec.dim).filter(|other| square(neighbour, other) < limit).count() > k
        };
        let one_way = (0..block.len().min(k)).filter(is_one_way).count() as f64 / k as f64;
        let Some(grid) = Grid::with_error(vector, SKETCH_ERROR_USUAL * counted[at].radius) else {
            return [4.0 * spec.dim as f64, 0.0, 0.0, one_way];
        };
        let sketch = match block.len() {
            rows if rows < LISTED_POINTS_MIN / 2 => bytes::SKETCHED_COORDINATE * spec.dim as f64,
            rows => write_sketches(spec.dim, grid, &block.coords).len() as f64 / rows as f64,
        };
        let sketch = if Tree::suits(spec.dim, usize::MAX) { SKETCH_TREE_SHARE * sketch } else { sketch };
        // The points that a wide ball lists may all round alike, and those that travel with it do not.
        let is_wide = counted[at].wide.shrunken.regions > 0.0;
        let sketch =
            if is_wide { sketch.max(bytes::LONE_SKETCHED_COORDINATE * spec.dim as f64) } else { sketch };
        let mirrored = Vec::from_iter(vector.iter().map(|x| -x));
        let copies = |grid| [(vector, grid), (&mirrored[..], grid)].into_iter().cycle().take(REPEATS);
        let (refinement, details) =
            (write_refinements(copies(grid)).len(), write_details(copies(grid.refined())).len());
        [sketch, refinement as f64 / REPEATS as f64, details as f64 / REPEATS as f64, one_way]
    };
    let (mut sums, mut total) = ([0.0; 4], f64::MIN_POSITIVE);
    let travellers = Vec::from_iter((0..counted.len()).filter(|&at| counted[at].remote.remote_queries > 0.0));
    for &at in travellers.iter().step_by(travellers.len().div_ceil(ENCODED_PROBES).max(1)) {
        let weight = counted[at].share * counted[at].remote.remote_queries;
        sums.iter_mut().zip(examine(at)).for_each(|(sum, value)| *sum += weight * value);
        total += weight;
    }
    let [pass_bytes @ .., one_way] = sums.map(|sum| sum / total);
    SentPoint { pass_bytes, one_way }
}
