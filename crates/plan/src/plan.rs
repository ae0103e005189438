//! The plan: a tree that takes each vector to a cell, and the region of each cell.

use std::ops::Range;

use kestrel_search::Points;
use rayon::prelude::*;

use crate::diagram::Diagram;
use crate::knot::Sphere;
use crate::stats::grouped;

/// Where each point lives, and which other regions its neighbours may live in.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The root comes first, and every node before its children.
    pub(crate) nodes: Vec<Node>,
    pub(crate) cell_regions: Vec<u32>,
    pub(crate) regions: u32,
}

#[derive(Clone, Debug)]
pub(crate) struct Node {
    pub rule: Rule,
    pub children: Vec<Child>,
}

/// How a node chooses a child for a vector.
#[derive(Clone, Debug)]
pub(crate) enum Rule {
    /// One pivot for each child.
    Diagram(Diagram),
    /// The inside, then the outside.
    Sphere(Sphere),
    /// The children are cells, whose consecutive regions form a tile group. The hash is salted with this
    /// number, which comes from the sample, so that no set of vectors falls in one child in every job.
    Hash(u32),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Child {
    Node(u32),
    Cell(u32),
}

impl Plan {
    pub fn regions(&self) -> u32 {
        self.regions
    }

    /// Cells are numbered from 0, those under one node together.
    pub fn cells(&self) -> u32 {
        self.cell_regions.len() as u32
    }

    #[inline]
    pub fn region_of(&self, cell: u32) -> u32 {
        self.cell_regions[cell as usize]
    }

    /// The regions, this one included, that share a blob which no bound can prune.
    /// Each of them must search all the others' points.
    pub fn tile_group(&self, region: u32) -> Range<u32> {
        self.tile_groups().find(|group| group.contains(&region)).unwrap_or(region..region + 1)
    }

    pub(crate) fn tile_groups(&self) -> impl Iterator<Item = Range<u32>> {
        self.nodes.iter().filter(|node| matches!(node.rule, Rule::Hash(_))).filter_map(|node| {
            match node.children[0] {
                Child::Cell(cell) => {
                    Some(self.region_of(cell)..self.region_of(cell) + node.children.len() as u32)
                }
                Child::Node(_) => None,
            }
        })
    }

    /// The cell of each point: a function of its vector alone, the same on every processor.
    pub fn assign(&self, points: &Points) -> Vec<u32> {
        let mut cells = vec![0; points.len()];
        if self.cells() > 1 {
            // Enough rows that deep nodes still fill their lanes, and few enough to stay in cache.
            const ROWS: usize = 1 << 15;
            cells.par_chunks_mut(ROWS).enumerate().for_each(|(chunk, cells)| {
                let first = chunk * ROWS;
                let mut pending = vec![(0, (first as u32..).take(cells.len()).collect::<Vec<_>>())];
                while let Some((node, rows)) = pending.pop() {
                    let node = &self.nodes[node as usize];
                    let parts =
                        grouped(node.children.len(), node.choose(points, &rows).into_iter().zip(rows));
                    for (child, rows) in node.children.iter().zip(parts) {
                        match *child {
                            Child::Cell(cell) => {
                                rows.iter().for_each(|&row| cells[row as usize - first] = cell)
                            }
                            Child::Node(_) if rows.is_empty() => {}
                            Child::Node(node) => pending.push((node, rows)),
                        }
                    }
                }
            });
        }
        cells
    }
}

impl Node {
    pub fn choose(&self, points: &Points, rows: &[u32]) -> Vec<u32> {
        let tiles = self.children.len() as u64;
        let tile =
            |row: u32, salt| (((vector_hash(points.vector(row as usize), salt) >> 32) * tiles) >> 32) as u32;
        match &self.rule {
            Rule::Diagram(diagram) => diagram.choose(points, rows),
            Rule::Sphere(sphere) => {
                rows.iter().map(|&row| sphere.part(points.vector(row as usize))).collect()
            }
            Rule::Hash(salt) => rows.iter().map(|&row| tile(row, *salt)).collect(),
        }
    }
}

/// Equal for equal vectors: adding zero turns −0.0 into 0.0.
fn vector_hash(vector: &[f32], salt: u32) -> u64 {
    vector.chunks(32).fold(u64::from(salt), |seed, values| {
        let mut bytes = [[0; 4]; 32];
        bytes.iter_mut().zip(values).for_each(|(bytes, value)| *bytes = (value + 0.0).to_le_bytes());
        xxhash_rust::xxh3::xxh3_64_with_seed(bytes.as_flattened(), seed)
    })
}
