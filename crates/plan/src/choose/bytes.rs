//! The bytes of each kind of exchange file: counts of items and of blocks, times what each takes.

use std::collections::BTreeMap;

use kestrel_task::{Exchange, JobSpec, Kind, Layout, Scoring};

use super::count::{Counted, SentPoint};
use crate::estimate::density::DensityModel;
use crate::tuning::{SKETCHES_OVER_POOLED, bytes, profile_stride, shares};

/// A plan's probes, and the sizes that its bytes are reckoned from.
pub struct ByteModel<'a> {
    /// The job.
    pub spec: &'a JobSpec,
    /// Its sample and probes.
    pub density: &'a DensityModel,
    /// What each probe would send. Empty with one region.
    pub counted: Vec<Counted>,
    /// What a point that crosses a border is like.
    pub sent_point: SentPoint,
    /// The regions that have any points.
    pub regions: f64,
}

/// A forecast of the bytes that count as replication.
pub struct Bytes {
    /// For each kind of file.
    pub kinds: BTreeMap<Kind, f64>,
    /// The part of their sum that crosses borders.
    pub crossing: f64,
    /// The standard error of their sum that comes of having few probes.
    pub error: f64,
}

impl ByteModel<'_> {
    /// Some quantity of the probes, scaled up to all the job's points.
    pub fn total(&self, quantity: impl Fn(&Counted) -> f64) -> f64 {
        self.counted.iter().map(|probe| probe.share * quantity(probe)).sum::<f64>() * self.spec.points as f64
    }

    /// How many points cross borders in the first pass.
    pub fn sketches(&self) -> f64 {
        SKETCHES_OVER_POOLED * self.total(|probe| probe.sketches)
    }

    /// The blocks that shards send to the regions' segments.
    fn routed_blocks(&self, segments: u32) -> f64 {
        (f64::from(self.spec.point_shards() * segments) * self.regions).min(self.density.points()).max(1.0)
    }

    /// The forecast for a layout. `packed` is the bytes of one packed vector.
    pub fn bytes(&self, layout: Layout, packed: f64) -> Bytes {
        let (each, points) = (self.probe_bytes(layout, packed), self.spec.points as f64);
        let (mut kinds, mut sums) = (BTreeMap::<Kind, f64>::new(), Vec::new());
        for probe in &self.counted {
            let own = each(probe);
            own.iter()
                .for_each(|&(kind, bytes)| *kinds.entry(kind).or_default() += bytes * probe.share * points);
            sums.push((probe.share, points * own.iter().map(|kind| kind.1).sum::<f64>()));
        }
        let mean: f64 = kinds.values().sum();
        let deviations = sums.iter().map(|(share, sum)| share * (sum - mean));
        let error = deviations.map(|deviation| deviation * deviation).sum::<f64>().sqrt();

        // Sketches cross many borders at which none has a candidate.
        let (touched, borders) = (self.borders(|probe| &probe.touched), self.borders(|probe| &probe.holders));
        let segments = f64::from(layout.segments);
        for (kind, bytes) in &mut kinds {
            let blocks = match kind {
                Kind::Profiles => touched,
                Kind::Owners => self.regions * segments,
                Kind::Support => touched * segments,
                Kind::Requests
                | Kind::Fingerprints
                | Kind::KDistances
                | Kind::Sightings
                | Kind::Reachabilities => borders * segments * segments,
                // No block is empty, and most data has few ties.
                Kind::Ties => (*bytes / bytes::TIE[0]).min(borders * segments),
                Kind::TieBreaks => (*bytes / bytes::TIE[1]).min(borders * segments),
                _ => borders * segments,
            };
            let most = if *kind == Kind::Profiles { bytes::PROFILE_MAX * blocks } else { f64::INFINITY };
            let header = if *kind == Kind::Support { bytes::BLOCK } else { bytes::LATER_BLOCK };
            *bytes = bytes.min(most) + header * blocks;
        }
        let crossing = kinds.values().sum();
        kinds.extend(self.routed_bytes(layout, packed));
        Bytes { kinds, crossing, error }
    }

    /// The ordered pairs of regions that have anything to say to each other. Those that no probe crosses are estimated from
    /// the ones that only one or two do (Chao's estimator of unseen species).
    fn borders(&self, crossed: fn(&Counted) -> &[u32]) -> f64 {
        let mut seen = BTreeMap::<_, u32>::new();
        for probe @ Counted { home, .. } in &self.counted {
            crossed(probe)
                .iter()
                .for_each(|other| *seen.entry((home.min(other), home.max(other))).or_default() += 1);
        }
        let [once, twice] = [1, 2].map(|times| seen.values().filter(|&&count| count == times).count() as f64);
        let unseen = once * (once - 1.0) / (2.0 * (twice + 1.0));
        (2.0 * (seen.len() as f64 + unseen)).min(self.regions * (self.regions - 1.0).max(0.0))
    }

    /// The move home, and the check for repeated ids.
    pub fn routed_bytes(&self, layout: Layout, packed: f64) -> Vec<(Kind, f64)> {
        let (spec, moved, blocks) = (self.spec, self.density.points(), self.routed_blocks(layout.segments));
        let (count, shards, is_plain) =
            (spec.points as f64, f64::from(spec.point_shards().max(1)), spec.routes_unpacked(layout));
        let point = if is_plain {
            8.0 + 4.0 * spec.dim as f64
        } else {
            packed + self.sorted_id_bytes(moved / blocks)
        };
        let (whole, [short, collision, resent]) = (self.sorted_id_bytes(count / shards), bytes::ID_CHECK);
        let checks = match short + libm::log2(shards) / 8.0 {
            short if !is_plain && short + 1.0 < whole => {
                vec![(Kind::Ids, short), (Kind::IdCollisions, collision), (Kind::WholeIds, resent)]
            }
            _ => vec![(Kind::Ids, whole)],
        };
        let headers = bytes::BLOCK * shards * f64::from(spec.id_buckets());
        let checks = checks.into_iter().map(|(kind, each)| (kind, count * each + headers));
        checks.chain([(Kind::Points, moved * point + bytes::BLOCK * blocks)]).collect()
    }

    /// Returns what one probe adds to each kind of file.
    fn probe_bytes(&self, layout: Layout, packed: f64) -> impl Fn(&Counted) -> Vec<(Kind, f64)> {
        let (SentPoint { pass_bytes: [sketch, refinement, details], one_way }, id) =
            (self.sent_point, self.id_bytes());
        let answer = shares::NEW_IDS * (id + libm::log2(layout.segments.into()) / 8.0);
        let stride = profile_stride((self.density.points() / self.regions.max(1.0)) as usize) as f64;
        let askers = 1.0 + bytes::LOF_PER_SEGMENT_DOUBLING * libm::log2(layout.segments.into());
        let (has_scores, k) = (self.spec.scores.is_some(), self.spec.list_length() as f64);
        move |&Counted {
                  neighbours,
                  within_radius,
                  wide,
                  sketches,
                  profiles,
                  is_unsupported,
                  exact_ties,
                  ..
              }| {
            let share = |[base, slope]: [f64; 2]| if is_unsupported { 1.0 } else { base + slope * one_way };
            let estimates = share([shares::ESTIMATES, 0.0])
                * within_radius.points.min(k * within_radius.regions).max(exact_ties);
            let sketches = SKETCHES_OVER_POOLED * sketches;
            let profiled = (bytes::PROFILED * sketches).max(bytes::PROFILE_POINT * profiles);
            let mut kinds = vec![(Kind::Profiles, profiled / stride)];
            let answered = |usual: f64, each: f64, wide: f64, tie_share: f64| {
                let priced = |all: f64, equal: f64| equal * bytes::EQUAL_ANSWER + (all - equal) * each;
                priced(usual, usual.min(shares::ESTIMATES * exact_ties)).max(priced(wide, tie_share * wide))
            };
            if layout.exchange == Exchange::Direct {
                let each = answer + bytes::EXACT_ANSWER;
                kinds.extend([
                    (Kind::Support, sketches * (packed + id + bytes::BESIDE_SKETCH)),
                    (Kind::Answers, answered(estimates, each, wide.rough.points, wide.exact_tie_share)),
                ]);
            } else {
                let survivors = (share(shares::SURVIVORS) * within_radius.regions).max(wide.survivors);
                let whole = (share(shares::WHOLE) * neighbours.regions).max(wide.shrunken.regions);
                let (answers, each) = (
                    share(shares::ANSWERS) * neighbours.points.max(exact_ties),
                    answer + bytes::ROUNDED_ANSWER,
                );
                let tied =
                    (share(shares::ANSWERS) * exact_ties).max(wide.rounded_tie_share * wide.shrunken.points);
                kinds.extend([
                    (Kind::Support, sketches * (sketch + bytes::BESIDE_SKETCH)),
                    // A cluster stores these twice.
                    (
                        Kind::Survivors,
                        sketches * bytes::SURVIVAL * if self.spec.workers > 1 { 2.0 } else { 1.0 },
                    ),
                    (Kind::Refinements, survivors * (refinement + bytes::BESIDE_REFINEMENT)),
                    (Kind::Estimates, estimates.max(wide.rough.points) * bytes::ESTIMATE),
                    (Kind::Requests, whole * bytes::REQUEST),
                    (Kind::Details, whole * (details + shares::WANTED * id + bytes::BESIDE_DETAILS)),
                    (Kind::Answers, answered(answers, each, wide.shrunken.points, wide.rounded_tie_share)),
                ]);
                let ties = [Kind::Ties, Kind::TieBreaks].into_iter().zip(bytes::TIE).filter(|_| tied > 0.0);
                kinds.extend(ties.map(|(kind, each)| (kind, tied * each)));
            }
            if let Some(scoring) = self.spec.scores {
                let [fingerprints, k_distances, sightings] =
                    bytes::SCORING.map(|each| each * neighbours.points);
                kinds.extend([(Kind::Fingerprints, fingerprints), (Kind::Sightings, sightings)]);
                if scoring == Scoring::Lof {
                    // About as many regions list a point as hold its neighbours.
                    let told = bytes::LOF.map(|each| each * askers * neighbours.regions);
                    kinds.extend([Kind::KDistances, Kind::Reachabilities].into_iter().zip(told));
                } else {
                    kinds.push((Kind::KDistances, k_distances));
                }
            }
            if has_scores && self.spec.workers > 1 {
                kinds.push((Kind::Owners, bytes::OWNER * neighbours.points));
            }
            kinds
        }
    }

    /// One id in a list of any order.
    pub fn id_bytes(&self) -> f64 {
        let greatest = self.density.scanned.id_ranges.iter().map(|range| range[1]).max().unwrap_or(u64::MAX);
        f64::from((u64::BITS - greatest.leading_zeros()).div_ceil(8))
    }

    /// One of `count` ids of a shard that are sent in order, if they lie at random within the shard's range.
    fn sorted_id_bytes(&self, count: f64) -> f64 {
        let spans =
            self.density.scanned.id_ranges.iter().map(|range| range[1].saturating_sub(range[0]) as f64);
        let span = crate::stats::median(spans).unwrap_or(u64::MAX as f64);
        (1.6 + libm::log2((span / count.max(1.0)).max(1.0))).min(64.0) / 8.0
    }
}
