//! The planner's rule.
//!
//! Of the plans that fit memory, disk and the deadline, take the fastest whose forecast is under the
//! limit on replication. If none is, take the one that copies least, and warn.

use kestrel_task::{Exchange, Forecast, JobSpec, PlanSummary};

use crate::costs;
use crate::draft::{Request, draft};
use crate::forecast::{Outlook, forecast};
use crate::grow::Seams;
use crate::plan::Plan;
use crate::terrain::Terrain;

/// Several regions for each worker even out the forecast's errors, and spread a lost worker's share.
const REGIONS_PER_WORKER: u32 = 4;
/// A region smaller than this costs more in messages and tasks than it saves.
const REGION_POINTS_MIN: u64 = 8192;
/// The size at which one worker searches a region fastest.
const SMALL_REGION_POINTS: u64 = 1 << 18;
/// One worker takes small regions only if their boundaries add less than this share of the work.
const SMALL_REGIONS_BOUNDARY_MAX: f64 = 0.03;
/// Plans aim this far under the limit, which leaves room for the forecast's error and for a retry.
const LIMIT_SHARE: f64 = 0.95;
/// And no farther under it than this: with very few regions, nothing would cover the loss of one.
const LIMIT_SHARE_MIN: f64 = 0.88;
/// Bytes are spent on speed only up to this share of the limit. The rest is for spare copies and lost hosts.
const DIRECT_LIMIT_SHARE: f64 = 0.725;
/// The share of a direct exchange's replication that sizing pieces by `home` alone saves.
const LARGE_PIECES_SAVING: f64 = 0.04;
/// The share that it saves for each share of the regions given up.
const FEWER_REGIONS_SAVING: f64 = 0.28;
/// With fewer regions than this share, their unevenness would cost more time than the direct exchange saves.
const COARSER_SHARE_MIN: f64 = 0.65;
/// Regions aim at this share of what would fit, since a sample gives their sizes only roughly.
const FILL: f64 = 0.8;
/// Polishing takes up to two seconds, so only a job longer than this is worth it.
const POLISHED_SECONDS_MIN: f64 = 15.0;
/// If walls cause less of the work than this, fewer regions cannot be faster.
const BOUNDARY_SHARE_SMALL: f64 = 0.25;

struct Candidate {
    /// The plan has more regions than this if it tapers, and fewer if the data had no use for them all.
    asked: u32,
    plan: Plan,
    outlook: Outlook,
    /// What the direct exchange would copy, whether or not it was chosen.
    direct_replication: f64,
}

/// The memory that one task may use.
fn task_memory(spec: &JobSpec) -> f64 {
    0.9 * spec.worker_memory_bytes as f64
}

/// The points that a region should hold at most.
fn room(spec: &JobSpec) -> f64 {
    (FILL * task_memory(spec) / costs::task_bytes(spec, 1.0, 0.0, 0.0)).max(1.0)
}

/// In a cluster, regions of half the room let a worker fetch for one task while it computes another.
fn easy_room(spec: &JobSpec) -> f64 {
    room(spec) / if spec.workers == 1 { 1.0 } else { 2.0 }
}

/// The fewest regions that can hold this many points, with so much room in each. One region's size is certain.
fn regions_for(points: f64, room: f64) -> u32 {
    if points * FILL <= room { 1 } else { (points / room).ceil() as u32 }
}

/// One worker needs only one region. But small ones reuse memory, and overlap each other's serial
/// steps, which is worth their planning once there would be several. See `journal/one-process.md`.
fn small_regions(spec: &JobSpec) -> u32 {
    let count = spec.points.div_ceil(SMALL_REGION_POINTS).min(64) as u32;
    if count >= 8 { count } else { 1 }
}

/// The most regions worth trying.
pub fn regions_max(spec: &JobSpec) -> u32 {
    // With m regions each, a worker loses about half of one to waiting, and pays the overhead of m.
    let share = 4.0 * costs::home_seconds(spec) * spec.points as f64 / f64::from(spec.workers);
    let overhead = costs::region_seconds(spec) + costs::PLANNING_SECONDS * f64::from(spec.workers);
    let each = ((0.5 * share / overhead).sqrt() as u32).clamp(1, REGIONS_PER_WORKER);
    let wanted = if spec.workers == 1 { small_regions(spec) } else { each * spec.workers };
    let wanted = u64::from(wanted).min(spec.points / REGION_POINTS_MIN) as u32;
    spec.regions.unwrap_or(wanted.max(regions_for(spec.points as f64, easy_room(spec)))).max(1)
}

/// Region counts worth telling apart, ascending. Above the number of workers, only its multiples are.
fn ladder(spec: &JobSpec, fewest: u32, most: u32) -> Vec<u32> {
    let next = |&regions: &u32| {
        let step = if regions < spec.workers {
            (regions + 1 + regions / 8).min(spec.workers)
        } else {
            (regions / spec.workers + 1) * spec.workers
        };
        (regions < most).then_some(step.min(most))
    };
    std::iter::successors(Some(fewest.min(most)), next).collect()
}

struct Planner<'a> {
    spec: &'a JobSpec,
    terrain: &'a Terrain,
    seams: Seams,
    tried: Vec<Candidate>,
}

pub fn choose(spec: &JobSpec, terrain: &Terrain) -> (Plan, PlanSummary) {
    let limit = spec.max_replication.filter(|_| spec.regions.is_none()).unwrap_or(f64::INFINITY);
    let mut planner = Planner { spec, terrain, seams: Seams::default(), tried: Vec::new() };
    if let Some(regions) = spec.regions {
        let seconds: f64 = terrain.sites.iter().map(|site| site.seconds).sum();
        let fixed = planner.candidate(regions.max(1), seconds > 8.0 * POLISHED_SECONDS_MIN);
        planner.tried.push(fixed);
    } else {
        planner.search();
    }
    let chosen = planner.best();
    if spec.explain {
        let regions = planner.tried[chosen].plan.regions();
        let others = [regions / 16, regions / 4, regions / 2, 2 * regions, 4 * regions, spec.workers];
        for other in
            others.into_iter().filter(|&other| other > 0 && other as usize <= terrain.sites.len() / 16)
        {
            planner.attempt(other);
        }
    }
    let Candidate { plan, outlook, .. } = planner.tried.swap_remove(chosen);
    let mut alternatives = vec![outlook.forecast.clone()];
    alternatives.extend(planner.tried.into_iter().map(|tried| tried.outlook.forecast));
    alternatives.sort_by_key(|forecast| forecast.regions);
    alternatives.dedup_by_key(|forecast| forecast.regions);
    let summary = PlanSummary {
        warning: warning(spec, &outlook.forecast, limit),
        chosen: outlook.forecast,
        alternatives,
        region_seconds: outlook.home_seconds.iter().map(|&seconds| seconds as f32).collect(),
        region_later_seconds: outlook.later_seconds.iter().map(|&seconds| seconds as f32).collect(),
        intrinsic_dimension: terrain.dimension,
        repeat_share: terrain.repeat_share,
    };
    (plan, summary)
}

impl Planner<'_> {
    /// Tries the most regions first, which on clustered data settles it. Otherwise replication rises
    /// with the count and time falls, so it bisects for the limit, or failing that for the deadline.
    fn search(&mut self) {
        let spec = self.spec;
        let fewest = regions_for(self.terrain.points(), room(spec));
        let most = if spec.workers == 1 { fewest } else { regions_max(spec).max(fewest) };
        let ladder = ladder(spec, fewest, most);
        let is_lean = |forecast: &Forecast| excess(spec, forecast) <= 0.0 && fits_disk(spec, forecast);
        if spec.workers == 1 && regions_max(spec) > fewest {
            let Outlook { forecast, boundary_share, .. } = self.attempt(regions_max(spec));
            if *boundary_share < SMALL_REGIONS_BOUNDARY_MAX
                && is_lean(forecast)
                && fits_memory(spec, forecast)
            {
                return;
            }
        }
        let first = self.attempt(most);
        if !is_lean(&first.forecast) {
            let lean = self.bisect(&ladder, is_lean);
            if !self.has_tried(|forecast| is_lean(forecast) && is_timely(spec, forecast)) {
                self.bisect(&ladder, |forecast| !is_timely(spec, forecast));
            }
            if !self.has_tried(|forecast| is_lean(forecast) && fits_memory(spec, forecast)) {
                self.climb(ladder[lean..].iter().copied());
            } else if lean < ladder.len()
                && self.tried[self.best()].outlook.forecast.seconds > POLISHED_SECONDS_MIN
            {
                // Better walls often bring the next rung under the limit.
                let polished = self.candidate(ladder[lean], true);
                self.tried.insert(0, polished);
            }
        } else if first.boundary_share > BOUNDARY_SHARE_SMALL
            && first.forecast.seconds > 50.0 * costs::PLANNING_SECONDS * f64::from(most)
        {
            // Fewer regions are less even, but may be faster for having fewer walls.
            for &regions in ladder.iter().rev().take(3).filter(|&&regions| regions >= spec.workers) {
                self.attempt(regions);
            }
        }
        if !self.has_tried(|forecast| fits_memory(spec, forecast)) {
            self.climb(std::iter::successors(Some(most), |regions| Some(regions + 1 + regions / 4)));
        }
    }

    fn has_tried(&self, test: impl Fn(&Forecast) -> bool) -> bool {
        self.tried.iter().any(|tried| test(&tried.outlook.forecast))
    }

    /// Tries a few counts in turn until one fits memory. Uneven regions can overflow although their mean fits.
    fn climb(&mut self, counts: impl Iterator<Item = u32>) -> Option<u32> {
        let spec = self.spec;
        counts.take(6).find(|&regions| fits_memory(spec, &self.attempt(regions).forecast))
    }

    /// Tries enough rungs to find the last that is `low` and the first that is not.
    fn bisect(&mut self, ladder: &[u32], low: impl Fn(&Forecast) -> bool) -> usize {
        ladder.partition_point(|&regions| low(&self.attempt(regions).forecast))
    }

    fn attempt(&mut self, regions: u32) -> &Outlook {
        let known = self.tried.iter().position(|tried| tried.asked == regions);
        let at = known.unwrap_or_else(|| {
            let candidate = self.candidate(regions, false);
            self.tried.push(candidate);
            self.tried.len() - 1
        });
        &self.tried[at].outlook
    }

    /// Drafts a plan, and gives it the faster exchange that it can afford.
    fn make(&mut self, request: Request) -> Candidate {
        let spec = self.spec;
        let mut draft = draft(spec, self.terrain, &request, &mut self.seams);
        if spec.regions.is_some() {
            draft.plan.regions = request.regions;
        }
        let [frugal, direct] = forecast(spec, self.terrain, &draft);
        let direct_replication = direct.forecast.replication;
        let is_direct = direct_replication <= direct_budget(spec)
            && fits_memory(spec, &direct.forecast)
            && fits_disk(spec, &direct.forecast)
            && direct.forecast.seconds <= frugal.forecast.seconds;
        let outlook = if is_direct { direct } else { frugal };
        Candidate { asked: request.regions, plan: draft.plan, outlook, direct_replication }
    }

    /// Larger pieces have fewer walls, which may be all that the direct exchange lacks. All workers wait
    /// for each draft, so this estimates how much larger, and tries twice at most.
    fn coarsen_for_direct(&mut self, request: Request, fine: &Candidate) -> Option<(Request, Candidate)> {
        let workers = request.taper_for?;
        let saving = 1.0 - direct_budget(self.spec) / fine.direct_replication;
        let likely = 1.0 - (saving - LARGE_PIECES_SAVING).max(0.0) / FEWER_REGIONS_SAVING;
        for share in [likely, likely - 0.15] {
            let regions = (share * f64::from(request.regions)) as u32;
            if saving <= 0.0 || share < COARSER_SHARE_MIN || regions <= workers {
                break;
            }
            let coarser = Request { regions, small_pieces: false, ..request };
            let made = Candidate { asked: fine.asked, ..self.make(coarser) };
            if made.outlook.forecast.exchange == Exchange::Direct {
                return Some((coarser, made));
            }
        }
        None
    }

    fn candidate(&mut self, regions: u32, polish: bool) -> Candidate {
        let spec = self.spec;
        let is_tapered = spec.regions.is_none() && spec.workers > 1 && regions > spec.workers;
        let mut request = Request {
            regions,
            region_points: (self.terrain.points() / f64::from(regions) / FILL)
                .clamp(easy_room(spec), room(spec)),
            tiles_max: spec.regions.unwrap_or(spec.workers),
            taper_for: is_tapered.then_some(spec.workers),
            small_pieces: is_tapered,
            polish,
        };
        let mut made = self.make(request);
        if let Some(coarser) = self.coarsen_for_direct(request, &made) {
            (request, made) = coarser;
        }
        // Only now is it known how much memory each point's visits and loans add.
        if !fits_memory(spec, &made.outlook.forecast) {
            let fitting = task_memory(spec) / made.outlook.forecast.task_memory_bytes as f64;
            request.region_points = request.region_points.min(FILL * fitting * made.outlook.peak_points);
            made = self.make(request);
        }
        // Tiles are a second dial: fewer of them copy less, and leave the rest of the data as finely cut.
        // So they keep to the limit even when the count of regions is fixed, unless the blob is most of the data.
        let (excess, tiling) = (excess(spec, &made.outlook.forecast), made.outlook.tiling);
        let others =
            f64::from(made.plan.tile_groups().map(|group| group.len() as u32 - 1).max().unwrap_or(0));
        if 0.0 < excess && excess < tiling && (spec.regions.is_none() || tiling < 0.4 * others) {
            made = self
                .make(Request { tiles_max: 1 + (0.98 * others * (1.0 - excess / tiling)) as u32, ..request });
        }
        made
    }

    fn best(&self) -> usize {
        let rank = |at: usize| {
            let forecast = &self.tried[at].outlook.forecast;
            let (roomy, timely) = (fits_memory(self.spec, forecast), is_timely(self.spec, forecast));
            let lean = excess(self.spec, forecast) <= 0.0;
            let measure = match (roomy, timely, lean) {
                (false, ..) => forecast.task_memory_bytes as f64,
                (true, true, false) => forecast.replication,
                _ => forecast.seconds,
            };
            (!roomy, !fits_disk(self.spec, forecast), !timely, timely && !lean, measure.to_bits())
        };
        (0..self.tried.len()).min_by_key(|&at| rank(at)).expect("a plan was tried")
    }
}

/// How far a forecast is above what it must stay under. A region that a cluster loses exchanges its share
/// of the bytes again, so a plan with few regions needs more room.
fn excess(spec: &JobSpec, forecast: &Forecast) -> f64 {
    let regions = f64::from(forecast.regions);
    let share = if spec.workers > 1 { 0.99 * regions / (regions + 1.0) } else { LIMIT_SHARE };
    let limit = spec.max_replication.unwrap_or(f64::INFINITY);
    forecast.replication - share.clamp(LIMIT_SHARE_MIN, LIMIT_SHARE) * limit
}

/// The replication that the direct exchange may reach. Fixed regions override a limit, and so leave none to spare.
fn direct_budget(spec: &JobSpec) -> f64 {
    let share = if spec.regions.is_none() { DIRECT_LIMIT_SHARE } else { 0.0 };
    spec.max_replication.map_or(f64::INFINITY, |limit| share * limit)
}

fn fits_memory(spec: &JobSpec, forecast: &Forecast) -> bool {
    forecast.task_memory_bytes as f64 <= task_memory(spec)
}

fn fits_disk(spec: &JobSpec, forecast: &Forecast) -> bool {
    spec.worker_disk_bytes
        .is_none_or(|bytes| forecast.disk_bytes <= bytes.saturating_mul(spec.workers.into()))
}

fn is_timely(spec: &JobSpec, forecast: &Forecast) -> bool {
    spec.deadline_seconds.is_none_or(|deadline| forecast.seconds <= deadline)
}

fn warning(spec: &JobSpec, chosen: &Forecast, limit: f64) -> Option<String> {
    let gib = |bytes: f64| bytes / f64::from(1 << 30);
    let mut problems = Vec::new();
    // A tiny job is mostly headers, and nobody minds them.
    if chosen.replication > limit && chosen.replication * spec.input_bytes() as f64 > 1e6 {
        let fitting = if spec.deadline_seconds.is_some() { "memory and the deadline" } else { "memory" };
        problems.push(format!(
            "no plan that fits {fitting} stays under a replication of {limit}; the least is about {:.2}",
            chosen.replication
        ));
    }
    if !fits_memory(spec, chosen) {
        problems.push(format!(
            "the largest task may need {:.2} GiB of memory, but has {:.2}; use more regions or more memory",
            gib(chosen.task_memory_bytes as f64),
            gib(task_memory(spec))
        ));
    }
    if !fits_disk(spec, chosen) {
        problems.push(format!(
            "the job may need {:.1} GiB of disk, more than is free",
            gib(chosen.disk_bytes as f64)
        ));
    }
    if !is_timely(spec, chosen) {
        problems.push(format!("no plan meets the deadline; this one should take {:.0} s", chosen.seconds));
    }
    (!problems.is_empty()).then(|| problems.join("; and ") + ". The answer will be exact all the same.")
}
