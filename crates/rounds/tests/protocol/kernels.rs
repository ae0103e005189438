//! In a fleet of mixed machines any task may be redone on another instruction set, and must write the same bytes.

use std::collections::BTreeSet;
use std::process::{Command, Stdio};

use kestrel_search::Kernel;
use kestrel_task::{Exchange, JobSpec, Scoring, Stage};
use xxhash_rust::xxh3::Xxh3;

use crate::job::{File, Job, deal, spec};
use crate::queries::job_with_a_bot;
use crate::scouts::{assert_leads_change_nothing, scouted_shape};
use crate::shapes::{Random, SHAPES, Shape};

fn fingerprint(file: &File) -> u64 {
    let mut hash = Xxh3::new();
    hash.update(&file.parquet);
    for (key, batch) in &file.batches {
        hash.update(&key.to_le_bytes());
        for column in batch.columns().iter().map(|column| column.to_data()) {
            let values = column.child_data().first().unwrap_or(&column);
            hash.update(&values.len().to_le_bytes());
            hash.update(values.buffers()[0].as_slice());
        }
    }
    hash.digest()
}

/// A process chooses its kernel once, so the test below runs this in one for each.
#[test]
#[ignore = "only prints"]
fn print_fingerprints() {
    let fixed = SHAPES.into_iter().zip([70, 24, 3, 5, 2, 9, 17, 24, 4, 33, 24]);
    let fixed = fixed.map(|(shape, dim)| (shape, dim, 3000, Some(9), Stage::Scores));
    let chosen = [
        (Shape::Sheets, 24, 200_000, None, Stage::Scores),
        (Shape::Noise, 24, 20_000, None, Stage::Scores),
        // Only so many points get a probe sample.
        (Shape::Knots, 12, 1_300_000, None, Stage::Route),
    ];
    let (mut kinds, mut listed) = (BTreeSet::new(), BTreeSet::new());
    // Without a limit the exchange is direct.
    let limits = [Some(2.0), Some(2.0), None].into_iter().cycle();
    let divisions =
        limits.zip([(None, None), (None, Some(3)), (None, None), (Some(2), Some(2))].into_iter().cycle());
    for ((shape, dim, rows, regions, last), (max_replication, (segments, parts))) in
        fixed.chain(chosen).zip(divisions)
    {
        let scores = Some(if max_replication.is_some() { Scoring::Combined } else { Scoring::Lof });
        let spec = JobSpec { workers: 4, max_replication, segments, parts, scores, ..spec(7, regions) };
        let mut job = Job::run_through(last, deal(&shape.points(&mut Random(7), rows, dim), 3), spec);
        if last == Stage::Scores {
            assert_leads_change_nothing(&mut job, &format!("{shape:?}"));
        }
        job.disk.iter().for_each(|(id, file)| println!("= {shape:?} {rows} {id} {}", fingerprint(file)));
        job.outcomes.iter().for_each(|(task, output)| println!("= {shape:?} {rows} {task} {output:?}"));
        kinds.extend(job.disk.keys().map(|id| id.kind));
        listed.extend(job.graph.stages().iter().flat_map(|spec| spec.outputs.clone()));
    }
    for seed in 0..6 * SHAPES.len() {
        scouted_shape(seed)
            .disk
            .iter()
            .for_each(|(id, file)| println!("= {seed} {id} {}", fingerprint(file)));
    }
    for (at, shape) in SHAPES.into_iter().enumerate() {
        let job = job_with_a_bot(
            shape,
            24,
            [None, Some(3)][at % 2],
            [Exchange::Sketch, Exchange::Direct][at / 2 % 2],
        );
        job.disk.iter().for_each(|(id, file)| println!("= queries {shape:?} {id} {}", fingerprint(file)));
    }
    for kind in &listed {
        assert!(kinds.contains(kind), "no job here writes {kind:?}");
    }
}

#[test]
fn every_kernel_writes_the_same_files_of_every_kind() {
    let start = |(threads, kernel): (u32, Kernel)| {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--ignored", "--nocapture", "print_fingerprints"]).stdout(Stdio::piped());
        command.env("KESTREL_KERNEL", kernel.name()).env("RAYON_NUM_THREADS", threads.to_string());
        // One of them also sweeps whatever it can.
        command.env("KESTREL_SWEEP", if threads == 2 { "1" } else { "0" });
        (kernel, command.spawn().unwrap())
    };
    let mut first = None;
    for (kernel, child) in (1..).zip(Kernel::available()).map(start).collect::<Vec<_>>() {
        let output = child.wait_with_output().unwrap();
        assert!(output.status.success(), "the jobs failed with {kernel:?}");
        let text = String::from_utf8(output.stdout).unwrap();
        let lines: Vec<_> =
            text.lines().filter_map(|line| Some(line.split_once("= ")?.1.to_owned())).collect();
        let first = first.get_or_insert_with(|| lines.clone());
        assert!(lines.len() > 1000);
        lines.iter().zip(&*first).for_each(|(line, expected)| assert_eq!(line, expected, "with {kernel:?}"));
        assert_eq!(lines.len(), first.len());
    }
}
