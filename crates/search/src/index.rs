//! A plain k-d tree over the distinct vectors, searched one query at a time in f64.

use std::ops::Range;

use rayon::prelude::*;

use crate::{Lists, Points, squared_distance};

const LEAF: usize = 16;

/// Polled during a search; once it returns true the search gives up.
pub type Cancelled<'a> = &'a (dyn Fn() -> bool + Sync);

/// The points of one region, arranged for exact search.
pub struct Index {
    points: Points,
    /// The first position of each distinct vector, then the number of points.
    starts: Vec<u32>,
    /// For each node in heap order, its lower corner and then its upper one.
    boxes: Vec<f32>,
}

type Found = Vec<(f64, u64, u32)>;

impl Index {
    /// Reorders the points. The order is a pure function of the input, with exact repeats adjacent
    /// and in ascending order of id.
    pub fn build(points: Points) -> Self {
        let vector = |row: u32| points.vector(row as usize);
        let mut rows: Vec<u32> = (0..points.len() as u32).collect();
        rows.par_sort_by(|&a, &b| {
            let by_vector = vector(a).partial_cmp(vector(b)).expect("coordinates are finite");
            by_vector.then(points.ids[a as usize].cmp(&points.ids[b as usize]))
        });
        let mut groups: Vec<&[u32]> = rows.chunk_by(|&a, &b| vector(a) == vector(b)).collect();
        arrange(&points, &mut groups);
        Self::over(points.select(&groups.concat()))
    }

    /// The points in index order, repeats included.
    pub fn points(&self) -> &Points {
        &self.points
    }

    pub fn into_points(self) -> Points {
        self.points
    }

    /// What [`Index::restore`] needs beside the points.
    pub fn skeleton(&self) -> Vec<u8> {
        Vec::new()
    }

    /// `None` if the skeleton does not describe these points.
    pub fn restore(points: Points, skeleton: &[u8]) -> Option<Self> {
        skeleton.is_empty().then(|| Self::over(points))
    }

    /// For each (wanted) position, its `min(k, len - 1)` nearest other points. `None` if cancelled.
    pub fn self_neighbours(&self, k: usize, wanted: Option<&[bool]>, cancelled: Cancelled) -> Option<Lists> {
        self.collect(self.points.len(), k, cancelled, |position, found| {
            if wanted.is_none_or(|wanted| wanted[position]) {
                let all = 0..self.starts.len() - 1;
                self.visit(0, all, self.points.vector(position), f64::INFINITY, k + 1, found);
                found.retain(|entry| entry.2 as usize != position);
            }
        })
    }

    /// For each query, the first `k` points whose squared distance is at most its limit.
    pub fn neighbours_of(
        &self,
        queries: &[f32],
        limits_squared: &[f64],
        k: usize,
        cancelled: Cancelled,
    ) -> Option<Lists> {
        let dim = self.points.dim;
        self.collect(limits_squared.len(), k, cancelled, |query, found| {
            let all = 0..self.starts.len() - 1;
            self.visit(0, all, &queries[query * dim..][..dim], limits_squared[query], k, found);
        })
    }

    fn collect(
        &self,
        rows: usize,
        k: usize,
        cancelled: Cancelled,
        search: impl Fn(usize, &mut Found) + Sync,
    ) -> Option<Lists> {
        let mut lists = Lists::empty(rows, k);
        let Lists { lengths, positions, squared, .. } = &mut lists;
        let rows = (lengths, positions.par_chunks_mut(k), squared.par_chunks_mut(k)).into_par_iter();
        rows.enumerate().try_for_each(|(row, (length, positions, squared))| {
            let mut found = Found::new();
            search(row, &mut found);
            found.truncate(k);
            *length = found.len() as u32;
            for (slot, entry) in found.iter().enumerate() {
                (squared[slot], positions[slot]) = (entry.0, entry.2);
            }
            (row % 256 != 0 || !cancelled()).then_some(())
        })?;
        Some(lists)
    }

    fn over(points: Points) -> Self {
        let mut starts: Vec<u32> = (0..points.len())
            .filter(|&row| row == 0 || points.vector(row) != points.vector(row - 1))
            .map(|row| row as u32)
            .collect();
        let distinct = starts.len();
        starts.push(points.len() as u32);
        let boxes = vec![0.0; distinct.div_ceil(LEAF).next_power_of_two() * 4 * points.dim];
        let mut index = Self { points, starts, boxes };
        index.fit(0, 0..distinct);
        index
    }

    fn fit(&mut self, node: usize, range: Range<usize>) {
        let dim = self.points.dim;
        let corners = corners(&self.points, self.starts[range.clone()].iter().copied());
        self.boxes[node * 2 * dim..][..2 * dim].copy_from_slice(&corners);
        if range.len() > LEAF {
            let middle = range.start + range.len() / 2;
            self.fit(2 * node + 1, range.start..middle);
            self.fit(2 * node + 2, middle..range.end);
        }
    }

    /// Rounding is monotone, so this never exceeds the contract's distance to a point in the box.
    fn bound(&self, node: usize, query: &[f32]) -> f64 {
        let (low, high) = self.boxes[node * 2 * query.len()..].split_at(query.len());
        let gaps = query.iter().zip(low).zip(high);
        gaps.map(|((&x, &low), &high)| f64::from(x) - f64::from(x.max(low).min(high)))
            .map(|gap| gap * gap)
            .sum()
    }

    fn visit(
        &self,
        node: usize,
        range: Range<usize>,
        query: &[f32],
        limit: f64,
        k: usize,
        found: &mut Found,
    ) {
        if range.len() <= LEAF {
            for distinct in range {
                let (first, end) = (self.starts[distinct], self.starts[distinct + 1]);
                let squared = squared_distance(query, self.points.vector(first as usize));
                if squared <= found.get(k - 1).map_or(limit, |last| last.0) {
                    for position in (first..end).take(k) {
                        let entry = (squared, self.points.ids[position as usize], position);
                        found.insert(found.partition_point(|other| *other < entry), entry);
                        found.truncate(k);
                    }
                }
            }
            return;
        }
        let middle = range.start + range.len() / 2;
        let mut children = [(2 * node + 1, range.start..middle), (2 * node + 2, middle..range.end)]
            .map(|(child, range)| (self.bound(child, query), child, range));
        children.sort_by(|a, b| a.0.total_cmp(&b.0));
        for (bound, child, range) in children {
            if bound <= found.get(k - 1).map_or(limit, |last| last.0) {
                self.visit(child, range, query, limit, k, found);
            }
        }
    }
}

fn corners(points: &Points, rows: impl Iterator<Item = u32>) -> Vec<f32> {
    let (mut low, mut high) = (vec![f32::MAX; points.dim], vec![f32::MIN; points.dim]);
    for row in rows {
        for ((low, high), &x) in low.iter_mut().zip(&mut high).zip(points.vector(row as usize)) {
            (*low, *high) = (low.min(x), high.max(x));
        }
    }
    [low, high].concat()
}

fn arrange(points: &Points, groups: &mut [&[u32]]) {
    if groups.len() <= LEAF {
        return;
    }
    let corners = corners(points, groups.iter().step_by(groups.len() / 128 + 1).map(|group| group[0]));
    let width = |axis: usize| corners[points.dim + axis] - corners[axis] + 0.0;
    let axis = (0..points.dim).max_by(|&a, &b| width(a).total_cmp(&width(b))).expect("dim is at least 1");
    let middle = groups.len() / 2;
    let key = |group: &[u32]| points.vector(group[0] as usize)[axis];
    groups.select_nth_unstable_by(middle, |a, b| key(a).total_cmp(&key(b)).then(a[0].cmp(&b[0])));
    let (left, right) = groups.split_at_mut(middle);
    rayon::join(|| arrange(points, left), || arrange(points, right));
}
