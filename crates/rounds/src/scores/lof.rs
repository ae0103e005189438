//! The Local Outlier Factor (Breunig et al., 2000), with scikit-learn's guard against dividing by zero.
//!
//! ```text
//! reachability(p) = mean over p's neighbours o of max(|p - o|, k_distance(o))
//! lof(p)          = mean over p's neighbours o of reachability(p) / reachability(o)
//! ```

use kestrel_task::Result;
use kestrel_task::messages::{CANDIDATES, Measure, Numbers, REACHABILITIES, Reachabilities};
use rayon::prelude::*;

use super::{RowGroup, damaged, open_rows, out_of_range, read_state, row_groups};
use crate::Context;

/// scikit-learn adds this to every mean reachability distance, so that none is zero.
const REACHABILITY_FLOOR: f64 = 1e-10;

/// The mean reachability distance of one list. `k_distances` is indexed by its slots.
pub fn reachability(slots: &[u32], distances: &[f32], k_distances: &[f32]) -> f32 {
    let each = slots.iter().zip(distances).map(|(&slot, distance)| distance.max(k_distances[slot as usize]));
    (each.map(f64::from).sum::<f64>() / slots.len() as f64) as f32
}

/// Tells each asking region the reachabilities of its candidates.
pub fn send(context: Context, own: &[Measure]) -> Result<()> {
    let blocks = read_state(context, CANDIDATES)?.into_iter().map(|(asker, Numbers(numbers))| {
        (asker, Reachabilities(numbers.iter().map(|&number| f32::from_bits(own[number as usize])).collect()))
    });
    REACHABILITIES.write(context.files, blocks)
}

/// The factor of each of the region's points, from their `own` reachabilities and those that other regions sent.
pub fn factors(context: Context, own: Vec<Measure>, dictionaries: &[Numbers]) -> Result<Vec<Measure>> {
    let mut reachabilities = Vec::from_iter(own.into_iter().map(f32::from_bits));
    let (k, files) = (context.spec.list_length(), open_rows(context)?);
    if k == 0 {
        return Ok(vec![1f32.to_bits(); reachabilities.len()]);
    }
    for (_, Reachabilities(values)) in REACHABILITIES.read(context.files, context.index)? {
        reachabilities.extend(values);
    }
    let guarded = |number: usize| f64::from(reachabilities[number]) + REACHABILITY_FLOOR;
    let factors = |(group, Numbers(numbers)): (&RowGroup, &Numbers)| {
        let densities = Vec::from_iter(numbers.iter().map(|&number| 1.0 / guarded(number as usize)));
        let slots = group.file.slots(group.number).map_err(damaged)?;
        let factors = Vec::from_iter(slots.chunks(k).zip(group.rows.clone()).map(|(slots, number)| {
            let sum: f64 = slots.iter().map(|&slot| densities[slot as usize]).sum();
            ((sum * guarded(number) / k as f64) as f32).to_bits()
        }));
        if factors.contains(&f32::INFINITY.to_bits()) {
            Err(out_of_range("the lof of some point"))
        } else {
            Ok(factors)
        }
    };
    Ok(row_groups(&files).par_iter().zip(dictionaries).map(factors).collect::<Result<Vec<_>>>()?.concat())
}
