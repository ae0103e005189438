//! An index's distinct vectors as codes, in blocks. They take from `dim` to `2 * dim` bytes each, and 60 more.

use rayon::prelude::*;

use super::codes::{Codes, LEVELS, Scaling};
use super::head::{Head, ROWS};
use super::panel::{PANEL, levels};
use crate::Cancelled;
use crate::simd::{Floats, LANES, Simd, vectorised};

/// The codes of two blocks should stay in the second cache together.
const BLOCK_BYTES: usize = 288 << 10;
/// A smaller index still has so many blocks, so that threads can share their pairs.
const BLOCKS_MIN: usize = 8;

/// The codes of some consecutive vectors.
pub(super) struct Block {
    /// Of the whole vectors, with all the levels of a byte.
    pub fine: Codes,
    /// For the panels, if they read other codes: those of the heads, or with fewer levels.
    coarse: Option<Codes>,
}

impl Block {
    pub fn len(&self) -> usize {
        self.fine.terms.len()
    }

    pub fn coarse(&self) -> &Codes {
        self.coarse.as_ref().unwrap_or(&self.fine)
    }

    fn draft<S: Simd>(simd: S, vectors: &[&[f32]], scaling: &Scaling) -> Self {
        Self { fine: encode(simd, vectors, scaling, None, LEVELS), coarse: None }
    }

    fn complete<S: Simd>(&mut self, simd: S, vectors: &[&[f32]], scaling: &Scaling, head: Option<&Head>) {
        if head.is_some() || S::NARROW_SUMS {
            self.coarse = Some(encode(simd, vectors, scaling, head, levels::<S>()));
        }
    }
}

/// Tables that have only their fine codes so far.
pub(super) struct Draft(pub Tables);

pub(super) struct Tables {
    pub scaling: Scaling,
    head: Option<Head>,
    /// One for each distinct vector, in the order of the blocks.
    pub entries: Vec<u32>,
    pub blocks: Vec<Block>,
    /// The vectors in each block but the last.
    pub block_rows: usize,
}

impl Draft {
    /// `None` if cancelled.
    pub fn new<S: Simd>(
        simd: S,
        entries: Vec<u32>,
        vectors: &[&[f32]],
        scaling: Scaling,
        cancelled: Cancelled,
    ) -> Option<Self> {
        let block_rows = (BLOCK_BYTES / vectors[0].len().max(256))
            .min(vectors.len().div_ceil(BLOCKS_MIN))
            .next_multiple_of(PANEL);
        let draft = |vectors: &[&[f32]]| (!cancelled()).then(|| Block::draft(simd, vectors, &scaling));
        let blocks = vectors.par_chunks(block_rows).map(draft).collect::<Option<_>>()?;
        Some(Self(Tables { scaling, head: None, entries, blocks, block_rows }))
    }

    /// `None` if cancelled.
    pub fn complete<S: Simd>(
        self,
        simd: S,
        vectors: &[&[f32]],
        head: Option<Head>,
        cancelled: Cancelled,
    ) -> Option<Tables> {
        let mut tables = Tables { head, ..self.0 };
        tables.blocks.par_iter_mut().zip(vectors.par_chunks(tables.block_rows)).try_for_each(
            |(block, vectors)| {
                (!cancelled()).then(|| block.complete(simd, vectors, &tables.scaling, tables.head.as_ref()))
            },
        )?;
        Some(tables)
    }
}

impl Tables {
    /// The codes of some queries.
    pub fn block_of<S: Simd>(&self, simd: S, vectors: &[&[f32]]) -> Block {
        let mut block = Block::draft(simd, vectors, &self.scaling);
        block.complete(simd, vectors, &self.scaling, self.head.as_ref());
        block
    }
}

/// The codes of some vectors, or of their heads.
pub(super) fn encode<S: Simd>(
    simd: S,
    vectors: &[&[f32]],
    scaling: &Scaling,
    head: Option<&Head>,
    levels: f32,
) -> Codes {
    let dim = vectors[0].len();
    let mut codes = Codes::new(head.map_or(dim, Head::width), levels, vectors.len());
    let mut scaled = vec![vec![Floats::default(); dim.div_ceil(LANES)]; ROWS];
    let (mut heads, mut norms) = (scaled.clone(), [0.0; ROWS]);
    vectorised!(
        simd,
        for vectors in vectors.chunks(ROWS) {
            for (at, vector) in vectors.iter().enumerate() {
                norms[at] = scaling.apply(simd, vector, &mut scaled[at]);
            }
            if let Some(head) = head {
                head.project(simd, &scaled, &mut heads);
            }
            for at in 0..vectors.len() {
                match head {
                    Some(head) => head.push(simd, &heads[at], norms[at], &mut codes),
                    None => codes.push(
                        simd,
                        &scaled[at],
                        0.0,
                        if norms[at].is_finite() { 0.0 } else { f32::INFINITY },
                    ),
                }
            }
        }
    );
    codes
}
