//! What a region keeps from its first round for the later ones: its index, its lists and its radii.

use std::sync::{Arc, Mutex};

use kestrel_search::{Index, Points};
use kestrel_task::Result;
use kestrel_task::messages::{HOME_LISTS, HOME_RADII, HomeLists, INDEX, IndexSlice};

use crate::Context;

/// The size of a slice of the index, which is all that writing or reading it holds twice.
const SLICE_BYTES: usize = 4 << 20;

/// Stores the index for the region's later tasks, and leaves it in this worker's cache for them.
pub fn save_index(context: Context, index: Index) -> Result<()> {
    let (points, mut skeleton) = (index.points(), index.skeleton());
    let rows = SLICE_BYTES / (8 + 4 * points.dim) * 9 / 10;
    let slices = points.ids.chunks(rows).zip(points.coords.chunks(rows * points.dim));
    let slice = |(ids, coords): (&[u64], &[f32])| IndexSlice {
        total: points.len(),
        ids: ids.to_vec(),
        coords: coords.to_vec(),
        skeleton: std::mem::take(&mut skeleton),
    };
    INDEX.write(context.files, (0..).zip(slices.map(slice)))?;
    cached(context, || Ok(index)).map(drop)
}

/// The region's index, which is empty if the region has no points.
pub fn load_index(context: Context) -> Result<Arc<Index>> {
    Ok(Arc::clone(&cached(context, || read_index(context))?.lock().expect("no user panics")))
}

/// The same, for a task that will not search it and needs memory of its own. Searching leaves tables in an index that
/// are nearly as large as its points, and those are freed unless another task is using it.
pub fn load_unsearched_index(context: Context) -> Result<Arc<Index>> {
    let cached = cached(context, || read_index(context))?;
    let mut index = cached.lock().expect("no user panics");
    if let Some(index) = Arc::get_mut(&mut index) {
        index.free_tables();
    }
    Ok(Arc::clone(&index))
}

fn cached(context: Context, load: impl FnOnce() -> Result<Index>) -> Result<Arc<Mutex<Arc<Index>>>> {
    context.files.cached_as(INDEX.kind, || load().map(|index| Mutex::new(Arc::new(index))))
}

fn read_index(context: Context) -> Result<Index> {
    let Some(IndexSlice { total, mut ids, mut coords, skeleton }) = INDEX.read_one(context.files, 0)? else {
        return Ok(Index::build(Points::with_capacity(context.spec.dim, 0)));
    };
    ids.reserve_exact(total - ids.len());
    coords.reserve_exact(total * context.spec.dim - coords.len());
    let mut key = 0;
    while ids.len() < total {
        key += 1;
        let slice = INDEX.read_one(context.files, key)?.ok_or_else(|| INDEX.malformed())?;
        ids.extend(slice.ids);
        coords.extend(slice.coords);
    }
    let index = Index::restore(Points { dim: context.spec.dim, ids, coords }, &skeleton);
    index.ok_or_else(|| INDEX.malformed())
}

/// The code of each position's radius after the home search.
pub fn load_radii(context: Context, points: &Points) -> Result<Vec<u32>> {
    let radii = HOME_RADII.read_one(context.files, 0)?.map_or(Vec::new(), |radii| radii.0);
    if radii.len() == points.len() { Ok(radii) } else { Err(HOME_RADII.malformed()) }
}

/// The home lists of one part's open points.
pub struct OpenLists(HomeLists);

impl OpenLists {
    /// Those of each part that has any, in order of position. Each is read when it is reached.
    pub fn each(context: Context<'_>) -> Result<impl Iterator<Item = Result<Self>>> {
        let read =
            move |part| HOME_LISTS.read_one(context.files, part).map(|lists| lists.map(Self)).transpose();
        Ok((0..context.parts()?).filter_map(read))
    }

    /// The open points' positions, ascending.
    pub fn rows(&self) -> &[u32] {
        &self.0.rows
    }

    /// The positions of the neighbours of the open point `at`, nearest first. `squared` becomes their squared distances.
    pub fn list(&self, at: usize, index: &Index, squared: &mut Vec<f64>) -> &[u32] {
        let (HomeLists { rows, neighbours }, length) = (&self.0, self.0.neighbours.len() / self.0.rows.len());
        let positions = &neighbours[at * length..][..length];
        squared.clear();
        index.squared_distances(index.points().vector(rows[at] as usize), positions, squared);
        positions
    }
}
