//! What a border's [`Rule`]s would cost. Each region sends the other a *profile*, a sample of its points near the
//! border, and the two profiles tell how many points any rule would send each way.
//!
//! Nothing here bears on exactness, except that both regions must arrive at the same rule.

use std::collections::BTreeMap;

use kestrel_partition::{Plan, RemoteQuery};
pub use kestrel_plan::profile_stride;
use kestrel_search::Points;
use kestrel_search::simd::{LANES, widely};
use kestrel_task::Result;
use kestrel_task::messages::{OWN_PROFILES, Offer, PROFILES, Profile, RegionSample, Rules};
use rayon::prelude::*;

use super::cone::Border;
use super::rule::Rule;
use super::support::{Crossing, sketch_grid, write_runs};
use super::tuning;
use crate::Context;
use crate::radius::{FINAL, code_above, length};

/// A profile's lengths are in this many parts of its largest support radius.
const UNITS: f64 = 128.0;

/// The most points that are sampled from a region whose largest segment has so many.
pub fn region_sample_max(segment_points: usize) -> usize {
    (segment_points / tuning::SEGMENT_POINTS_PER_SAMPLED).max(2 * tuning::PROFILE_SAMPLE_MIN)
}

/// The sampled positions of an index. Only a vector's first copy travels, so the others are left out.
pub fn profile_rows(points: &Points, stride: usize) -> Vec<u32> {
    (0..points.len()).step_by(stride).filter(|&row| points.is_first_copy(row)).map(|row| row as u32).collect()
}

/// Sends a profile to each region that a sampled point is near. A border gets a rule only if both its sides did so.
pub fn send_profiles(context: Context, plan: &Plan, sample: &RegionSample, with_probes: bool) -> Result<()> {
    if plan.without_support.contains(&context.index) {
        return Ok(());
    }
    let radii = &sample.radii.0;
    let points =
        Points { dim: context.spec.dim, ids: vec![0; radii.len()], coords: sample.vectors.0.clone() };
    let Some(widest) = high_radius(radii.iter().copied()) else { return Ok(()) };
    let squares = Vec::from_iter(radii.iter().map(|&radius| length(radius).max(widest)).map(|r| r * r));
    let mut by_region = BTreeMap::<u32, Vec<RemoteQuery>>::new();
    for remote in plan.remote_queries(context.index, &points, &squares) {
        by_region.entry(remote.region).or_default().push(remote);
    }
    let separators = plan.separators(context.index);
    let profile = |(region, mut remote_queries): (u32, Vec<RemoteQuery>)| {
        let radius = |remote: &RemoteQuery| radii[remote.row as usize];
        let is_within = |remote: &RemoteQuery, radius: f64| f64::from(remote.bound) <= radius;
        // A border inside a dense cluster has a scale of its own, far below that of the whole region.
        let queries =
            remote_queries.iter().filter(|remote| is_within(remote, length(radius(remote)))).map(radius);
        let radius_max = high_radius(without_outliers(queries)).map_or(widest, |high| widest.min(high));
        remote_queries.retain(|remote| is_within(remote, length(radius(remote)).max(radius_max)));
        let (separator, step, scale) = (
            &separators[region as usize],
            remote_queries.len().div_ceil(tuning::PROFILE_POINTS_MAX),
            UNITS / radius_max,
        );
        let point = |remote: &RemoteQuery| {
            let (depth, bound) =
                (separator.depth(points.vector(remote.row as usize)), f64::from(remote.bound));
            (
                (depth * scale).round() as i8,
                (bound * scale).round() as u8,
                (length(radius(remote)) * scale).round() as u8,
            )
        };
        // A probe is searched for as far as the typical sketch is, whose reach is also that of the receiver's points.
        let reach =
            |remote: &RemoteQuery| length(radius(remote)).max(tuning::SUPPORT_RADIUS_TYPICAL * radius_max);
        let is_shallow = |remote: &&RemoteQuery| {
            separator.depth(points.vector(remote.row as usize)) <= reach(remote) / 2.0
        };
        let probes =
            remote_queries.iter().filter(|_| with_probes).filter(is_shallow).step_by(tuning::PROBE_STRIDE);
        let probe = |remote: &RemoteQuery| {
            let (vector, radius) = (points.vector(remote.row as usize), code_above(reach(remote)));
            Crossing {
                position: remote.row,
                radius,
                grid: sketch_grid(vector, radius, 0.0, 0, Rule::default()),
            }
        };
        let (probes, _) = write_runs(&points, &Vec::from_iter(probes.map(probe)), &Border::default());
        let points = remote_queries.iter().step_by(step.max(1)).map(point).collect();
        (region, Profile { radius_max, weight: (sample.stride * step) as f32, points, probes })
    };
    let mut profiles: Vec<_> = by_region.into_par_iter().map(profile).collect();
    profiles.retain(|(_, profile)| profile.points.len() >= tuning::PROFILE_POINTS_MIN);
    PROFILES.write(context.files, profiles.iter().cloned())?;
    OWN_PROFILES.write(context.files, profiles)
}

/// The longest support radius that is worth trying for these radii, if it is finite.
fn high_radius(radii: impl Iterator<Item = u32>) -> Option<f64> {
    let mut radii = Vec::from_iter(radii.filter(|&radius| radius != FINAL));
    let rank = (radii.len() as f64 * tuning::SUPPORT_RADIUS_QUANTILE) as usize;
    (rank < radii.len())
        .then(|| tuning::SUPPORT_RADIUS_STRETCH * length(*radii.select_nth_unstable(rank).1))
        .filter(|radius| radius.is_finite())
}

/// These codes of radii, less the few that are of a far larger scale. A rule serves one scale, so it had better be that of most points.
fn without_outliers(radii: impl Iterator<Item = u32>) -> impl Iterator<Item = u32> {
    let mut radii = Vec::from_iter(radii.filter(|&radius| radius != FINAL));
    radii.sort_unstable();
    let most = radii.get(radii.len() / 2).map_or(0.0, |&median| tuning::OUTLIER_RADII * length(median));
    radii.into_iter().take_while(move |&radius| length(radius) <= most)
}

/// Whether the first of two regions is the one from whose side their offers are listed. It alternates, so that ties
/// do not always burden the same region.
pub fn leads(region: u32, other: u32) -> bool {
    (region < other) == (region + other).is_multiple_of(2)
}

/// The rule that sends the fewest points across each of this region's borders. The other region finds the same.
pub fn agree(context: Context) -> Result<Rules> {
    let choose = |all: &[Offer]| usual_rule(&all[leanest(all)]);
    let rule = |(region, other): (u32, Profile)| {
        let rule =
            OWN_PROFILES.read_one(context.files, region)?.map(|own| match leads(context.index, region) {
                true => choose(&all_offers(&own, &other)),
                false => choose(&all_offers(&other, &own)).reversed(),
            });
        Ok(rule.filter(|rule| rule.has_support()).map(|rule| (region, rule.lengths(), rule.is_thin)))
    };
    let rules: Vec<_> =
        PROFILES.read(context.files, context.index)?.into_par_iter().map(rule).collect::<Result<_>>()?;
    Ok(Rules { borders: rules.into_iter().flatten().collect(), parts: Vec::new() })
}

/// An offer's rule, whose thin side is the one that sends fewer. Its points go on for most pairs, so each stands for more of them.
pub fn usual_rule(offer: &Offer) -> Rule {
    Rule::new(offer.rule, offer.sketches[0] <= offer.sketches[1])
}

/// What an offer sends, in sketches from a full side, if the region that lists it is thin or is not.
pub fn traffic(offer: &Offer, is_thin: bool) -> f32 {
    tuning::THIN_SKETCH_PRICE * offer.sketches[usize::from(!is_thin)] + offer.sketches[usize::from(is_thin)]
}

/// Every rule that is tried, as the region of `own` sees it.
fn all_offers(own: &Profile, other: &Profile) -> Vec<Offer> {
    let (own_costs, other_costs) = (Costs::of(own), Costs::of(other));
    let rules = tuning::SUPPORT_RADIUS_SHARES.into_iter().flat_map(|share| {
        let radius = share * own.radius_max.min(other.radius_max);
        let depth = move |tenths: u32| radius * f64::from(tenths) / 10.0;
        let depths = (0..=10).flat_map(move |own| (0..=10).map(move |other| [depth(own), depth(other)]));
        // Where no plane parts the two, one region can still send all, and the other nothing.
        let one_way = [[f64::MAX, 0.0], [0.0, f64::MAX]];
        depths.chain(one_way).map(move |[own, other]| Rule::new([radius, own, other], false))
    });
    let unpriced = |rule: Rule| Offer { rule: rule.lengths(), sketches: [0.0; 2] };
    let mut all = vec![unpriced(Rule::default())];
    rules.for_each(|rule| all.push(unpriced(rule)));
    widely(
        #[inline(always)]
        || {
            for offer in &mut all {
                let rule = Rule::new(offer.rule, false);
                offer.sketches = [own_costs.sent(rule) as f32, other_costs.sent(rule.reversed()) as f32];
            }
        },
    );
    all
}

/// The place of the offer with the least [`traffic`].
fn leanest(all: &[Offer]) -> usize {
    let usual_traffic = |&at: &usize| traffic(&all[at], usual_rule(&all[at]).is_thin).to_bits();
    (0..all.len()).min_by_key(usual_traffic).expect("there are rules")
}

/// The rules, as the region of `own` sees them, that are the cheapest at some price for the one way against the
/// other. The one with the least [`traffic`] comes first.
pub fn offers(own: &Profile, other: &Profile) -> Vec<Offer> {
    let all = all_offers(own, other);
    let cheapest = |price: f32| {
        let cost = |&at: &usize| (price * all[at].sketches[0] + all[at].sketches[1]).to_bits();
        (0..all.len()).min_by_key(cost).expect("there are rules")
    };
    let mut chosen = vec![leanest(&all)];
    for at in tuning::PRICE_RATIOS.into_iter().flat_map(|ratio| [ratio, 1.0 / ratio]).map(cheapest) {
        chosen.extend(Some(at).filter(|at| !chosen.contains(at)));
    }
    chosen.into_iter().map(|at| all[at]).collect()
}

/// A profile by columns, so that counting vectorises.
struct Costs {
    scale: f64,
    weight: f64,
    depths: Vec<i16>,
    bounds: Vec<i16>,
    radii: Vec<i16>,
}

impl Costs {
    fn of(profile: &Profile) -> Self {
        let points = profile
            .points
            .iter()
            .map(|&(depth, bound, radius)| (i16::from(depth), i16::from(bound), i16::from(radius)));
        // Points that no rule sends fill the last vector, which spares a loop over the rest.
        let padded = points.chain(std::iter::repeat((0, i16::MAX, 0)));
        let (depths, bounds, radii) = padded.take(profile.points.len().next_multiple_of(LANES)).collect();
        Self { scale: UNITS / profile.radius_max, weight: profile.weight.into(), depths, bounds, radii }
    }

    /// About how many points [`Rule::bound_max`] would send.
    #[inline(always)]
    fn sent(&self, rule: Rule) -> f64 {
        let [radius_max, own, other] =
            rule.lengths().map(|length| (length * self.scale).round().min(1000.0) as i16);
        let has_support = rule.has_support();
        let is_sent = |((&depth, &bound), &radius): ((&i16, &i16), &i16)| {
            let is_support = has_support & (depth <= own) & (bound <= radius_max);
            let is_query =
                (bound <= radius) & (radius > 0) & ((radius > radius_max) | (depth + other <= radius));
            u16::from(is_support | is_query)
        };
        let mut count = 0;
        for point in self.depths.iter().zip(&self.bounds).zip(&self.radii) {
            count += is_sent(point);
        }
        f64::from(count) * self.weight
    }
}
