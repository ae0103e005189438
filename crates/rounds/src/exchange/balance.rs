//! Choosing every border's rule together, so that the regions have equal work.
//!
//! A sketch costs its receiver a search, and any rule is safe. So a busy region can shed work before a byte is sent,
//! by sending more across its borders and receiving less. `price` lists what each border's rules would send, and
//! `balance` picks one from each list. Both count and never time, so that they write the same bytes everywhere.

use kestrel_search::{Ball, Index, Points};
use kestrel_task::messages::{
    OWN_PROFILES, Offer, PRICES, PROFILES, Prices, REGION_SAMPLE, RULES, RegionSample, Rules,
};
use kestrel_task::{Facts, Result, Revision};
use rayon::prelude::*;

use super::profile::{leads, offers};
use super::rule::{Border, Rule};
use super::support::read_support;
use super::tuning;
use crate::Context;
use crate::radius::{FINAL, length};

/// The `Price` stage.
pub fn price(context: Context) -> Result<Facts> {
    let (files, spec, home) = (context.files, context.spec, context.index);
    let sample = REGION_SAMPLE.read_one(files, 0)?.ok_or_else(|| REGION_SAMPLE.malformed())?;
    let (model, profiles) = (SearchModel::of(context, &sample), PROFILES.read(files, home)?);

    let step = sample.radii.0.len().div_ceil(tuning::HOME_PROBES_MAX).max(1);
    let own = sample.vectors.0.chunks_exact(spec.dim).zip(&sample.radii.0).step_by(step);
    let searches = model.seconds(&Vec::from_iter(own.map(|(vector, &radius)| (vector, length(radius)))))?;
    let points = (sample.radii.0.len() * sample.stride) as f64;
    let mut prices = Prices {
        home_seconds: points
            * (tuning::index_seconds(spec) + searches.iter().sum::<f64>() / searches.len().max(1) as f64),
        later_seconds: points * tuning::closing_seconds(spec),
        ..Prices::default()
    };

    let border = Border { rule: Rule::default(), separator: Default::default(), is_first: false };
    let decode = |probes| read_support(spec.dim, probes, &border).ok_or_else(|| PROFILES.malformed());
    let probes: Vec<_> =
        profiles.iter().map(|(_, profile)| decode(&profile.probes)).collect::<Result<_>>()?;
    let balls = probes.iter().flat_map(|probes| probes.coords.chunks_exact(spec.dim).zip(&probes.points));
    let costs =
        model.seconds(&Vec::from_iter(balls.map(|(vector, point)| (vector, length(point.radius)))))?;
    let (mean, mut costs) = (costs.iter().sum::<f64>() / costs.len().max(1) as f64, costs.into_iter());
    for ((region, _), probes) in profiles.iter().zip(&probes) {
        let (count, prior) = (probes.points.len(), tuning::PRIOR_PROBES);
        let search = (costs.by_ref().take(count).sum::<f64>() + prior * mean) / (count as f64 + prior);
        prices.sketch_seconds.push((*region, tuning::sketch_seconds(spec, search) as f32));
    }

    let list = |(region, other): &(u32, _)| {
        Ok(OWN_PROFILES.read_one(files, *region)?.map(|own| (*region, offers(&own, other))))
    };
    let led = profiles.par_iter().filter(|(region, _)| leads(home, *region));
    prices.offers = led.map(list).collect::<Result<Vec<_>>>()?.into_iter().flatten().collect();
    PRICES.write(files, [(0, prices)])?;
    Ok(Facts::default())
}

/// A model of the search in one region: its cost follows the points that are too near to be ruled out.
struct SearchModel<'a> {
    context: Context<'a>,
    sample: Index,
    /// How many of the region's points each sampled one stands for.
    stride: f64,
}

impl<'a> SearchModel<'a> {
    fn of(context: Context<'a>, sample: &RegionSample) -> Self {
        let ids = Vec::from_iter(0..sample.radii.0.len() as u64);
        let points = Points { dim: context.spec.dim, ids, coords: sample.vectors.0.clone() };
        Self { context, sample: Index::build(points), stride: sample.stride as f64 }
    }

    /// The seconds of a search for each vector, out to its radius.
    fn seconds(&self, balls: &[(&[f32], f64)]) -> Result<Vec<f64>> {
        let (spec, radii) = (self.context.spec, vec![length(FINAL) as f32; self.sample.points().len()]);
        let mut seconds = Vec::with_capacity(balls.len());
        // Each may match the whole sample.
        for balls in balls.chunks(256) {
            let queries = Vec::from_iter(balls.iter().flat_map(|ball| ball.0).copied());
            let wide = |&(_, radius): &(_, f64)| Ball {
                radius: tuning::SEARCHED_RADII * radius,
                error: 0.0,
                reverse_radius_max: 0.0,
            };
            let balls = Vec::from_iter(balls.iter().map(wide));
            let near =
                self.context.search(|stop| self.sample.join(&queries, &balls, &radii, usize::MAX, stop))?;
            let count = |at| near.row(at).expect("there is no limit").0.len() as f64 * self.stride;
            seconds.extend((0..balls.len()).map(|at| tuning::search_seconds(spec, count(at))));
        }
        Ok(seconds)
    }
}

/// The `Balance` stage.
pub fn balance(context: Context) -> Result<Facts> {
    let regions = kestrel_plan::read_layout(context.files)?.regions as usize;
    let mut prices = Vec::from_iter((0..regions).map(|_| Prices::default()));
    PRICES.read(context.files, 0)?.into_iter().for_each(|(region, own)| prices[region as usize] = own);
    let (choices, loads) = choose(&prices);

    let mut rules = vec![Rules::default(); regions];
    for choice in &choices {
        let ([first, second], rule) = (choice.regions, Rule::from(choice.offer().rule));
        if rule.has_support() {
            rules[first].borders.push((second as u32, rule.into()));
            rules[second].borders.push((first as u32, rule.reversed().into()));
        }
    }
    rules.iter_mut().for_each(|rules| rules.borders.sort_unstable_by_key(|rule| rule.0));
    let mut by_home_work = Vec::from_iter(0..regions);
    by_home_work.sort_by(|&a, &b| prices[a].home_seconds.total_cmp(&prices[b].home_seconds));
    by_home_work[regions / 2..].iter().for_each(|&region| rules[region].is_late = true);
    let is_late = rules.iter().map(|rules| rules.is_late).collect();
    RULES.write(context.files, (0..).zip(rules))?;
    let revision = Revision {
        is_late,
        sketches: choices.iter().map(|choice| sketches(choice.offer())).sum(),
        region_seconds: prices.iter().map(|own| own.home_seconds as f32).collect(),
        region_later_seconds: loads
            .iter()
            .zip(starts(&prices))
            .map(|(load, start)| (load - start) as f32)
            .collect(),
    };
    Ok(Facts { revision: Some(revision), ..Facts::default() })
}

/// One border, and the rule that it has for now.
struct Choice<'a> {
    /// The region that listed the offers, and the other.
    regions: [usize; 2],
    /// What a sketch costs each of them.
    sketch_seconds: [f64; 2],
    /// The cheapest in bytes comes first.
    offers: &'a [Offer],
    chosen: usize,
}

impl Choice<'_> {
    fn offer(&self) -> &Offer {
        &self.offers[self.chosen]
    }

    /// The work that an offer gives each of the two regions.
    fn seconds(&self, offer: &Offer) -> [f64; 2] {
        [0, 1].map(|side| {
            // The sketches that a rule adds or removes lie farther off than the rest, and are searched faster.
            let [usual, received] = [&self.offers[0], offer].map(|offer| f64::from(offer.sketches[1 - side]));
            self.sketch_seconds[side] * (usual + tuning::MARGINAL_SKETCH_SHARE * (received - usual))
        })
    }
}

fn sketches(offer: &Offer) -> f64 {
    f64::from(offer.sketches[0] + offer.sketches[1])
}

/// When each region can begin on the sketches that it receives. One that is done early must wait for its senders,
/// so it has no time to spare for more of them.
fn starts(prices: &[Prices]) -> impl Iterator<Item = f64> {
    let mut homes = Vec::from_iter(prices.iter().map(|own| own.home_seconds));
    let rank = (tuning::FIRST_SKETCHES_QUANTILE * prices.len() as f64) as usize;
    let first = *homes.select_nth_unstable_by(rank, f64::total_cmp).1;
    prices.iter().map(move |own| own.home_seconds.max(first))
}

/// Each border's choice, and the second at which each region would end with them.
///
/// This is coordinate descent on the count of sketches plus a quadratic penalty on each region's work beyond a
/// target. Each border in turn takes the offer that makes the sum least, so a large border whose rule would overshoot
/// stays as it is, and smaller ones make up the rest. The penalty grows from sweep to sweep, so that the order of the
/// borders hardly matters.
fn choose(prices: &[Prices]) -> (Vec<Choice<'_>>, Vec<f64>) {
    let cost = |receiver: usize, sender: usize| {
        let known = &prices[receiver].sketch_seconds;
        known.binary_search_by_key(&(sender as u32), |cost| cost.0).map_or(0.0, |at| f64::from(known[at].1))
    };
    let mut choices = Vec::new();
    for (first, own) in prices.iter().enumerate() {
        for (second, offers) in own.offers.iter().map(|(region, offers)| (*region as usize, offers)) {
            let sketch_seconds = [cost(first, second), cost(second, first)];
            choices.push(Choice { regions: [first, second], sketch_seconds, offers, chosen: 0 });
        }
    }
    let mut loads = Vec::from_iter(starts(prices).zip(prices).map(|(start, own)| start + own.later_seconds));
    for choice in &choices {
        choice
            .regions
            .iter()
            .zip(choice.seconds(choice.offer()))
            .for_each(|(&region, add)| loads[region] += add);
    }
    let sketches_each =
        choices.iter().map(|choice| sketches(choice.offer())).sum::<f64>() / prices.len() as f64;

    for sweep in 1..=tuning::BALANCE_SWEEPS {
        // Regions that have no work to trade, such as a bot's, do not lower the aim of the others.
        let mut sorted = loads.clone();
        let median = *sorted.select_nth_unstable_by(loads.len() / 2, f64::total_cmp).1;
        let target = tuning::BALANCE_TARGET * median.max(loads.iter().sum::<f64>() / loads.len() as f64);
        let ramp = (f64::from(2 * sweep) / f64::from(tuning::BALANCE_SWEEPS)).min(1.0);
        let weight = tuning::OVERLOAD_PENALTY * ramp * ramp * sketches_each;
        let penalty = |load: f64| weight * (load / target - 1.0).max(0.0) * (load / target - 1.0);
        for choice in &mut choices {
            let now = choice.seconds(choice.offer());
            let others = [0, 1].map(|side| loads[choice.regions[side]] - now[side]);
            let total = |offer: &Offer| {
                let seconds = choice.seconds(offer);
                sketches(offer) + penalty(others[0] + seconds[0]) + penalty(others[1] + seconds[1])
            };
            let totals = choice.offers.iter().map(total).enumerate();
            choice.chosen = totals.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there are offers").0;
            let seconds = choice.seconds(choice.offer());
            (0..2).for_each(|side| loads[choice.regions[side]] = others[side] + seconds[side]);
        }
    }
    (choices, loads)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A ring of eight regions, of which the first has `busy` times the home work of the others. Each border can
    /// move sketches to either side, at a rising price.
    fn ring(busy: f64) -> Vec<Prices> {
        let offer =
            |shift: f32| Offer { rule: [1.0; 3], sketches: [100.0 * shift.exp(), 100.0 * (-shift).exp()] };
        let shifts = (0..=20).map(|step: i32| 0.1 * ((step + 1) / 2 * (1 - step % 2 * 2)) as f32);
        let region = |at: u32| {
            let mut sketch_seconds = vec![((at + 1) % 8, 1.0), ((at + 7) % 8, 1.0)];
            sketch_seconds.sort_by_key(|cost| cost.0);
            let offers = vec![((at + 1) % 8, shifts.clone().map(offer).collect())];
            Prices {
                home_seconds: if at == 0 { 100.0 * busy } else { 100.0 },
                later_seconds: 0.0,
                sketch_seconds,
                offers,
            }
        };
        (0..8).map(region).collect()
    }

    #[test]
    fn equal_regions_keep_their_cheapest_rules() {
        assert!(choose(&ring(1.0)).0.iter().all(|choice| choice.chosen == 0));
    }

    #[test]
    fn a_busy_region_sheds_work_beyond_its_neighbours() {
        let prices = ring(2.2);
        let (choices, loads) = choose(&prices);
        let mean = loads.iter().sum::<f64>() / 8.0;
        assert!(loads.iter().all(|&load| load < 1.1 * mean), "{loads:?}");
        assert!(choices.iter().filter(|choice| choice.chosen != 0).count() > 2);
    }
}
