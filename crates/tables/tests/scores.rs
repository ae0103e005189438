//! Scores join their rows in two ways, which must give one file.

use std::fs::File;
use std::io::{Read, Seek, Write};

use bytes::Bytes;
use kestrel_tables::{
    Reason, ResultWriter, Rows, Score, ScoreNotes, StoredRows, attach_columns, encode_group, fill_scores,
    write_scores,
};

const K: usize = 7;
/// The first takes several pages.
const GROUPS: [usize; 3] = [12_000, 1, 300];

fn numbers(count: usize) -> Vec<f32> {
    (0..count).map(|at| (at as f32).sqrt()).collect()
}

fn rows(leaves_room: bool) -> Vec<u8> {
    let mut file = Vec::new();
    let mut writer = ResultWriter::new(&mut file, leaves_room).unwrap();
    for count in GROUPS {
        let ids: Vec<u64> = (0..count as u64).collect();
        let slots: Vec<u32> = (0..count * K).map(|at| (at % count) as u32).collect();
        let rows = Rows {
            k: K,
            flip: Default::default(),
            ids: &ids,
            slots: &slots,
            dictionary: &ids,
            distances: &numbers(count * K),
        };
        writer.append(encode_group(rows)).unwrap();
    }
    writer.finish().unwrap();
    file
}

fn scores(groups: [usize; 3]) -> Bytes {
    let mut file = Vec::new();
    let score =
        |value: f32| Score { value, reason: if value.fract() == 0.0 { Reason::Local } else { Reason::Far } };
    let groups = groups.map(|count| Vec::from_iter(numbers(count).into_iter().map(score)));
    write_scores(
        &mut file,
        &groups.each_ref().map(Vec::as_slice),
        ScoreNotes { members: Some(&[(3..40, 1)]), ranks: None },
    )
    .unwrap();
    file.into()
}

fn on_disk(bytes: &[u8]) -> File {
    let mut file = tempfile::tempfile().unwrap();
    file.write_all(bytes).unwrap();
    file
}

#[test]
fn filling_in_place_equals_splicing() {
    let (mut file, mut filled, mut spliced) = (on_disk(&rows(true)), Vec::new(), Vec::new());
    fill_scores(&file, &scores(GROUPS)).unwrap();
    file.rewind().unwrap();
    file.read_to_end(&mut filled).unwrap();
    attach_columns(&Bytes::from(rows(false)), &scores(GROUPS), &mut spliced).unwrap();
    assert!(filled == spliced);
}

#[test]
fn scores_that_do_not_fit_are_refused() {
    assert!(fill_scores(&on_disk(&rows(false)), &scores(GROUPS)).is_err());
    assert!(fill_scores(&on_disk(&rows(true)), &scores([12_000, 2, 299])).is_err());
}

#[test]
fn lists_come_back_from_memory_and_from_disk() {
    let files = [StoredRows::in_memory(rows(false).into()), StoredRows::on_disk(on_disk(&rows(true)))];
    for file in files.map(Result::unwrap) {
        for (group, count) in GROUPS.into_iter().enumerate() {
            let last: Vec<f32> = numbers(count * K).chunks(K).map(|list| list[K - 1]).collect();
            assert_eq!(file.last_distances(group, K).unwrap(), last);
            let (dictionary, slots) = (file.dictionary(group).unwrap(), file.slots(group).unwrap());
            let ids = slots.iter().map(|&slot| dictionary[slot as usize]);
            assert!(ids.eq((0..count * K).map(|at| (at % count) as u64)));
        }
    }
}
