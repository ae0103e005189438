//! The plan: a tree that takes each vector to a cell, and the region of each cell.

use kestrel_search::Points;
pub use kestrel_task::messages::{Child, Cut};
use rayon::prelude::*;

use crate::diagram::Diagram;
use crate::sphere::Sphere;

/// Where each point lives, and which other regions its neighbours may live in.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The root comes first, and every node before its children.
    pub nodes: Vec<Node>,
    /// The region of each cell.
    pub cell_regions: Vec<u32>,
    /// The number of regions, some of which may have no cell.
    pub regions: u32,
    /// For each region in turn, the planes between its segments. The plane at `i` parts lane `i` from lane `i + 1`.
    pub cuts: Vec<Cut>,
    /// The regions that agree on no rule with any other, ascending. Only queries cross their borders.
    pub without_support: Vec<u32>,
    /// How many parts each region deals queries to. Empty in a job without queries.
    pub query_parts: Vec<u32>,
}

/// A node of the tree, which splits its share of space among its children.
#[derive(Clone, Debug)]
pub struct Node {
    /// How a vector is given to a child.
    pub splitter: Splitter,
    /// One for each part of the splitter.
    pub children: Vec<Child>,
}

/// How a node chooses a child for a vector.
#[derive(Clone, Debug)]
pub enum Splitter {
    /// One pivot for each child.
    Diagram(Diagram),
    /// The inside, then the outside.
    Sphere(Sphere),
    /// There is only one child. This is the root of a plan that has one cell.
    Whole,
}

impl Plan {
    /// The number of regions, some of which may have no cell.
    pub fn regions(&self) -> u32 {
        self.regions
    }

    /// Cells are numbered from 0. A region's principal cell has its lowest number, and near cells tend to be adjacent.
    pub fn cells(&self) -> u32 {
        self.cell_regions.len() as u32
    }

    /// The region that a cell belongs to.
    #[inline]
    pub fn region_of(&self, cell: u32) -> u32 {
        self.cell_regions[cell as usize]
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
    /// The number of the child that each of these rows goes to.
    pub fn choose(&self, points: &Points, rows: &[u32]) -> Vec<u32> {
        match &self.splitter {
            Splitter::Diagram(diagram) => diagram.choose(points, rows),
            Splitter::Sphere(sphere) => {
                rows.iter().map(|&row| sphere.part(points.vector(row as usize))).collect()
            }
            Splitter::Whole => vec![0; rows.len()],
        }
    }
}

/// The members of each of `count` groups, given each member's group.
pub fn grouped<T>(count: usize, members: impl IntoIterator<Item = (u32, T)>) -> Vec<Vec<T>> {
    let mut groups: Vec<Vec<T>> = (0..count).map(|_| Vec::new()).collect();
    for (group, member) in members {
        groups[group as usize].push(member);
    }
    groups
}
