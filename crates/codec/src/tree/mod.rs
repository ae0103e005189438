//! Rows of grid coordinates whose order is free, each coded as its difference from its parent in a spanning tree.
//!
//! The rows travel in the tree's own order, so naming a parent takes under two bits, where naming any near row would take ten.
//! `journal/designs/spanning-trees.md` has the measurements.

mod pieces;
mod span;

use kestrel_search::simd::{LANES, Simd, widely};

use crate::adaptive::{NumberReader, NumberWriter};
use crate::bits::{BitReader, BitWriter};
use crate::cells::{put_first_row, take_first_row};
use crate::model::BAND;
use crate::residuals::{ResidualWriter, read_residuals};
use pieces::cut;
use span::{span, whitened};

/// Rows change places only within a *stretch* of so many, which share one distance. Longer ones save no bytes, and outgrow the cache.
const STRETCH_ROWS_MAX: usize = 1 << 12;
/// The rows whose tree first tells what an edge is like.
const TRIAL_ROWS: usize = 256;
/// The most edges of one stretch that the next is measured by.
const EDGES_MAX: usize = 512;
/// The context of a row's number of copies. Those before it are for its number of children.
const COPIES: usize = 4;

/// Rows in an order in which each follows its parent, and its equals follow it.
#[derive(Debug, Default, PartialEq)]
pub struct Tree {
    nodes: Vec<Node>,
}

/// How a row is tied to the earlier ones.
#[derive(Clone, Copy)]
pub enum Link {
    /// It equals the row before it.
    Copy,
    /// It is a node of the tree.
    Child {
        /// The row that it is predicted from. The first row has itself.
        parent: u32,
        /// How many are predicted from it.
        children: u32,
    },
}

/// One distinct row.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Node {
    /// The node that it is predicted from. For a root, that is the one before it.
    parent: u32,
    children: u32,
    /// How many rows equal it, itself included.
    rows: u32,
}

/// Follows the nodes in their order, and tells each one's parent from the numbers of children so far.
#[derive(Default)]
struct Walk {
    /// The nodes that still lack children, with how many.
    open: Vec<[u32; 2]>,
}

impl Walk {
    /// The parent of the node after these, and the context of its number of children. Small subtrees come first, so it
    /// matters whether it is the first child, and whether the last.
    #[inline(always)]
    fn next(&mut self, before: &[Node]) -> (u32, usize) {
        let previous = (before.len() as u32).saturating_sub(1);
        self.open
            .extend(before.last().filter(|node| node.children > 0).map(|node| [previous, node.children]));
        let [parent, lacking] = self.open.pop().unwrap_or([previous, 1]);
        self.open.extend((lacking > 1).then(|| [parent, lacking - 1]));
        (parent, 2 * usize::from(parent == previous) + usize::from(lacking == 1))
    }
}

impl Tree {
    /// Whether so many rows are worth a tree. Wider rows would gain no more bits each, which is little of their size.
    /// Fewer would all be joined twice, by a distance that they tell poorly.
    pub fn suits(dim: usize, rows: usize) -> bool {
        dim <= BAND && rows >= TRIAL_ROWS
    }

    /// Arranges and encodes rows that it [`suits`](Self::suits). Returns their bytes, their tree, and their numbers in its order.
    /// Only equals that are adjacent are found.
    pub(crate) fn write_cells(dim: usize, mut cells: Vec<i32>) -> (Vec<u8>, Self, Vec<u32>) {
        let starts = compiled_for!(simd, dim => drop_copies(dim, &mut cells));
        let distinct = starts.len() - 1;
        let (mut tree, mut arranged) =
            (Self { nodes: Vec::with_capacity(distinct) }, Vec::with_capacity(distinct));
        // Each stretch of rows is measured by the edges of the one before, and the first by those of a small trial.
        let trial = &cells[..distinct.min(TRIAL_ROWS) * dim];
        let steps = differences(dim, trial, (1..trial.len() / dim).map(|row| [row, row - 1]));
        let mut edges = Self::default().grow(dim, trial, &steps).1;
        let size = distinct.div_ceil(distinct.div_ceil(STRETCH_ROWS_MAX));
        for (first, cells) in (0..).step_by(size).zip(cells.chunks(size * dim)) {
            let rows;
            (rows, edges) = tree.grow(dim, cells, &edges);
            arranged.extend(rows.into_iter().map(|row| first + row));
        }
        let mut order = Vec::with_capacity(starts[distinct] as usize);
        for (node, &row) in tree.nodes.iter_mut().zip(&arranged) {
            let copies = starts[row as usize]..starts[row as usize + 1];
            node.rows = copies.end - copies.start;
            order.extend(copies);
        }
        (compiled_for!(simd, dim => tree.encode(simd, dim, &cells, &arranged)), tree, order)
    }

    /// Adds a node for each row, by the distance that suits these `edges`. Returns the row of each, and a sample of the new edges.
    fn grow(&mut self, dim: usize, cells: &[i32], edges: &[i32]) -> (Vec<u32>, Vec<i32>) {
        let whitened = compiled_for!(simd, dim => whitened(simd, dim, cells, edges));
        let (first, mut arranged) = (self.nodes.len(), vec![0; whitened.len()]);
        for mut rows in widely(
            #[inline(always)]
            || cut(&whitened),
        ) {
            let parents = compiled_for!(simd, dim => span(simd, dim, &whitened, &mut rows));
            self.append(&parents)
                .into_iter()
                .zip(rows)
                .for_each(|(node, row)| arranged[node as usize - first] = row);
        }
        let sample = (first + 1..self.nodes.len()).step_by(1 + arranged.len() / EDGES_MAX);
        let ends = |node: usize| {
            [node, self.nodes[node].parent as usize].map(|node| arranged[node - first] as usize)
        };
        let edges = differences(dim, cells, sample.map(ends));
        (arranged, edges)
    }

    /// Adds the tree of one piece depth first, given the `parents` that [`span`] found. Returns the node of each row.
    fn append(&mut self, parents: &[u32]) -> Vec<u32> {
        let (root, mut sizes) = (self.nodes.len() as u32, vec![1; parents.len()]);
        (1..parents.len()).rev().for_each(|row| sizes[parents[row] as usize] += sizes[row]);
        self.nodes.resize(
            root as usize + parents.len(),
            Node { parent: root.saturating_sub(1), children: 0, rows: 1 },
        );
        // Subtrees fill their parent's room from its end. The more central are mostly larger, so most rows come soon after their parents.
        let mut nodes = vec![root; parents.len()];
        for (row, &parent) in parents.iter().enumerate().skip(1) {
            let parent = parent as usize;
            sizes[parent] -= sizes[row];
            nodes[row] = nodes[parent] + sizes[parent];
            self.nodes[nodes[row] as usize].parent = nodes[parent];
            self.nodes[nodes[parent] as usize].children += 1;
        }
        nodes
    }

    /// Encodes its shape. The caller stores the number of rows.
    pub fn write(&self) -> Vec<u8> {
        let (mut out, mut walk) = (NumberWriter::default(), Walk::default());
        for (at, node) in self.nodes.iter().enumerate() {
            out.put(walk.next(&self.nodes[..at]).1, 2 * node.children + u32::from(node.rows > 1));
            if node.rows > 1 {
                out.put(COPIES, node.rows - 2);
            }
        }
        out.finish()
    }

    /// Undoes [`Self::write`]. `None` if the bytes are not those of so many rows.
    pub fn read(bytes: &[u8], mut count: usize) -> Option<Self> {
        let (mut input, mut walk, mut nodes) = (NumberReader::new(bytes), Walk::default(), Vec::new());
        while count > 0 {
            let (parent, context) = walk.next(&nodes);
            let number = input.take(context);
            let rows = if number % 2 == 1 { input.take(COPIES).checked_add(2)? } else { 1 };
            count = count.checked_sub(rows as usize)?;
            nodes.push(Node { parent, children: number / 2, rows });
        }
        Some(Self { nodes })
    }

    /// The place of each row in the tree.
    pub fn links(&self) -> Vec<Link> {
        let (mut firsts, mut links) = (Vec::with_capacity(self.nodes.len()), Vec::new());
        for node in &self.nodes {
            firsts.push(links.len() as u32);
            links.push(Link::Child { parent: firsts[node.parent as usize], children: node.children });
            links.resize(links.len() + node.rows as usize - 1, Link::Copy);
        }
        links
    }

    /// Undoes [`Self::write_cells`]. `None` if the bytes are malformed.
    pub(crate) fn read_cells(&self, bytes: &[u8], dim: usize, cells: &mut [i32]) -> Option<()> {
        let distinct = &mut cells[..self.nodes.len() * dim];
        compiled_for!(simd, dim => self.decode(simd, &mut BitReader::new(bytes), dim, distinct))?;
        let mut end = cells.len() / dim;
        for (at, node) in self.nodes.iter().enumerate().rev() {
            let first = end - node.rows as usize;
            (first.max(at + 1)..end).for_each(|row| cells.copy_within(at * dim..(at + 1) * dim, row * dim));
            end = first;
        }
        Some(())
    }

    /// `rows` has each node's row of `cells`.
    #[inline(always)]
    fn encode<S: Simd>(&self, simd: S, dim: usize, cells: &[i32], rows: &[u32]) -> Vec<u8> {
        let (mut out, mut tile) = (BitWriter::default(), [0; LANES * BAND]);
        let row_of = |node: usize| &cells[rows[node] as usize * dim..][..dim];
        put_first_row(row_of(0), &mut out);
        let mut writer = ResidualWriter::new(dim, self.nodes.len() - 1);
        for first in (1..self.nodes.len()).step_by(LANES) {
            let tile = &mut tile[..LANES.min(self.nodes.len() - first) * dim];
            for (node, edge) in (first..).zip(tile.chunks_exact_mut(dim)) {
                let later = row_of((node + LANES).min(self.nodes.len() - 1));
                [0, dim / 2, dim - 1].into_iter().for_each(|axis| simd.prefetch(&later[axis]));
                subtract(row_of(node), row_of(self.nodes[node].parent as usize), edge);
            }
            writer.push(simd, dim, tile);
        }
        writer.finish(&mut out);
        out.finish()
    }

    #[inline(always)]
    fn decode<S: Simd>(&self, simd: S, input: &mut BitReader, dim: usize, cells: &mut [i32]) -> Option<()> {
        let (first, rest) = cells.split_at_mut_checked(dim)?;
        take_first_row(input, first)?;
        read_residuals(simd, input, dim, rest)?;
        for (at, node) in self.nodes.iter().enumerate().skip(1) {
            let (earlier, row) = cells.split_at_mut(at * dim);
            for (cell, &parent) in row[..dim].iter_mut().zip(&earlier[node.parent as usize * dim..][..dim]) {
                *cell = cell.wrapping_add(parent);
            }
        }
        Some(())
    }
}

/// Keeps only the first of adjacent equal rows. Returns where each that is left was, and then the former number of rows.
#[inline(always)]
fn drop_copies(dim: usize, cells: &mut Vec<i32>) -> Vec<u32> {
    let (mut starts, count) = (vec![0], cells.len() / dim);
    for row in 1..count {
        let last = &cells[(starts.len() - 1) * dim..][..dim];
        if cells[row * dim..][..dim].iter().zip(last).fold(0, |bits, (a, b)| bits | a ^ b) != 0 {
            cells.copy_within(row * dim..(row + 1) * dim, starts.len() * dim);
            starts.push(row as u32);
        }
    }
    cells.truncate(starts.len() * dim);
    starts.push(count as u32);
    starts
}

/// The first row of each pair, less the second.
fn differences(dim: usize, cells: &[i32], pairs: impl ExactSizeIterator<Item = [usize; 2]>) -> Vec<i32> {
    let mut differences = vec![0; pairs.len() * dim];
    for ([first, second], difference) in pairs.zip(differences.chunks_exact_mut(dim)) {
        subtract(&cells[first * dim..], &cells[second * dim..], difference);
    }
    differences
}

#[inline(always)]
fn subtract(first: &[i32], second: &[i32], difference: &mut [i32]) {
    for ((difference, a), &b) in difference.iter_mut().zip(first).zip(second) {
        *difference = a.wrapping_sub(b);
    }
}

#[cfg(test)]
mod tests {
    use kestrel_search::{Kernel, vectorised, with_simd};
    use proptest::prelude::*;

    use super::span::ROWS_MAX;
    use super::*;
    use crate::testing::{Random, damaged};

    /// The bytes of some rows, once it is checked that each comes back, once.
    fn length(dim: usize, cells: &[i32]) -> usize {
        let ((bytes, tree, mut order), mut back) =
            (Tree::write_cells(dim, cells.to_vec()), vec![1; cells.len()]);
        Tree::read(&tree.write(), order.len()).unwrap().read_cells(&bytes, dim, &mut back).unwrap();
        assert!(order.iter().map(|&row| &cells[row as usize * dim..][..dim]).eq(back.chunks(dim)));
        order.sort_unstable();
        assert!(order.into_iter().eq(0..(cells.len() / dim) as u32));
        bytes.len() + tree.write().len()
    }

    proptest! {
        #[test]
        fn any_rows_come_back_and_every_kernel_finds_the_same_tree(
            dim in prop_oneof![1..=BAND, Just(24)],
            rows in prop_oneof![1..70usize, 1..3 * ROWS_MAX, ROWS_MAX - 1..ROWS_MAX + 2, STRETCH_ROWS_MAX..STRETCH_ROWS_MAX + 3],
            (seed, shift, outliers, copies) in (any::<u64>(), 0..32u32, 0..3u64, 1..4u64),
        ) {
            let (mut random, mut cells) = (Random::new(seed), Vec::new());
            for _ in 0..rows {
                let cell = |_| random.bits() as i32 >> if random.bits() % 100 < outliers { 0 } else { shift };
                cells.extend(Vec::from_iter((0..dim).map(cell)).repeat(1 + (random.bits() % copies) as usize));
            }
            length(dim, &cells);
            let with = |kernel: Kernel| with_simd!(kernel, simd => vectorised!(simd, { let rows = whitened(simd, dim, &cells, &cells); let mut pieces = cut(&rows); (span(simd, dim, &rows, &mut pieces[0]), pieces) }));
            let trees = Vec::from_iter(Kernel::available().into_iter().map(with));
            prop_assert!(trees.iter().all(|tree| *tree == trees[0]));
        }

        #[test]
        fn noise_never_panics(changes in prop::collection::vec((any::<usize>(), any::<u8>()), 1..4)) {
            let cells = Random::new(1).flat_cloud(200, 5, 2, 0.01).into_iter().map(|x| (x * 100.0) as i32);
            let (bytes, tree, _) = Tree::write_cells(5, cells.collect());
            let tree = Tree::read(&damaged(tree.write(), &changes), 200).unwrap_or(tree);
            prop_assert_eq!(tree.links().len(), 200);
            tree.read_cells(&damaged(bytes, &changes), 5, &mut [0; 1000]);
        }
    }

    /// The rows lie on 16 parallel sheets, which are closer to each other than a row is to the next on its own sheet.
    #[test]
    fn a_tree_finds_the_sheets_that_a_moving_mean_cannot() {
        let mut random = Random::new(2);
        let (offsets, mut cells) = (random.flat_cloud(16, 24, 0, 4.0), Vec::new());
        for row in random.flat_cloud(4000, 24, 6, 0.0).chunks(24) {
            let offset = &offsets[(random.bits() >> 60) as usize * 24..];
            cells.extend(row.iter().zip(offset).map(|(x, offset)| (30.0 * x + offset).floor() as i32));
        }
        let (tree, mean) = (length(24, &cells), crate::cells::write_cells(24, cells).len());
        assert!(3 * tree < 2 * mean, "{tree} and {mean}");
    }
}
