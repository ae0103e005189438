//! The stages in which probes find their true nearest neighbours in the whole dataset.
//!
//! A sample cannot tell how far a point's k-th neighbour is: a small cluster that is seen once looks just like noise.
//! So every shard is scanned for the points near each probe. To return only about a hundred of them in all, a shard
//! needs a limit on their distance, which the sample is too sparse to give. A first pass over the *probe sample*, one
//! point in 32, finds that limit.

use kestrel_partition::{Frame, grouped};
use kestrel_search::{Points, squared_distance};
use kestrel_task::messages::{
    HITS, Hits, Knot, LIMITS, Limits, NEARBY, PROBE_SAMPLE, PROBES, Probes, Vectors,
};
use kestrel_task::{Files, JobSpec, PRESAMPLE_STRIDE, Result};

use super::knots;
use super::scan::Districts;
use super::survey::{Survey, draw, listed_points};
use crate::tuning::{LISTED_K_MAX, SCANNED_LENGTH_MAX};

/// With long lists the scan looks at one point in this many, so that it returns no more than with short ones.
pub fn scan_stride(spec: &JobSpec) -> usize {
    spec.list_length().div_ceil(LISTED_K_MAX).max(1)
}

/// How many scanned points stand for a list of k.
pub fn scanned_k(spec: &JobSpec) -> usize {
    spec.list_length().div_ceil(scan_stride(spec)).max(1)
}

/// The `Probe` stage.
///
/// Only `Survey` decides whether there is a scan. In one process `Sample` is told just its share of the memory, so it
/// may keep a probe sample that is then not needed.
pub fn probe(spec: &JobSpec, files: &dyn Files) -> Result<()> {
    let Some(probes) = PROBES.read_one(files, 0)? else { return Ok(()) };
    let Vectors(coords) = PROBE_SAMPLE.read_one(files, 0)?.ok_or_else(|| PROBE_SAMPLE.malformed())?;
    let share = Points { dim: spec.dim, ids: vec![0; coords.len() / spec.dim], coords };
    let rows = Vec::from_iter(0..share.len() as u32);
    HITS.write(files, [(0, find(&probes, &share, &rows, limiting_hit(spec) + 1, false))])
}

/// The `Limit` stage.
pub fn limit(spec: &JobSpec, files: &dyn Files) -> Result<()> {
    let Probes { mut limits, .. } = PROBES.read_one(files, 0)?.ok_or_else(|| PROBES.malformed())?;
    let hits =
        HITS.read(files, 0)?.into_iter().flat_map(|(_, hits)| hits.probes.into_iter().zip(hits.squares));
    for (mut squares, limit) in grouped(limits.len(), hits).into_iter().zip(&mut limits) {
        if squares.len() > limiting_hit(spec) {
            *limit = *squares.select_nth_unstable_by(limiting_hit(spec), f32::total_cmp).1;
        }
    }
    LIMITS.write(files, [(0, Limits(limits))])
}

/// The `Scan` stage.
pub fn scan(shard: u32, spec: &JobSpec, files: &dyn Files) -> Result<()> {
    if spec.holds_queries(shard) {
        return Ok(());
    }
    let probes = PROBES.read_one(files, 0)?.ok_or_else(|| PROBES.malformed())?;
    let Limits(limits) = LIMITS.read_one(files, 0)?.ok_or_else(|| LIMITS.malformed())?;
    let (mut points, stride) = (files.shard()?, scan_stride(spec));
    let rows = draw(points.len(), stride as f64, !u64::from(shard));
    let probes = Probes { limits, ..probes };
    let hits = find(&probes, &points, &rows, 4 * listed_points(spec) / stride, true);
    spec.id_flip().apply(&mut points.ids);
    NEARBY.write(files, [(0, Hits { knots: knots::offer(spec, &probes.knot_centres.0, &points), ..hits })])
}

/// The index of the hit in the probe sample whose distance is the scan's limit.
fn limiting_hit(spec: &JobSpec) -> usize {
    listed_points(spec).div_ceil(PRESAMPLE_STRIDE) - 1
}

/// Each probe's nearest `count` of these rows that are under its limit.
fn find(probes: &Probes, points: &Points, rows: &[u32], count: usize, with_directions: bool) -> Hits {
    let (dim, frame) = (points.dim, Frame { centre: probes.centre.clone(), scale: probes.scale });
    let found = Districts::new(frame.clone(), &probes.vectors.0, &probes.limits).nearest(points, rows, count);
    let ids = points.ids.iter().fold([u64::MAX, 0], |[least, most], &id| [least.min(id), most.max(id)]);
    let (mut hits, mut offset) = (Hits { id_range: ids, ..Hits::default() }, vec![0.0; dim]);
    for ((probe, found), centre) in (0..).zip(found).zip(probes.vectors.0.chunks_exact(dim)) {
        for (square, row) in found {
            hits.probes.push(probe);
            hits.squares.push(square);
            if with_directions {
                frame.place(points.vector(row as usize), &mut offset);
                offset.iter_mut().zip(centre).for_each(|(value, centre)| *value -= centre);
                let scale = 127.0 / offset.iter().fold(1e-30, |largest, value| value.abs().max(largest));
                hits.directions
                    .extend(offset.iter().map(|value| (value * scale + 0.5f32.copysign(*value)) as i8));
            }
        }
    }
    hits
}

/// All the points that the scan found near one probe.
#[derive(Clone, Default)]
pub struct Neighbourhood {
    /// Every scanned point that is nearer than this is listed.
    pub limit: f64,
    /// Their distances, ascending. The probe itself is not among them.
    pub distances: Vec<f64>,
    /// Their directions, row by row.
    directions: Vec<i8>,
}

impl Neighbourhood {
    /// Whether a point this far off may be missing from the list. The limit was computed in float32, and may be that very distance.
    pub fn ends_before(&self, distance: f64) -> bool {
        distance >= 0.9999 * self.limit
    }

    /// Appends the listed point of this rank, to within about 1% of its distance. `centre` is the probe.
    pub fn push_point(&self, rank: usize, centre: &[f32], points: &mut Points) {
        let direction = &self.directions[rank * centre.len()..][..centre.len()];
        let square: i32 = direction.iter().map(|&along| i32::from(along).pow(2)).sum();
        let step = (self.distances[rank] / f64::from(square.max(1)).sqrt()).min(f32::MAX.into()) as f32;
        let moved = centre.iter().zip(direction).map(|(centre, &along)| centre + step * f32::from(along));
        points.coords.extend(moved.map(|value| value.clamp(f32::MIN, f32::MAX)));
        points.ids.push(0);
    }
}

/// What the `Scan` stage found.
pub struct Scanned {
    /// One for each probe. All are empty if the job had no scan.
    pub neighbourhoods: Vec<Neighbourhood>,
    /// The least and the greatest id of each shard.
    pub id_ranges: Vec<[u64; 2]>,
    /// The points around each knot of queries.
    pub knots: Vec<Knot>,
}

impl Scanned {
    /// What is known before the scan.
    pub fn nothing(survey: &Survey) -> Self {
        Self {
            neighbourhoods: vec![Neighbourhood::default(); survey.probes],
            id_ranges: Vec::new(),
            knots: Vec::new(),
        }
    }

    /// Gathers the shards' files by probe.
    pub fn read(spec: &JobSpec, survey: &Survey, files: &dyn Files) -> Result<Self> {
        let (dim, mut shards) = (survey.sample.dim, NEARBY.read(files, 0)?);
        let knots =
            knots::join(spec, shards.iter_mut().map(|(_, hits)| std::mem::take(&mut hits.knots)).collect());
        let hits = shards.iter().flat_map(|(_, hits)| {
            hits.probes.iter().copied().zip(hits.squares.iter().zip(hits.directions.chunks_exact(dim)))
        });
        let limits = LIMITS.read_one(files, 0)?.map_or(vec![0.0; survey.probes], |limits| limits.0);
        let distance = |square: f32| f64::from(square).sqrt() / survey.frame.scale;
        let gather = |(at, mut hits): (usize, Vec<(&f32, &[i8])>)| {
            let length = squared_distance(survey.sample.vector(at), &survey.frame.centre).sqrt();
            if length * survey.frame.scale > SCANNED_LENGTH_MAX {
                return Neighbourhood::default();
            }
            hits.sort_by_key(|hit| hit.0.to_bits());
            // A point finds itself, which a query does not.
            let is_point = spec.queries.is_none() || at < survey.random_probes;
            let others = &hits[usize::from(is_point && hits.first().is_some_and(|hit| *hit.0 == 0.0))..];
            Neighbourhood {
                limit: distance(limits[at]),
                distances: others.iter().map(|hit| distance(*hit.0)).collect(),
                directions: Vec::from_iter(others.iter().map(|hit| hit.1)).concat(),
            }
        };
        Ok(Self {
            neighbourhoods: grouped(survey.probes, hits).into_iter().enumerate().map(gather).collect(),
            id_ranges: shards.iter().map(|(_, hits)| hits.id_range).collect(),
            knots,
        })
    }
}
