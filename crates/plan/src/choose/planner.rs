//! The planner's rule.
//!
//! Of the plans that fit memory, disk and the deadline, take the fastest whose forecast stays under the limit on
//! replication through the loss of its largest host, or of 2% of its hosts. If none does, keep room for a small loss
//! only; failing that, take the one that copies least; and warn. If none fits memory and disk, refuse.
//! Regions that are larger than memory get segments, so memory seldom decides.
//!
//! Every node waits for each draft, so the search starts at the count that the data's shape suggests: several regions
//! for each worker on clustered data, and one on connected data. It goes on only if that draft breaks a limit.

use kestrel_partition::Plan;
use kestrel_search::Cancelled;
use kestrel_task::{Exchange, Forecast, JobSpec, Kind, PlanSummary, Result, TaskError};
use libm::{log, pow};

use super::disk::disk;
use super::early::Early;
use super::forecast::{Outlook, fits_disk, forecast};
use crate::build::draft::{Outline, Request, draft};
use crate::build::grow::Seams;
use crate::build::segments::cut_regions;
use crate::costs::task_memory;
use crate::estimate::density::DensityModel;
use crate::sizes::*;
use crate::tuning::*;

struct Trial {
    /// The plan has more regions than this if it tapers, and fewer if the data had no use for them all.
    asked: u32,
    plan: Plan,
    /// The region of each sampled point.
    homes: Vec<u32>,
    outlook: Outlook,
    /// What the direct exchange would copy, whether or not it was chosen.
    direct_replication: f64,
}

struct Planner<'a> {
    spec: &'a JobSpec,
    density: &'a DensityModel,
    early: Option<&'a Early>,
    seams: Seams,
    /// Once it is, drafts and forecasts are cut short, and none of them is used.
    cancelled: Cancelled<'a>,
    /// Whether the data's boundaries are so cheap that a cluster should take several regions for each worker.
    is_clustered: bool,
    /// The largest share of the regions whose loss the limit must have room for.
    lost_share_max: f64,
    /// The count that the job would have without a limit on replication, once the search has come to it.
    natural: Option<u32>,
    tried: Vec<Trial>,
}

/// The best plan, or the reason why the job is refused.
///
/// A job keeps room for its largest rack, and a retry keeps to what earlier runs have left of the limit, if a plan can
/// that is not much slower. Any job can be made to copy next to nothing, by giving all of it to one machine, but it would
/// then not end in its night.
pub fn choose(
    spec: &JobSpec,
    density: &DensityModel,
    early: Option<&Early>,
    cancelled: Cancelled,
) -> Result<(Plan, PlanSummary)> {
    let (usual, has_room_for_a_rack) = choose_under_limit(spec, Loss::Host, density, early, cancelled)?;
    let seconds = usual.1.chosen.seconds;
    let seconds_max = (THRIFT_SLOWDOWN_MAX * seconds).max(seconds + THRIFT_DELAY_SECONDS);
    let slower = |spec: &JobSpec, loss, will_do: &dyn Fn(&Forecast) -> bool| {
        let deadline_seconds = Some(spec.deadline_seconds.map_or(seconds_max, |own| own.min(seconds_max)));
        match choose_under_limit(
            &JobSpec { deadline_seconds, ..spec.clone() },
            loss,
            density,
            early,
            cancelled,
        ) {
            // Every attempt that ends must make the same plan.
            Err(TaskError::Cancelled) => Err(TaskError::Cancelled),
            lean => Ok(lean
                .ok()
                .map(|(lean, _)| lean)
                .filter(|lean| will_do(&lean.1.chosen) && lean.1.chosen.seconds <= seconds_max)),
        }
    };
    let (mut spec, mut best) = (spec.clone(), usual);
    if let Some(left) = replication_left(&spec) {
        spec = JobSpec { max_replication: Some(left), earlier_bytes: 0, ..spec };
        best = slower(&spec, Loss::Host, &|chosen| chosen.replication <= left)?.unwrap_or(best);
        // The limit that it would name leaves out what earlier runs have spent.
        best.1.advice = None;
    }
    if let Some(limit) = spec.max_replication.filter(|_| spec.regions.is_none())
        && spec.rack_workers_max > 0
        && spec.earlier_bytes == 0
        && !has_room_for_a_rack
    {
        best = slower(&spec, Loss::Rack, &|chosen| after_loss(&spec, chosen) <= limit)?.unwrap_or(best);
    }
    Ok(best)
}

/// The largest fault that a plan keeps room for.
#[derive(Clone, Copy, PartialEq)]
enum Loss {
    Host,
    Rack,
}

fn without_racks(spec: &JobSpec) -> JobSpec {
    JobSpec { rack_workers_max: 0, ..spec.clone() }
}

/// Where replication would end if the largest host or rack were lost in the last round.
fn after_loss(spec: &JobSpec, chosen: &Forecast) -> f64 {
    chosen.replication * (1.0 + repeated_share(lost_share(spec, chosen.layout.regions)))
}

/// What a retry has left of its limit, if anything. It is rounded down, as warnings show it.
fn replication_left(spec: &JobSpec) -> Option<f64> {
    let limit = spec.max_replication.filter(|_| spec.earlier_bytes > 0 && spec.regions.is_none())?;
    Some((100.0 * (limit - earlier_replication(spec))).floor() / 100.0).filter(|left| *left > 0.0)
}

fn earlier_replication(spec: &JobSpec) -> f64 {
    spec.earlier_bytes as f64 / spec.input_bytes().max(1) as f64
}

/// Also returns whether the plan has room for the largest fault of all, whichever `loss` it was made for.
fn choose_under_limit(
    job: &JobSpec,
    loss: Loss,
    density: &DensityModel,
    early: Option<&Early>,
    cancelled: Cancelled,
) -> Result<((Plan, PlanSummary), bool)> {
    let spec = &if loss == Loss::Rack { job.clone() } else { without_racks(job) };
    let mut planner = Planner {
        spec,
        density,
        early,
        seams: Seams::default(),
        cancelled,
        is_clustered: false,
        lost_share_max: 1.0,
        natural: None,
        tried: Vec::new(),
    };
    match spec.regions {
        Some(regions) => drop(planner.attempt(regions.max(1))),
        None => planner.search(),
    }
    let can_lose_much = spec.regions.is_none() && spec.host_count() > 1;
    if can_lose_much && !is_lean(spec, &planner.tried[planner.best()].outlook, 1.0) {
        planner.lost_share_max = SMALL_LOSS_SHARE;
        planner.search();
    }
    let chosen = planner.best();
    if spec.explain {
        let regions = planner.tried[chosen].asked;
        let others = [regions / 16, regions / 4, regions / 2, 2 * regions, spec.workers];
        let known = 1..=planner.regions_known();
        for other in others.into_iter().filter(|other| known.contains(other)) {
            planner.attempt(other);
        }
    }
    if cancelled() {
        return Err(TaskError::Cancelled);
    }
    let advice = planner.advice(job, &planner.tried[chosen].outlook.forecast);
    let Trial { mut plan, homes, outlook, .. } = planner.tried.swap_remove(chosen);
    let outlook = with_exact_answers(job, &outlook).unwrap_or(outlook);
    plan.cuts = cut_regions(density, &plan, &homes, outlook.forecast.layout.segments);
    plan.without_support.clone_from(&outlook.without_support);
    plan.query_parts.clone_from(&outlook.query_parts);
    let mut alternatives = vec![outlook.forecast.clone()];
    alternatives.extend(planner.tried.into_iter().map(|tried| tried.outlook.forecast));
    alternatives.sort_by_key(|forecast| forecast.layout.regions);
    alternatives.dedup_by_key(|forecast| forecast.layout.regions);
    let has_room = is_lean(job, &outlook, 1.0);
    let summary = PlanSummary {
        warning: verdict(job, &outlook, &alternatives)?,
        advice,
        chosen: outlook.forecast,
        alternatives,
        region_seconds: outlook.home_seconds.iter().map(|&seconds| seconds as f32).collect(),
        region_later_seconds: outlook.later_seconds.iter().map(|&seconds| seconds as f32).collect(),
        kind_bytes: outlook.kind_bytes,
        sketches: outlook.sketches,
        intrinsic_dimension: density.dimension,
        repeat_share: density.repeat_share,
        quantities: outlook.quantities,
    };
    Ok(((plan, summary), has_room))
}

/// The same plan with exact distances in its answers, if it is so large that a barrier is dear, and the limit has room to spare.
fn with_exact_answers(spec: &JobSpec, rounded: &Outlook) -> Option<Outlook> {
    let layout = rounded.forecast.layout;
    (layout.regions >= EXACT_ANSWERS_REGIONS_MIN && layout.groups() > 1 && !layout.has_exact_answers)
        .then_some(())?;
    let mut exact = rounded.clone();
    exact.forecast.layout.has_exact_answers = true;
    exact.kind_bytes.retain(|kind, _| ![Kind::Ties, Kind::TieBreaks].contains(kind));
    *exact.kind_bytes.get_mut(&Kind::Answers)? *= EXACT_ANSWERS_GROWTH;
    exact.forecast.replication = exact.kind_bytes.values().sum::<f64>() / spec.input_bytes().max(1) as f64;
    (excess(spec, &exact, 1.0) + EXACT_ANSWERS_SPARE <= 0.0).then_some(exact)
}

impl Planner<'_> {
    fn search(&mut self) {
        let (spec, lost_max) = (self.spec, self.lost_share_max);
        let (fewest, most) = (regions_holding(spec, self.density, segments_max(spec)), regions_max(spec));
        let outline = Outline::new(
            spec,
            self.density,
            &request(spec, self.density, most, true),
            &mut self.seams,
            self.cancelled,
        );
        let boundary_share_max =
            if spec.workers == 1 { SMALL_REGIONS_BOUNDARY_SHARE_MAX } else { CLUSTERED_BOUNDARY_SHARE_MAX };
        // An outline knows only the cuts, so it can rule small regions out, but only a draft can rule them in.
        if most > fewest && !outline.is_connected && outline.boundary_share() < 1.5 * boundary_share_max {
            self.is_clustered = true;
            let first = self.attempt(most);
            let is_cheap = first.boundary_share < boundary_share_max;
            if is_cheap && is_lean(spec, first, lost_max) && fits_memory(spec, &first.forecast) {
                return;
            }
            self.is_clustered = false;
            if spec.workers == 1 {
                self.tried.clear();
            }
        }
        let natural = self.fitting(natural_regions(spec, self.density));
        self.natural = Some(natural);
        if is_lean(spec, self.attempt(natural), lost_max) {
            return self.try_fewer_segments(natural);
        }
        // Replication and disk rise with the count, and time falls.
        let lean = self.solve(fewest, natural, BOUNDARY_BYTES_ELASTICITY, |outlook| {
            let crossing = outlook.boundary_replication;
            crossing / (crossing - excess(spec, outlook, lost_max)).max(0.0)
        });
        let lean = self.fitting(lean);
        if let Some(deadline) = spec.deadline_seconds
            && !is_timely(spec, &self.attempt(lean).forecast)
        {
            self.solve(lean, natural, SPEED_ELASTICITY, |outlook| deadline / outlook.forecast.seconds);
        }
    }

    /// The natural count suits the mean region, but all get the segments that the largest needs. So this drafts one more
    /// region for each node, for as long as the limit seems to have room for that.
    fn try_fewer_segments(&mut self, mut regions: u32) {
        let (spec, lost_max) = (self.spec, self.lost_share_max);
        for _ in 0..SEARCH_DRAFTS_MAX {
            let (more, known) = (regions + regions_for_all_nodes(spec), self.regions_known());
            let outlook = self.attempt(regions);
            let growth = pow(f64::from(more) / f64::from(regions), BOUNDARY_BYTES_ELASTICITY) - 1.0;
            let has_room = excess(spec, outlook, lost_max) + growth * outlook.boundary_replication <= 0.0;
            let overflows = outlook.forecast.layout.segments > cheap_segments(spec);
            if spec.workers == 1 || !overflows || !has_room || more > regions_max(spec).min(known) {
                return;
            }
            self.attempt(more);
            regions = more;
        }
    }

    /// The most regions whose sizes the sample can tell.
    fn regions_known(&self) -> u32 {
        (self.density.sample.iter().map(|sampled| sampled.rows).sum::<f64>() / 16.0) as u32
    }

    /// This count, or the first higher one that fits. Uneven regions can overflow memory although their mean fits, and
    /// few regions can overflow their hosts' disks although all the disks together have room.
    fn fitting(&mut self, mut regions: u32) -> u32 {
        let spec = self.spec;
        for _ in 0..SEARCH_DRAFTS_MAX {
            let Outlook { forecast, host_disk_bytes, .. } = self.attempt(regions);
            let mut overflow = forecast.task_memory_bytes as f64 / task_memory(spec);
            if forecast.disk_bytes as f64 <= disk(spec, spec.workers) {
                overflow = overflow.max(host_disk_bytes / disk(spec, host_workers(spec)));
            }
            if overflow <= 1.0 || regions > self.regions_known() {
                break;
            }
            regions = (f64::from(regions) * (1.03 * overflow).min(2.0)).ceil() as u32;
        }
        self.attempt(regions);
        regions
    }

    /// Drafts counts on both sides of the one at which `measure` reaches 1, and returns the highest found that stays
    /// under it, or else `low`. The measure rises about as this power of the count. This is the secant method.
    fn solve(
        &mut self,
        mut low: u32,
        mut high: u32,
        mut power: f64,
        measure: impl Fn(&Outlook) -> f64,
    ) -> u32 {
        let mut last = (f64::from(high), measure(self.attempt(high)));
        let mut is_low_tried = false;
        if last.1 <= 1.0 {
            return high;
        }
        for _ in 0..SEARCH_DRAFTS_MAX {
            let gap = (f64::from(high) * REGION_COUNT_TOLERANCE).ceil() as u32;
            if high <= low + if is_low_tried { gap } else { 0 } {
                break;
            }
            // Aiming a little low makes it likely that the first guess is the last.
            let guess = last.0 * pow(last.1, -1.0 / power) * (1.0 - 0.3 * REGION_COUNT_TOLERANCE);
            let regions = (guess as u32).max(low + if is_low_tried { gap } else { 0 }).min(high - 1);
            let regions = even_over_hosts(self.spec, regions).max(low);
            let next = (f64::from(regions), measure(self.attempt(regions)));
            let slope = log(next.1 / last.1) / log(next.0 / last.0);
            power = if slope.is_finite() { slope.clamp(0.5 * power, 3.0 * power) } else { power };
            if next.1 > 1.0 {
                high = regions;
            } else if (low, is_low_tried) == (regions, true) || next.1 > 1.0 - power * REGION_COUNT_TOLERANCE
            {
                return regions;
            } else {
                (low, is_low_tried) = (regions, true);
            }
            // One region has no boundary, and so says nothing of the slope.
            last = if next.1 > 0.0 { next } else { last };
        }
        low
    }

    fn attempt(&mut self, regions: u32) -> &Outlook {
        let known = self.tried.iter().position(|tried| tried.asked == regions);
        let at = known.unwrap_or_else(|| {
            let trial = self.trial(regions);
            self.tried.push(trial);
            self.tried.len() - 1
        });
        &self.tried[at].outlook
    }

    /// Drafts a plan, and gives it the faster exchange that it can afford.
    fn make(&mut self, request: Request) -> Trial {
        let spec = self.spec;
        let outline = Outline::new(spec, self.density, &request, &mut self.seams, self.cancelled);
        let early = self.early.and_then(|early| early.answer(&request, &outline));
        let mut draft =
            early.unwrap_or_else(|| draft(self.density, &request, outline, &mut self.seams, self.cancelled));
        if spec.regions.is_some() {
            draft.plan.regions = request.regions;
        }
        let [sketch, direct] = forecast(spec, self.density, &draft, self.cancelled);
        let direct_replication = direct.forecast.replication;
        // Sketches are slower, so without racks they are taken only if they do make room for a lost host.
        let has_room =
            is_lean(spec, &direct, 1.0) || spec.rack_workers_max == 0 && !is_lean(spec, &sketch, 1.0);
        let is_direct = direct_replication <= direct_budget(spec)
            && fits_disk(spec, &direct)
            && has_room
            && spec.max_replication.is_none_or(|limit| direct_replication + worst_error(&direct) <= limit)
            && direct.forecast.seconds <= sketch.forecast.seconds;
        let outlook = if is_direct { direct } else { sketch };
        Trial { asked: request.regions, plan: draft.plan, homes: draft.homes, outlook, direct_replication }
    }

    /// Larger pieces have fewer borders, which may be all that the direct exchange lacks. All workers wait
    /// for each draft, so this estimates how much larger, and tries twice at most.
    fn coarsen_for_direct(&mut self, request: Request, fine: &Trial) -> Option<(Request, Trial)> {
        let workers = request.taper_for?;
        let saving = 1.0 - direct_budget(self.spec) / fine.direct_replication;
        let likely = 1.0 - (saving - LARGE_PIECES_SAVING).max(0.0) / DIRECT_REPLICATION_ELASTICITY;
        for share in [likely, likely - 0.15] {
            let regions = (share * f64::from(request.regions)) as u32;
            if saving <= 0.0 || share < COARSER_SHARE_MIN || regions <= workers {
                break;
            }
            let coarser = Request { regions, small_pieces: false, ..request };
            let made = Trial { asked: fine.asked, ..self.make(coarser) };
            if made.outlook.forecast.layout.exchange == Exchange::Direct {
                return Some((coarser, made));
            }
        }
        None
    }

    fn trial(&mut self, regions: u32) -> Trial {
        let mut request = request(self.spec, self.density, regions, self.is_clustered);
        let mut made = self.make(request);
        if let Some(coarser) = self.coarsen_for_direct(request, &made) {
            (request, made) = coarser;
        }
        // Regions of more equal size may fit where regions of equal work do not.
        let mean = self.density.points() / f64::from(request.regions);
        let overflow =
            made.outlook.peak_points / capacity(self.spec) / f64::from(segments_for(self.spec, mean));
        if overflow > 1.0 && mean < made.outlook.peak_points / overflow && mean < request.region_points {
            request.region_points = request.region_points.min(FILL * made.outlook.peak_points / overflow);
            made = Trial { asked: regions, ..self.make(request) };
        }
        made
    }

    /// What a higher limit would save, if this one leaves nodes without a region. The limit that it names has room for
    /// all the `job`'s faults, so that a plan under it would not be made leaner again.
    fn advice(&self, job: &JobSpec, chosen: &Forecast) -> Option<String> {
        let limit = job.max_replication.filter(|_| job.regions.is_none())?;
        let natural = &self.tried.iter().find(|tried| Some(tried.asked) == self.natural)?.outlook;
        let [used, usable] = [chosen, &natural.forecast].map(|each| each.layout.regions.min(job.workers));
        let needed = (10.0 * (limit + excess(job, natural, 1.0))).ceil() / 10.0;
        let is_worthwhile = used < usable
            && needed > limit
            && natural.forecast.seconds < (1.0 - ADVISED_SAVING_MIN) * chosen.seconds
            && fits_memory(job, &natural.forecast)
            && fits_disk(job, natural);
        is_worthwhile.then(|| {
            format!(
                "the limit on replication gives a region to only {used} of the {} nodes; --max-replication {needed:.1} \
                 would use {usable}, and take roughly {:.0} s in place of {:.0}",
                job.workers, natural.forecast.seconds, chosen.seconds
            )
        })
    }

    fn best(&self) -> usize {
        let spec = self.spec;
        let rank = |at: usize| {
            let outlook @ Outlook { forecast, .. } = &self.tried[at].outlook;
            let (roomy, stored) = (fits_memory(spec, forecast), fits_disk(spec, outlook));
            let (timely, lean) = (is_timely(spec, forecast), is_lean(spec, outlook, self.lost_share_max));
            let measure = match (roomy, stored, timely, lean) {
                (false, ..) => forecast.task_memory_bytes as f64,
                (true, false, ..) => outlook.host_disk_bytes,
                (true, true, true, false) => forecast.replication,
                _ => forecast.seconds,
            };
            (!roomy, !stored, stored && !timely, stored && timely && !lean, measure.to_bits())
        };
        (0..self.tried.len()).min_by_key(|&at| rank(at)).expect("a plan was tried")
    }
}

/// The fewest regions that hold the points, if each has so many segments.
fn regions_holding(spec: &JobSpec, density: &DensityModel, segments: u32) -> u32 {
    regions_for(density.points(), capacity(spec) * f64::from(segments))
}

/// The count to try first on connected data: as many regions for each node as keep their segments cheap.
pub fn natural_regions(spec: &JobSpec, density: &DensityModel) -> u32 {
    let [fewest, cheap] =
        [segments_max(spec), cheap_segments(spec)].map(|segments| regions_holding(spec, density, segments));
    cheap.next_multiple_of(regions_for_all_nodes(spec)).min(regions_max(spec)).max(fewest)
}

/// What a draft of so many regions is asked for.
pub fn request(spec: &JobSpec, density: &DensityModel, regions: u32, is_clustered: bool) -> Request {
    let is_tapered = is_clustered && spec.workers > 1 && regions > spec.workers;
    let mean = density.points() / f64::from(regions);
    let full = capacity(spec) * f64::from(segments_for(spec, mean));
    let easy = if is_clustered { easy_capacity(spec) } else { full };
    Request {
        regions,
        region_points: (mean / FILL).clamp(FILL * easy, FILL * full),
        taper_for: is_tapered.then_some(spec.workers),
        small_pieces: is_tapered,
        crossing_work_share: match spec.workers {
            ..=1 => CROSSING_WORK_SHARE_MIN,
            _ => f64::from(host_workers(spec)).recip().max(CROSSING_WORK_SHARE_MIN),
        },
        diagram_parts_max: diagram_parts_max(spec, mean),
        cores: spec.workers * spec.worker_threads.max(1),
    }
}

/// By how much a forecast's replication must fall, to keep to the disks, and to its limit with room for lost hosts
/// and its own usual error, or else for its worst error.
///
/// The room is for the loss of some hosts or of a rack, and not of both. The copies that hasten a recovery get room for
/// one host's regions. A rack's get what is left, since fewer regions would slow every night for the sake of a rare one.
fn excess(spec: &JobSpec, outlook: &Outlook, lost_share_max: f64) -> f64 {
    let Forecast { layout, replication, disk_bytes, .. } = outlook.forecast;
    let [host, largest] =
        [&without_racks(spec), spec].map(|spec| lost_share(spec, layout.regions).min(lost_share_max));
    let copies = host.min(SMALL_LOSS_SHARE) * LOST_INDEX_COPIES;
    let for_one = |lost| repeated_share(lost) * replication + copies;
    let for_hosts = for_one(host) + further_lost_share(spec.host_count()) * REBUILT_REGION_COPIES;
    let room = for_hosts.max(for_one(largest))
        + libm::hypot(outlook.replication_error, BORDER_BYTES_ERROR * outlook.boundary_replication);
    let room = room.max(worst_error(outlook));
    let overflow = (disk_bytes as f64 - disk(spec, spec.workers)) / spec.input_bytes().max(1) as f64;
    (replication + room - spec.max_replication.unwrap_or(f64::INFINITY)).max(overflow)
}

/// The most by which an undisturbed job is taken to end over its forecast replication.
fn worst_error(outlook: &Outlook) -> f64 {
    libm::hypot(
        WORST_STANDARD_ERRORS * outlook.replication_error,
        WORST_BYTES_ERROR * outlook.forecast.replication,
    )
}

/// The share of the regions that a job must be able to lose: its largest host's or rack's. On one host, it can lose only a worker.
fn lost_share(spec: &JobSpec, regions: u32) -> f64 {
    match (spec.workers, spec.host_count()) {
        (..=1, _) => 0.0,
        (_, ..=1) => SMALL_LOSS_SHARE,
        _ => host_share(spec, regions).max(rack_share(spec, regions)),
    }
}

/// The share of the regions that a large cluster must be able to lose beyond its largest host's.
fn further_lost_share(hosts: u32) -> f64 {
    let hosts = f64::from(hosts.max(1));
    ((LOST_HOSTS_SHARE * hosts).round() - 1.0).max(0.0) / hosts
}

/// The share of the bytes that the loss of this share of the regions repeats.
/// The lost regions send and receive theirs again, which counts once, and they may have had more than their share.
fn repeated_share(lost: f64) -> f64 {
    (lost + lost.min(SMALL_LOSS_SHARE)).min(1.0)
}

fn is_lean(spec: &JobSpec, outlook: &Outlook, lost_share_max: f64) -> bool {
    excess(spec, outlook, lost_share_max) <= 0.0
}

/// The replication that the direct exchange may reach. Fixed regions override a limit, and so leave none to spare,
/// except for queries, whose sketches are seldom needed.
fn direct_budget(spec: &JobSpec) -> f64 {
    let share = if spec.regions.is_none() || spec.queries.is_some() { DIRECT_LIMIT_SHARE } else { 0.0 };
    spec.max_replication.map_or(f64::INFINITY, |limit| share * limit)
}

fn fits_memory(spec: &JobSpec, forecast: &Forecast) -> bool {
    forecast.task_memory_bytes as f64 <= task_memory(spec)
}

fn is_timely(spec: &JobSpec, forecast: &Forecast) -> bool {
    spec.deadline_seconds.is_none_or(|deadline| forecast.seconds <= deadline)
}

fn size(bytes: f64) -> String {
    let mib = bytes / f64::from(1 << 20);
    if mib < 1024.0 { format!("{mib:.1} MiB") } else { format!("{:.2} GiB", mib / 1024.0) }
}

/// The warning that the chosen plan deserves, or its refusal. A plan that is only shown is never refused.
fn verdict(spec: &JobSpec, outlook: &Outlook, alternatives: &[Forecast]) -> Result<Option<String>> {
    let (chosen, mut problems) = (&outlook.forecast, Vec::new());
    if !fits_memory(spec, chosen) {
        let (needed, had) = (chosen.task_memory_bytes as f64, task_memory(spec));
        let remedy = match spec.regions {
            Some(regions) => {
                format!(", or about {} regions", (f64::from(regions) * needed / had / FILL).ceil())
            }
            None => String::new(),
        };
        problems.push(format!(
            "the largest task needs about {} of memory but has {}: it would take {:.2} times the memory{remedy}",
            size(needed),
            size(had),
            needed / had
        ));
    }
    if !fits_disk(spec, outlook) {
        let (needed, free) = (size(outlook.host_disk_bytes), size(disk(spec, host_workers(spec))));
        let user = if spec.host_count() > 1 { "the fullest host" } else { "the job" };
        problems.push(format!("{user} needs about {needed} of disk but {free} is free"));
    }
    if !problems.is_empty() && !spec.insist && !spec.explain {
        return Err(TaskError::BadInput(problems.join("; and ") + ". To run it anyway, pass --insist"));
    }
    let ending = match problems.is_empty() || spec.insist {
        true => ". The answer will be exact all the same.",
        false => ". It would be refused without --insist.",
    };
    // A tiny job is mostly headers, and nobody minds them.
    let is_tiny = chosen.replication * spec.input_bytes() as f64 <= 1e6;
    let limit = spec.max_replication.filter(|_| !is_tiny).unwrap_or(f64::INFINITY);
    let losses = [("host", after_loss(&without_racks(spec), chosen)), ("rack", after_loss(spec, chosen))];
    let worst = chosen.replication + worst_error(outlook);
    let may_pass = |plan: &str| {
        let replication = chosen.replication + earlier_replication(spec);
        let place = if replication > limit { "over" } else { "which may end over" };
        format!("{plan} a replication of about {replication:.2}, {place} the limit of {limit}")
    };
    let is_at_risk = worst + earlier_replication(spec) > limit;
    if spec.regions.is_some() {
        problems.extend(is_at_risk.then(|| may_pass("the regions that were asked for give")));
    } else if chosen.replication > limit {
        let fitting =
            if spec.deadline_seconds.is_some() { "meets the deadline" } else { "fits the machines" };
        let mut leaner =
            alternatives.iter().rev().filter(|other| other.replication < 0.95 * chosen.replication);
        let hint = leaner.find(|other| !fits_memory(spec, other)).map_or(String::new(), |other| {
            let memory = other.task_memory_bytes as f64 / task_memory(spec);
            format!(" ({:.2} with {memory:.2} times the memory)", other.replication)
        });
        problems.push(format!(
            "no plan that {fitting} stays under a replication of {limit}; the least is about {:.2}{hint}",
            chosen.replication
        ));
    } else if chosen.replication + earlier_replication(spec) > limit {
        problems.push(format!(
            "runs that failed or were cancelled have spent {:.2}, and no plan that is quick enough \
             stays under a replication of {limit} with that",
            earlier_replication(spec)
        ));
    } else if let Some((what, after_loss)) = losses.into_iter().find(|(_, after)| *after > limit) {
        problems.push(format!(
            "no plan that is quick enough keeps room under a replication of {limit} for the loss of a {what}, which would take this one \
             from about {:.2} to {after_loss:.2}",
            chosen.replication
        ));
    } else if is_at_risk {
        problems.push(may_pass("the best plan gives"));
    }
    if !is_timely(spec, chosen) {
        problems.push(format!("no plan meets the deadline; this one should take {:.0} s", chosen.seconds));
    }
    Ok((!problems.is_empty()).then(|| problems.join("; and ") + ending))
}

#[cfg(test)]
mod tests {
    use super::further_lost_share;

    #[test]
    fn only_a_large_cluster_keeps_room_for_more_than_one_host() {
        let lost = |hosts| 1 + (further_lost_share(hosts) * f64::from(hosts)).round() as u32;
        assert_eq!([1, 4, 30, 74, 100, 399, 1000].map(lost), [1, 1, 1, 1, 2, 8, 20]);
    }
}
