//! How two regions choose their [`Rule`]: each sends the other a sample of its points near their border, and both
//! run the same search for the three numbers that send the fewest.
//!
//! Nothing here bears on exactness, except that both must arrive at the same numbers.

use std::collections::BTreeMap;

use kestrel_plan::{Plan, Visit};
use kestrel_search::Points;
use kestrel_task::Result;
use kestrel_task::messages::{OWN_PROFILES, PROFILES, Profile};
use rayon::prelude::*;

use super::rule::Rule;
use super::tuning;
use crate::Context;
use crate::radius::{FINAL, length};

/// A profile's lengths are in this many parts of its largest support radius.
const UNITS: f64 = 128.0;

/// The points of a region that stand for all in its profiles: one in every `stride` positions.
#[derive(Clone, Copy)]
pub struct ProfileSample {
    count: usize,
    stride: usize,
}

impl ProfileSample {
    /// The sample of a region of `count` points.
    pub fn of(count: usize) -> Self {
        let size =
            (count / tuning::PROFILE_STRIDE).clamp(tuning::PROFILE_SAMPLE_MIN, tuning::PROFILE_SAMPLE_MAX);
        Self { count, stride: count.div_ceil(size).max(1) }
    }

    /// Whether this position is sampled.
    pub fn holds(self, row: usize) -> bool {
        row.is_multiple_of(self.stride)
    }

    /// The sampled positions.
    pub fn rows(self) -> impl Iterator<Item = u32> {
        (0..self.count as u32).step_by(self.stride)
    }
}

/// Sends a profile to each region that a sampled point is near. Only the sampled positions' `radii` are read.
pub fn send_profiles(
    context: Context,
    plan: &Plan,
    points: &Points,
    sample: ProfileSample,
    radii: &[u32],
) -> Result<()> {
    let rows = Vec::from_iter(sample.rows());
    let (points, radii) = (points.select(&rows), Vec::from_iter(rows.iter().map(|&row| radii[row as usize])));
    let Some(widest) = high_radius(radii.iter().copied()) else { return Ok(()) };
    let squares = Vec::from_iter(radii.iter().map(|&radius| length(radius).max(widest)).map(|r| r * r));
    let mut by_region = BTreeMap::<u32, Vec<Visit>>::new();
    for visit in plan.visits(context.index, &points, &squares) {
        by_region.entry(visit.region).or_default().push(visit);
    }
    let crosses = |visit: &&Visit| f64::from(visit.bound) <= length(radii[visit.row as usize]);
    let load = ((1 + by_region.values().flatten().filter(crosses).count()) * sample.stride) as f32;
    let separators = plan.separators(context.index);
    let profile = |(region, mut visits): (u32, Vec<Visit>)| {
        let radius = |visit: &Visit| radii[visit.row as usize];
        let is_within = |visit: &Visit, radius: f64| f64::from(visit.bound) <= radius;
        // A border inside a dense cluster has a scale of its own, far below that of the whole region.
        let queries = visits.iter().filter(|visit| is_within(visit, length(radius(visit)))).map(radius);
        let radius_max = high_radius(queries).map_or(widest, |high| widest.min(high));
        visits.retain(|visit| is_within(visit, length(radius(visit)).max(radius_max)));
        let (separator, step, scale) =
            (separators(region), visits.len().div_ceil(tuning::PROFILE_POINTS_MAX), UNITS / radius_max);
        let point = |visit: &Visit| {
            let (depth, bound) = (separator.depth(points.vector(visit.row as usize)), f64::from(visit.bound));
            (
                (depth * scale).round() as i8,
                (bound * scale).round() as u8,
                (length(radius(visit)) * scale).round() as u8,
            )
        };
        let points = visits.iter().step_by(step.max(1)).map(point).collect();
        (region, Profile { radius_max, weight: (sample.stride * step) as f32, load, points })
    };
    let mut profiles: Vec<_> = by_region.into_par_iter().map(profile).collect();
    profiles.retain(|(_, profile)| profile.points.len() >= tuning::PROFILE_POINTS_MIN);
    PROFILES.write(context.files, profiles.iter().cloned())?;
    OWN_PROFILES.write(context.files, profiles)
}

/// A high quantile of the radii that are not final, if it is finite.
fn high_radius(radii: impl Iterator<Item = u32>) -> Option<f64> {
    let mut radii = Vec::from_iter(radii.filter(|&radius| radius != FINAL));
    let rank = (radii.len() as f64 * tuning::SUPPORT_RADIUS_QUANTILE) as usize;
    (rank < radii.len())
        .then(|| length(*radii.select_nth_unstable(rank).1))
        .filter(|radius| radius.is_finite())
}

/// This region's rule with each region, for the pairs that exchanged profiles both ways. The others have the default.
pub fn agree(context: Context) -> Result<Vec<(u32, Rule)>> {
    let mut pairs = Vec::new();
    for (region, other) in PROFILES.read(context.files, context.index)? {
        pairs.extend(OWN_PROFILES.read_one(context.files, region)?.map(|own| (region, own, other)));
    }
    // Both regions pass the profiles in one order. It alternates, so that ties do not always burden the same region.
    let rule = |(region, own, other): (u32, Profile, Profile)| match (context.index < region)
        == (context.index + region).is_multiple_of(2)
    {
        true => (region, cheapest_rule(&own, &other)),
        false => (region, cheapest_rule(&other, &own).reversed()),
    };
    Ok(pairs.into_par_iter().map(rule).collect())
}

/// The rule, as the region of `own` sees it, under which crossing costs least.
fn cheapest_rule(own: &Profile, other: &Profile) -> Rule {
    let (own_costs, other_costs) = (Costs::of(own), Costs::of(other));
    // A point costs its receiver a search, so one that is sent to the busier region counts for more.
    let price = f64::from(other.load / own.load).clamp(1.0 / tuning::PRICE_MAX, tuning::PRICE_MAX);
    let cost = |rule: &Rule| (price * own_costs.sent(*rule) + other_costs.sent(rule.reversed())).to_bits();
    let rules = tuning::SUPPORT_RADIUS_SHARES.into_iter().flat_map(|share| {
        let radius = share * own.radius_max.min(other.radius_max);
        let depth = move |tenths: u32| radius * f64::from(tenths) / 10.0;
        let depths = (0..=10).flat_map(move |own| (0..=10).map(move |other| [depth(own), depth(other)]));
        // Where no plane parts the two, one region can still send all, and the other nothing.
        let one_way = [[f64::MAX, 0.0], [0.0, f64::MAX]];
        depths.chain(one_way).map(move |[own, other]| Rule::from([radius, own, other]))
    });
    std::iter::once(Rule::default()).chain(rules).min_by_key(cost).expect("there are rules")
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
        let (depths, bounds, radii) = points.collect();
        Self { scale: UNITS / profile.radius_max, weight: profile.weight.into(), depths, bounds, radii }
    }

    /// About how many points [`Rule::bound_max`] would send.
    fn sent(&self, rule: Rule) -> f64 {
        let [radius_max, own, other] =
            <[f64; 3]>::from(rule).map(|length| (length * self.scale).round().min(1000.0) as i16);
        let has_support = rule.has_support();
        let is_sent = |((&depth, &bound), &radius): ((&i16, &i16), &i16)| {
            let is_support = has_support & (depth <= own) & (bound <= radius_max);
            let is_query =
                (bound <= radius) & (radius > 0) & ((radius > radius_max) | (depth + other <= radius));
            u16::from(is_support | is_query)
        };
        f64::from(self.depths.iter().zip(&self.bounds).zip(&self.radii).map(is_sent).sum::<u16>())
            * self.weight
    }
}
