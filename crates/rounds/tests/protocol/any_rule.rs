//! Any plan and any rules must give the lists of one region. A planner keeps its borders away from dense groups, and
//! `balance` chooses among few rules. So here the points are laid on the borders of a finished plan, and the rules are random.

use kestrel_partition::Plan;
use kestrel_search::Points;
use kestrel_task::messages::{RULES, Rules};
use kestrel_task::{Exchange, FileId, JobSpec, Kind, Stage};
use rayon::prelude::*;

use crate::SHARDS;
use crate::job::{Job, deal, spec};
use crate::scouts::assert_leads_change_nothing;
use crate::shapes::{Random, Shape};

/// The radius of a scene, in a cloud whose width is about 2.
const SCALE: f32 = 0.01;
const PARTS: u32 = 2;

/// Lays small *scenes* of points on the borders of a plan.
struct Scenes<'a> {
    plan: Plan,
    /// The points that the plan was made for.
    cloud: &'a Points,
    k: usize,
    /// The radius of a dense group, as a share of [`SCALE`].
    spread: f32,
    /// Coordinates are whole multiples of this. A coarse one makes distances tie.
    grain: f32,
    random: &'a mut Random,
    points: Points,
}

impl Scenes<'_> {
    fn region_of(&self, vector: &[f32]) -> u32 {
        let point = Points { dim: vector.len(), ids: vec![0], coords: vector.to_vec() };
        self.plan.region_of(self.plan.assign(&point)[0])
    }

    /// A place on a border, found by halving the way between two of the cloud's points.
    fn on_border(&mut self) -> Vec<f32> {
        let mut ends = [0, 1].map(|_| self.cloud.vector(self.random.below(self.cloud.len())).to_vec());
        let first = self.region_of(&ends[0]);
        if first == self.region_of(&ends[1]) {
            return self.on_border();
        }
        for _ in 0..14 {
            let middle = Vec::from_iter(ends[0].iter().zip(&ends[1]).map(|(a, b)| (a + b) / 2.0));
            let side = usize::from(self.region_of(&middle) != first);
            ends[side] = middle;
        }
        ends[0].clone()
    }

    /// A place so many times [`SCALE`] from another, in any direction.
    fn step(&mut self, from: &[f32], length: f32) -> Vec<f32> {
        let way = Vec::from_iter(from.iter().map(|_| between(self.random, -1.0, 1.0)));
        let scale = SCALE * length / way.iter().map(|along| along * along).sum::<f32>().sqrt();
        from.iter().zip(way).map(|(value, along)| value + scale * along).collect()
    }

    /// The same, but the first of a few tries that `suits`.
    fn step_to(&mut self, from: &[f32], length: f32, suits: impl Fn(&Self, &[f32]) -> bool) -> Vec<f32> {
        let mut tries = 0..30;
        loop {
            let place = self.step(from, length);
            if tries.next().is_none() || suits(self, &place) {
                return place;
            }
        }
    }

    /// Adds near-duplicates, each with so many exact copies.
    fn add(&mut self, place: &[f32], count: usize, copies: usize) {
        for _ in 0..count {
            let mut vector = self.step(place, self.spread);
            vector.iter_mut().for_each(|value| *value = (*value / self.grain).round() * self.grain);
            for _ in 0..copies {
                self.points.push(xxhash_rust::xxh3::xxh3_64(&self.points.len().to_le_bytes()), &vector);
            }
        }
    }

    /// Adds one point, or enough to fill a list, or too many to be kept as a sketch's candidates; at times as exact copies.
    fn add_any(&mut self, place: &[f32]) {
        let (k, few) = (self.k, 1 + self.random.below(self.k + 2));
        let choices = [(1, 1), (1, 1), (1, 1), (1, 1), (few, 1), (1, few), (k, 2), (8 * k + 17, 1)];
        let (count, copies) = choices[self.random.below(choices.len())];
        self.add(place, count, copies);
    }

    /// A centre with dense groups across the border, so nearly equally far off that its sketch ranks them wrongly.
    /// Behind them lie points that would list the centre, until they hear of nearer ones on its side.
    fn add_scene(&mut self) {
        let (border, depth) = (self.on_border(), between(self.random, 0.0, 1.0));
        let centre = self.step(&border, depth);
        let home = self.region_of(&centre);
        let is_abroad = |scenes: &Self, place: &[f32]| scenes.region_of(place) != home;
        self.add_any(&centre);
        let count = [0, 1, 2, 2, 2, 3, 3, 4][self.random.below(8)];
        let groups = Vec::from_iter((0..count).map(|_| self.step_to(&centre, 1.0, is_abroad)));
        for group in &groups {
            let copies = 1 + self.random.below(8) / 7;
            self.add(group, 4 * self.k + 9, copies);
        }
        for _ in 0..[0, 1, 1, 1, 2][self.random.below(5)] {
            let far = between(self.random, 1.0, 1.15);
            let lists_centre = |scenes: &Self, place: &[f32]| {
                is_abroad(scenes, place) && groups.iter().all(|group| apart(group, place) > far)
            };
            let place = self.step_to(&centre, far, lists_centre);
            self.add(&place, 1, 1);
            let is_rival =
                |scenes: &Self, other: &[f32]| apart(other, &centre) > far && !is_abroad(scenes, other);
            let near = between(self.random, 0.8, 1.0);
            let rival = self.step_to(&place, near, is_rival);
            self.add_any(&rival);
        }
        // In many dimensions all of a large shell list its centre, which makes that a hub.
        for _ in 0..(24 * self.k + 48) * (self.random.below(16) / 15) {
            let far = between(self.random, 1.0, 1.1);
            let place = self.step(&centre, far);
            self.add(&place, 1, 1);
        }
    }
}

/// The distance between two places, in units of [`SCALE`].
fn apart(a: &[f32], b: &[f32]) -> f32 {
    kestrel_search::squared_distance(a, b).sqrt() as f32 / SCALE
}

fn between(random: &mut Random, low: f32, high: f32) -> f32 {
    low + (high - low) * random.below(1 << 20) as f32 / (1 << 20) as f32
}

/// For each border a rule on the scale of the scenes, at times with no support, or with a depth that sends all or none.
/// Either region may be its thin side.
fn any_rules(random: &mut Random, regions: u32) -> Vec<Rules> {
    let all_parts = Rules { borders: Vec::new(), parts: vec![0..PARTS; regions as usize] };
    let mut rules = vec![all_parts; regions as usize];
    for (first, second) in (0..regions).flat_map(|second| (0..second).map(move |first| (first, second))) {
        let radius = f64::from(SCALE * between(random, 0.9, 4.0));
        let [own, other] = [0, 1].map(|_| match random.below(12) {
            0 => 0.0,
            1 => f64::MAX,
            2 => f64::from(SCALE * between(random, -1.0, 0.0)),
            _ => f64::from(SCALE * between(random, 0.0, 1.5)),
        });
        if random.below(12) > 0 {
            let is_thin = random.below(2) == 0;
            rules[first as usize].borders.push((second, [radius, own, other], is_thin));
            rules[second as usize].borders.push((first, [radius, other, own], !is_thin));
        }
    }
    rules
}

fn has_the_lists_of_one_region(seed: u64) -> bool {
    let random = &mut Random(seed);
    let (dim, k) = ([2, 3, 4, 4, 6, 6, 12, 32][random.below(8)], [1, 1, 1, 2, 3, 10][random.below(6)]);
    let (regions, segments) = (2 + random.below(4) as u32, [1, 1, 3][random.below(3)]);
    let exchange = if seed.is_multiple_of(8) { Exchange::Direct } else { Exchange::Sketch };
    let max_replication = (exchange == Exchange::Sketch).then_some(2.0);
    let divided =
        JobSpec { max_replication, segments: Some(segments), parts: Some(PARTS), ..spec(k, Some(regions)) };
    let cloud = Shape::Noise.points(random, 400, dim);
    let mut job = Job::run_through(Stage::Plan, deal(&cloud, SHARDS), divided);
    assert_eq!(job.forecast().layout.exchange, exchange);

    let (plan, points) = (job.act_as(Stage::Route, Plan::read), Points::with_capacity(dim, 0));
    // A refined sketch's error is about a hundredth of its radius, and a coarse one's a tenth.
    let [spread, grain] =
        [[1e-4, 1e-7], [1e-4, 1e-7], [1e-2, 1e-7], [0.1, 1e-7], [0.3, 3.0 / 2048.0]][random.below(5)];
    let mut scenes = Scenes { plan, cloud: &cloud, k, spread, grain, random, points };
    // A border in few dimensions has room for few.
    (0..(5usize << dim.min(6)).div_ceil(k)).for_each(|_| scenes.add_scene());
    let shards = deal(&scenes.points, SHARDS);
    job.set_shards(shards.clone());
    job.go_on_through(Stage::Balance);
    job.act_as(Stage::Balance, |files| RULES.write(files, (0..).zip(any_rules(random, regions))));
    job.go_on_through(Stage::Scores);
    // A redo that is told which sketches survived searches only those, and must keep the same.
    for &task in job.outcomes.keys().filter(|task| task.stage == Stage::Match) {
        let file = FileId { kind: Kind::Matched, index: task.index };
        assert!(job.attempt(task, &[Kind::Survivors]).1.get(&file) == job.disk.get(&file), "seed {seed}");
    }
    assert_leads_change_nothing(&mut job, &format!("seed {seed}"));
    job.digest() == Job::run(shards, spec(k, Some(1))).digest()
}

#[test]
fn any_rules_give_the_lists_of_one_region_beside_dense_groups() {
    let wrong: Vec<u64> =
        (0..600).into_par_iter().filter(|&seed| !has_the_lists_of_one_region(seed)).collect();
    assert!(wrong.is_empty(), "wrong lists for the seeds {wrong:?}");
}
