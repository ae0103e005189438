//! Choosing every border's rule together, so that all hosts end together.
//!
//! A sketch costs its receiver a search, and any rule is safe. So a busy region can shed work before a byte is sent,
//! by taking the thin side of its borders, and by sending more across them and receiving less.
//! `price` lists what each border's rules would send, and
//! `balance` picks one from each list. Neither times anything, so that they write the same bytes everywhere: the
//! hosts' speeds come from the job's [`Pace`], which is recorded once, before any attempt reads it. So a retry chooses
//! the same rules, as it must: the two sides of a border could miss a pair if they had different ones.
//!
//! The nodes of a host lend each other their cores, so only a host's sum must be even. That takes fewer extra
//! sketches than evening out every region.

use std::ops::Range;

use kestrel_search::{Ball, Index, Points};
use kestrel_task::messages::{
    OWN_PROFILES, Offer, PRICES, PROFILES, Prices, REGION_SAMPLE, RULES, RegionSample, Rules,
};
use kestrel_task::{Pace, Result, Revision, TaskOutput};
use rayon::prelude::*;

use super::profile::{leads, offers, traffic, usual_rule};
use super::rule::Rule;
use super::support::read_support;
use super::tuning;
use crate::Context;
use crate::radius::{FINAL, length};

/// The `Price` stage.
pub fn price(context: Context) -> Result<TaskOutput> {
    let (files, spec, home) = (context.files, context.spec, context.index);
    let sample = REGION_SAMPLE.read_one(files, 0)?.ok_or_else(|| REGION_SAMPLE.malformed())?;
    let (model, profiles) = (SearchModel::of(context, &sample), PROFILES.read(files, home)?);

    let step = sample.radii.0.len().div_ceil(tuning::HOME_PROBES_MAX).max(1);
    let own = sample.vectors.0.chunks_exact(spec.dim).zip(&sample.radii.0).step_by(step);
    let searches = model.seconds(&Vec::from_iter(own.map(|(vector, &radius)| (vector, length(radius)))))?;
    let points = (sample.radii.0.len() * sample.stride) as f64;
    let mut prices = Prices {
        index_seconds: points * tuning::index_seconds(spec),
        search_seconds: points * searches.iter().sum::<f64>() / searches.len().max(1) as f64,
        later_seconds: points * tuning::closing_seconds(spec),
        ..Prices::default()
    };

    let decode = |probes| read_support(spec.dim, probes, Rule::default()).ok_or_else(|| PROFILES.malformed());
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
    Ok(TaskOutput::default())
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
        for balls in balls.chunks(tuning::PROBES_AT_ONCE) {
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
pub fn balance(context: Context) -> Result<TaskOutput> {
    let layout = kestrel_partition::read_layout(context.files)?;
    let regions = layout.regions as usize;
    let mut prices = Vec::from_iter((0..regions).map(|_| Prices::default()));
    PRICES.read(context.files, 0)?.into_iter().for_each(|(region, own)| prices[region as usize] = own);
    let pace = context.spec.pace.clone().unwrap_or_else(|| Pace::one_host(regions));
    let hosts = Hosts::new(&prices, &pace);
    let choices = choose(&prices, &hosts);

    let mut rules = vec![Rules { borders: Vec::new(), parts: vec![0..0; regions] }; regions];
    let mut inboxes = vec![Vec::new(); regions];
    for choice in &choices {
        let ([first, second], rule) = (choice.regions, Rule::new(choice.offer().rule, choice.is_thin));
        if rule.has_support() {
            rules[first].borders.push((second as u32, rule.lengths(), rule.is_thin));
            rules[second].borders.push((first as u32, rule.reversed().lengths(), rule.reversed().is_thin));
        }
        let seconds = choice.seconds();
        inboxes[first].push((second, seconds[0]));
        inboxes[second].push((first, seconds[1]));
    }
    rules.iter_mut().for_each(|rules| rules.borders.sort_unstable_by_key(|rule| rule.0));
    let mut revision = Revision {
        sketches: choices.iter().map(|choice| sketches(choice.offer())).sum(),
        region_seconds: Vec::new(),
        region_later_seconds: Vec::new(),
        early_senders: Vec::new(),
    };
    let home_end =
        |region: usize| hosts.home_ends[hosts.of(region)].max(hosts.home_seconds(region, &prices[region]));
    for (receiver, mut inbox) in inboxes.into_iter().enumerate() {
        inbox.sort_by(|a, b| home_end(a.0).total_cmp(&home_end(b.0)).then(a.0.cmp(&b.0)));
        let (own_parts, shared) = deal_parts(&inbox, kestrel_plan::receiving_parts(context.spec, layout));
        rules.iter_mut().for_each(|rules| rules.parts[receiver] = shared.clone());
        let mut early_senders = vec![Vec::new(); shared.start as usize];
        for (sender, parts) in own_parts {
            parts
                .clone()
                .filter(|part| *part < shared.start)
                .for_each(|part| early_senders[part as usize].push(sender as u32));
            rules[sender].parts[receiver] = parts;
        }
        let (own, received) = (&prices[receiver], inbox.iter().map(|sender| sender.1).sum::<f64>());
        revision.early_senders.push(early_senders);
        revision.region_seconds.push(hosts.home_seconds(receiver, own) as f32);
        revision.region_later_seconds.push((received + hosts.slowness[receiver] * own.later_seconds) as f32);
    }
    RULES.write(context.files, (0..).zip(rules))?;
    Ok(TaskOutput { revision: Some(revision), ..TaskOutput::default() })
}

/// Lays a region's senders, with the seconds that each brings, end to end across its parts, in the order in which they
/// are expected. Returns the parts of each, and those to which any other region writes: the last one, unless no sender
/// is known. So a part waits only for a few senders that end together, and only the last for the slowest of all.
fn deal_parts(inbox: &[(usize, f64)], parts: u32) -> (Vec<(usize, Range<u32>)>, Range<u32>) {
    let part_seconds = inbox.iter().map(|sender| sender.1).sum::<f64>() / f64::from(parts);
    let (mut own_parts, mut end) = (Vec::new(), 0.0);
    for &(sender, seconds) in inbox.iter().filter(|_| part_seconds > 0.0) {
        let start = end;
        end += seconds / part_seconds;
        let whole = (start + 0.5) as u32..((end + 0.5) as u32).min(parts);
        let middle = (((start + end) / 2.0) as u32).min(parts - 1);
        own_parts.push((sender, if whole.is_empty() { middle..middle + 1 } else { whole }));
    }
    (own_parts, ((end + 0.5) as u32).min(parts - 1)..parts)
}

/// The hosts that regions are on, and their measured speeds.
struct Hosts<'a> {
    pace: &'a Pace,
    /// How many times longer than usual each region has taken over the work that the model gives it. That is
    /// partly its host's speed, and partly the model's error, which recurs in `match`.
    slowness: Vec<f64>,
    /// When each host ends its home searches.
    home_ends: Vec<f64>,
}

impl<'a> Hosts<'a> {
    fn new(prices: &[Prices], pace: &'a Pace) -> Self {
        let timed = |(own, &[share, seconds]): (&Prices, &[f32; 2])| {
            [f64::from(seconds), f64::from(share) * own.search_seconds]
        };
        let of_regions = Vec::from_iter(prices.iter().zip(&pace.searches).map(timed));
        let (mut of_hosts, mut all) = (vec![[0.0; 2]; pace.host_nodes.len()], [0.0; 2]);
        for (timed, &host) in of_regions.iter().zip(&pace.region_hosts) {
            for sums in [&mut of_hosts[host as usize], &mut all] {
                *sums = [sums[0] + timed[0], sums[1] + timed[1]];
            }
        }
        let prior = tuning::PRIOR_SEARCHES * prices.iter().map(|own| own.search_seconds).sum::<f64>()
            / prices.len() as f64;
        let pooled = |[seconds, modelled]: [f64; 2], expected: f64| match all[0] > 0.0 && all[1] > 0.0 {
            true => (seconds * all[1] / all[0] + expected * prior) / (modelled + prior),
            false => 1.0,
        };
        let slowness =
            |(timed, &host): (&[f64; 2], &u32)| pooled(*timed, pooled(of_hosts[host as usize], 1.0));
        let slowness = of_regions.iter().zip(&pace.region_hosts).map(slowness).collect();
        let mut hosts = Self { pace, slowness, home_ends: vec![0.0; of_hosts.len()] };
        for (region, own) in prices.iter().enumerate() {
            hosts.home_ends[pace.region_hosts[region] as usize] +=
                hosts.home_seconds(region, own) / hosts.nodes_of(region);
        }
        hosts
    }

    fn of(&self, region: usize) -> usize {
        self.pace.region_hosts[region] as usize
    }

    /// How many nodes share the work of the region's host.
    fn nodes_of(&self, region: usize) -> f64 {
        f64::from(self.pace.host_nodes[self.of(region)].max(1))
    }

    fn home_seconds(&self, region: usize, own: &Prices) -> f64 {
        self.slowness[region] * (own.index_seconds + own.search_seconds)
    }

    /// When the hosts get their first sketches.
    fn first_sketches(&self) -> f64 {
        let mut ends =
            Vec::from_iter(self.pace.region_hosts.iter().map(|host| self.home_ends[*host as usize]));
        let rank = (tuning::FIRST_SKETCHES_QUANTILE * ends.len() as f64) as usize;
        *ends.select_nth_unstable_by(rank, f64::total_cmp).1
    }
}

/// One border, and the rule that it has for now.
#[derive(Clone, Copy)]
struct Choice<'a> {
    /// The region that listed the offers, and the other.
    regions: [usize; 2],
    /// What a sketch costs each of them.
    sketch_seconds: [f64; 2],
    /// The cheapest in bytes comes first.
    offers: &'a [Offer],
    chosen: usize,
    /// Whether the first region is the thin side.
    is_thin: bool,
}

impl Choice<'_> {
    fn offer(&self) -> &Offer {
        &self.offers[self.chosen]
    }

    /// The work that the rule gives each of the two regions.
    fn seconds(&self) -> [f64; 2] {
        [0, 1].map(|side| {
            // The sketches that a rule adds or removes lie farther off than the rest, and are searched faster.
            let [usual, received] =
                [&self.offers[0], self.offer()].map(|offer| f64::from(offer.sketches[1 - side]));
            // The thin side omits what it sent, so it saves about its own share of the border's sketches.
            let share =
                if self.is_thin == (side == 0) { received / sketches(self.offer()).max(1.0) } else { 1.0 };
            share * self.sketch_seconds[side] * (usual + tuning::MARGINAL_SKETCH_SHARE * (received - usual))
        })
    }
}

fn sketches(offer: &Offer) -> f64 {
    f64::from(offer.sketches[0] + offer.sketches[1])
}

/// Each region's seconds of work, and the second at which each host would end.
struct Loads<'a> {
    hosts: &'a Hosts<'a>,
    of_regions: Vec<f64>,
    of_hosts: Vec<f64>,
}

impl<'a> Loads<'a> {
    fn new(prices: &[Prices], hosts: &'a Hosts, choices: &[Choice]) -> Self {
        // A host that is done early must wait for its senders, so it has no time to spare for more of them.
        let first_sketches = hosts.first_sketches();
        let mut loads = Loads {
            hosts,
            of_regions: prices
                .iter()
                .enumerate()
                .map(|(region, own)| hosts.home_seconds(region, own))
                .collect(),
            of_hosts: hosts.home_ends.iter().map(|end| end.max(first_sketches)).collect(),
        };
        choices.iter().for_each(|choice| loads.add(choice.regions, choice.seconds()));
        loads
    }

    fn add(&mut self, regions: [usize; 2], seconds: [f64; 2]) {
        for (region, seconds) in regions.into_iter().zip(seconds) {
            self.of_regions[region] += seconds;
            self.of_hosts[self.hosts.of(region)] += seconds / self.hosts.nodes_of(region);
        }
    }

    /// When the hosts would all end, if their work were even.
    fn usual_end(&self) -> f64 {
        let ends = (0..self.of_regions.len()).map(|region| self.of_hosts[self.hosts.of(region)]);
        ends.sum::<f64>() / self.of_regions.len() as f64
    }

    /// With `more` seconds for two regions: the squared shares by which they, and each node of their hosts, would
    /// pass their targets.
    fn overload(&self, regions: [usize; 2], more: [f64; 2], [host_target, region_target]: [f64; 2]) -> f64 {
        let squared = |load: f64, target: f64| (load / target - 1.0).max(0.0) * (load / target - 1.0);
        let of_region = |side: usize| squared(self.of_regions[regions[side]] + more[side], region_target);
        let of_host = |region: usize, more: f64| {
            let nodes = self.hosts.nodes_of(region);
            nodes * squared(self.of_hosts[self.hosts.of(region)] + more / nodes, host_target)
        };
        let of_hosts = match self.hosts.of(regions[0]) == self.hosts.of(regions[1]) {
            true => of_host(regions[0], more[0] + more[1]),
            false => of_host(regions[0], more[0]) + of_host(regions[1], more[1]),
        };
        of_hosts + of_region(0) + of_region(1)
    }
}

/// Each border's choice.
///
/// This is coordinate descent on the count of sketches plus a quadratic penalty on each host's work beyond a
/// target. Each border in turn takes the offer that makes the sum least, so a large border whose rule would overshoot
/// stays as it is, and smaller ones make up the rest. The penalty grows from sweep to sweep, so that the order of the
/// borders hardly matters.
fn choose<'a>(prices: &'a [Prices], hosts: &Hosts) -> Vec<Choice<'a>> {
    let cost = |receiver: usize, sender: usize| {
        let known = &prices[receiver].sketch_seconds;
        let at = known.binary_search_by_key(&(sender as u32), |cost| cost.0);
        at.map_or(0.0, |at| tuning::later_slowness(hosts.slowness[receiver]) * f64::from(known[at].1))
    };
    let mut choices = Vec::new();
    for (first, own) in prices.iter().enumerate() {
        for (second, offers) in own.offers.iter().map(|(region, offers)| (*region as usize, offers)) {
            let (sketch_seconds, is_thin) =
                ([cost(first, second), cost(second, first)], usual_rule(&offers[0]).is_thin);
            choices.push(Choice { regions: [first, second], sketch_seconds, offers, chosen: 0, is_thin });
        }
    }
    let mut loads = Loads::new(prices, hosts, &choices);
    let nodes = f64::from(hosts.pace.host_nodes.iter().sum::<u32>().max(1));
    let sketches_each = choices.iter().map(|choice| sketches(choice.offer())).sum::<f64>() / nodes;
    // Where there are fewer regions than nodes, each has the cores of several.
    let nodes_each = (nodes / prices.len() as f64).max(1.0);

    for sweep in 1..=tuning::BALANCE_SWEEPS {
        let targets = [tuning::BALANCE_TARGET, tuning::REGION_WORK_MAX * nodes_each]
            .map(|share| share * loads.usual_end());
        let ramp = (f64::from(2 * sweep) / f64::from(tuning::BALANCE_SWEEPS)).min(1.0);
        let weight = tuning::OVERLOAD_PENALTY * ramp * ramp * sketches_each;
        for choice in &mut choices {
            loads.add(choice.regions, choice.seconds().map(|seconds| -seconds));
            let total = |option: Choice| {
                f64::from(traffic(option.offer(), option.is_thin))
                    + weight * loads.overload(option.regions, option.seconds(), targets)
            };
            let both_sides = |chosen| [false, true].map(|is_thin| Choice { chosen, is_thin, ..*choice });
            let totals = (0..choice.offers.len()).flat_map(both_sides).map(|option| (option, total(option)));
            *choice = totals.min_by(|a, b| a.1.total_cmp(&b.1)).expect("there are offers").0;
            loads.add(choice.regions, choice.seconds());
        }
    }
    choices
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A ring of eight regions with these home searches. Each border can move sketches to either side, at a rising price.
    fn ring(searches: [f64; 8]) -> Vec<Prices> {
        let offer =
            |shift: f32| Offer { rule: [1.0; 3], sketches: [100.0 * shift.exp(), 100.0 * (-shift).exp()] };
        let shifts = (0..=20).map(|step: i32| 0.1 * ((step + 1) / 2 * (1 - step % 2 * 2)) as f32);
        let region = |(at, search_seconds): (u32, f64)| {
            let mut sketch_seconds = vec![((at + 1) % 8, 1.0), ((at + 7) % 8, 1.0)];
            sketch_seconds.sort_by_key(|cost| cost.0);
            let offers = vec![((at + 1) % 8, shifts.clone().map(offer).collect())];
            Prices { search_seconds, sketch_seconds, offers, ..Prices::default() }
        };
        (0..).zip(searches).map(region).collect()
    }

    /// How many borders leave their cheapest rules, and the last host's end over the mean.
    fn outcome(searches: [f64; 8], pace: &Pace) -> (usize, f64) {
        let prices = ring(searches);
        let hosts = Hosts::new(&prices, pace);
        let choices = choose(&prices, &hosts);
        let ends = Loads::new(&prices, &hosts, &choices).of_hosts;
        let mean = ends.iter().sum::<f64>() / ends.len() as f64;
        (
            choices.iter().filter(|choice| choice.chosen != 0).count(),
            ends.into_iter().fold(0.0, f64::max) / mean,
        )
    }

    #[test]
    fn equal_hosts_keep_their_cheapest_rules_though_their_regions_differ() {
        let searches = [160.0, 40.0, 160.0, 40.0, 160.0, 40.0, 160.0, 40.0];
        let pairs =
            Pace { host_nodes: vec![2; 4], region_hosts: vec![0, 0, 1, 1, 2, 2, 3, 3], ..Pace::one_host(8) };
        assert_eq!(outcome(searches, &pairs).0, 0);
    }

    #[test]
    fn a_busy_or_slow_host_sheds_work_beyond_its_neighbours() {
        let even =
            Pace { host_nodes: vec![1; 8], region_hosts: (0..8).collect(), searches: vec![[0.5, 7.0]; 8] };
        let (mut searches, mut slow) = ([100.0; 8], even.clone());
        slow.searches[0][1] = 10.0;
        let of_slow = outcome(searches, &slow);
        searches[0] = 170.0;
        for (changed, ratio) in [of_slow, outcome(searches, &Pace { searches: vec![[0.0; 2]; 8], ..even })] {
            assert!(changed > 2 && ratio < 1.1, "{changed} and {ratio}");
        }
    }

    #[test]
    fn a_busier_host_takes_the_thin_sides_and_sends_no_more() {
        let prices = ring([150.0, 50.0, 150.0, 50.0, 150.0, 50.0, 50.0, 50.0]);
        let pace = Pace { host_nodes: vec![1; 8], region_hosts: (0..8).collect(), ..Pace::one_host(8) };
        for choice in &choose(&prices, &Hosts::new(&prices, &pace))[1..3] {
            assert_eq!((choice.chosen, choice.is_thin), (0, choice.regions[0] == 2));
        }
    }

    #[test]
    fn senders_get_parts_in_order_and_unknown_ones_the_last() {
        let inbox =
            [(7, 1.0), (3, 30.0), (5, 4.0), (2, 6.0), (9, 20.0), (4, 9.0), (6, 0.0), (1, 10.0), (8, 0.0)];
        let (dealt, others) = deal_parts(&inbox, 8);
        let parts = Vec::from_iter(dealt.into_iter().map(|(_, parts)| parts));
        assert_eq!((parts, others), (vec![0..1, 0..3, 3..4, 3..4, 4..6, 6..7, 7..8, 7..8, 7..8], 7..8));
        assert_eq!(deal_parts(&[(1, 5.0)], 1), (vec![(1, 0..1)], 0..1));
        assert_eq!(deal_parts(&[(1, 0.0)], 4), (vec![], 0..4));
    }
}
