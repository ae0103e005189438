//! A cell of the index, and the form in which the kernels read it.

use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::layout::{AXES_BLOCK, Frame, GROUP, LEAF, LEAF_TILES, Matrix};
use crate::simd::{Floats, Ints, LANES, Simd, each_half, first_lanes, gather_tile, halves, pair, vectorised};

/// Set in an *entry*, which is the position of a vector's first copy, if more copies follow.
pub(crate) const REPEATED: u32 = 1 << 31;

/// The squared norm given to a leaf's spare lanes. A query's terms, `|q|² − 2q·p`, lie between
/// −8,050² and 32,100² − 8,000², so the sum is above every limit (32,100²) and below 2³¹.
const SPARE_NORM: i32 = 1_100_000_000;

/// One word, or the norms, of a leaf's 64 vectors.
pub(crate) type LeafRow = [Ints; LEAF_TILES];
/// One word of the lower and the upper corners of 16 boxes.
pub(crate) type BoxRow = [Ints; 2];

#[derive(Serialize, Deserialize)]
pub(crate) struct Cell {
    pub frame: Frame,
    pub positions: Range<u32>,
    has_repeats: bool,
    #[serde(skip)]
    tiles: OnceLock<Tiles>,
}

/// A cell's distinct vectors in its frame: `2 * dim + 8` bytes each, and a few percent for boxes.
pub(crate) struct Tiles {
    /// Words in a vector.
    pub width: usize,
    /// How many vectors there are.
    pub count: usize,
    /// Padded to whole leaves.
    entries: Vec<i32>,
    /// For each leaf its squared norms, then the words of −2 times its vectors.
    leaves: Vec<LeafRow>,
    /// The boxes of the leaves and those of the groups, 16 at a time.
    boxes: [Vec<BoxRow>; 2],
    /// For each number of leading words, the mean squared norm of the rest.
    tails: Vec<f32>,
}

/// What a box is around.
#[derive(Clone, Copy)]
pub(crate) enum Level {
    Leaf,
    Group,
}

impl Cell {
    pub fn new(frame: Frame, positions: Range<u32>, has_repeats: bool) -> Self {
        Self { frame, positions, has_repeats, tiles: OnceLock::new() }
    }

    /// Built on first use, so that a restored index pays only for the cells that queries touch.
    pub fn tiles<S: Simd>(&self, simd: S, points: Matrix) -> &Tiles {
        self.tiles
            .get_or_init(|| vectorised!(simd, Tiles::new(simd, points, &self.frame, self.entries(points))))
    }

    /// One entry for each distinct vector.
    pub fn entries(&self, points: Matrix) -> Vec<u32> {
        if !self.has_repeats {
            return self.positions.clone().collect();
        }
        let mut entries: Vec<u32> = Vec::new();
        for position in self.positions.clone() {
            match entries.last_mut() {
                Some(last) if points.row(*last & !REPEATED) == points.row(position) => *last |= REPEATED,
                _ => entries.push(position),
            }
        }
        entries
    }
}

/// The positions of all the copies of an entry's vector.
pub(crate) fn copies(points: Matrix, entry: u32) -> impl Iterator<Item = u32> {
    let first = entry & !REPEATED;
    let end = if entry == first { first + 1 } else { points.len() as u32 };
    (first..end).take_while(move |&position| position == first || points.row(position) == points.row(first))
}

impl Tiles {
    #[inline(always)]
    fn new<S: Simd>(simd: S, points: Matrix, frame: &Frame, entries: Vec<u32>) -> Self {
        let (dim, width, count) = (points.dim, points.dim.div_ceil(2), entries.len());
        let empty =
            [simd.splat_int(pair(i16::MAX.into(), i16::MAX.into())), simd.splat_int(pair(-32768, -32768))];
        let mut boxes = [LEAF, GROUP].map(|size| vec![empty; count.div_ceil(size * LANES) * width]);
        let mut leaves = vec![LeafRow::default(); count.div_ceil(LEAF) * (width + 1)];
        let (mut tile, mut centred) = (vec![Floats::default(); dim], vec![Floats::default(); dim]);
        let mut image = vec![Floats::default(); dim.next_multiple_of(AXES_BLOCK)];
        let (mut words, mut energies) = (vec![Ints::default(); width], vec![Floats::default(); width]);
        let mut corners = vec![empty; width];
        let rows: Vec<u32> = entries.iter().map(|entry| entry & !REPEATED).collect();
        for (index, (rows, leaf)) in rows.chunks(LEAF).zip(leaves.chunks_exact_mut(width + 1)).enumerate() {
            leaf[0] = [simd.splat_int(SPARE_NORM); LEAF_TILES];
            corners.fill(empty);
            for (part, rows) in rows.chunks(LANES).enumerate() {
                gather_tile(simd, points.coords, rows, &mut tile);
                frame.project::<S, true>(simd, &tile, &mut centred, &mut image);
                frame.round(simd, &centred, &mut image, &mut words);
                let mut norms = simd.splat_int(0);
                for (at, &word) in words.iter().enumerate() {
                    let squares = simd.dot_pairs(simd.splat_int(0), word, word);
                    norms = simd.add_ints(norms, squares);
                    energies[at] = simd.add(energies[at], simd.to_floats(squares));
                    corners[at] = [
                        each_half(corners[at][0], word, i16::min),
                        each_half(corners[at][1], word, i16::max),
                    ];
                    leaf[1 + at][part] = each_half(word, word, |a, _| a.wrapping_mul(-2));
                }
                // Spare lanes copy the last vector, but their norm keeps them beyond every limit.
                leaf[0][part] = norms;
                leaf[0][part].0[rows.len()..].fill(SPARE_NORM);
            }
            for (at, &corners) in corners.iter().enumerate() {
                for (boxes, index) in boxes.iter_mut().zip([index, index / LANES]) {
                    widen(&mut boxes[index / LANES * width + at], index % LANES, corners);
                }
            }
        }
        let mut tails = vec![0.0; width + 1];
        for at in (0..width).rev() {
            tails[at] = tails[at + 1] + energies[at].0.iter().sum::<f32>() / count as f32;
        }
        let mut entries: Vec<i32> = bytemuck::cast_vec(entries);
        entries.resize(count.next_multiple_of(LEAF), 0);
        Self { width, count, entries, leaves, boxes, tails }
    }

    #[inline(always)]
    pub fn leaf_count(&self) -> usize {
        self.count.div_ceil(LEAF)
    }

    #[inline(always)]
    pub fn entries(&self) -> &[u32] {
        bytemuck::cast_slice(&self.entries[..self.count])
    }

    #[inline(always)]
    pub fn leaf_entries(&self, leaf: usize) -> &[[i32; LANES]] {
        &self.entries.as_chunks().0[leaf * LEAF_TILES..][..LEAF_TILES]
    }

    /// The fewest leading words that leave a mean squared norm of at most `energy` to the rest.
    pub fn width_leaving(&self, energy: f32) -> usize {
        (1..self.width).find(|&width| self.tails[width] <= energy).unwrap_or(self.width)
    }

    /// A leaf's squared norms, and the words of −2 times its vectors.
    #[inline(always)]
    pub fn leaf(&self, leaf: usize) -> (&LeafRow, &[LeafRow]) {
        let rows = &self.leaves[leaf * (self.width + 1)..][..self.width + 1];
        (&rows[0], &rows[1..])
    }

    /// Boxes `16 * set` and on of a level, and a mask of those that exist.
    #[inline(always)]
    pub fn boxes(&self, level: Level, set: usize) -> (&[BoxRow], u16) {
        let count = self.count.div_ceil([LEAF, GROUP][level as usize]);
        (&self.boxes[level as usize][set * self.width..][..self.width], first_lanes(count - set * LANES))
    }
}

/// Widens one of 16 boxes to hold the boxes in every lane of `corners`.
#[inline(always)]
fn widen([low, high]: &mut BoxRow, lane: usize, corners: BoxRow) {
    let (mut least, mut greatest) = (halves(low.0[lane]), halves(high.0[lane]));
    for half in 0..2 {
        least[half] = corners[0].0.iter().fold(least[half], |least, &word| least.min(halves(word)[half]));
        greatest[half] = corners[1].0.iter().fold(greatest[half], |most, &word| most.max(halves(word)[half]));
    }
    (low.0[lane], high.0[lane]) = (pair(least[0], least[1]), pair(greatest[0], greatest[1]));
}
