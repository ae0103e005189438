//! Keeping what an attempt has fetched of an input that it could not complete, for the next attempt on this node.
//!
//! Every reader of a shuffle needs a piece from every node. If each threw its pieces away when one node died, that
//! loss would cost the whole shuffle again, and not its own share. The pieces wait on disk, since the memory is needed
//! meanwhile by the tasks that rebuild what was lost.

use std::collections::{BTreeMap, HashMap};
use std::sync::Mutex;

use kestrel_scheduler::protocol::AttemptId;
use kestrel_store::{Name, Sections};
use kestrel_task::Kind;

use super::Attempt;

/// What one file holds for a task.
pub struct Piece {
    pub sections: Sections,
    /// Whether it came from another node.
    pub is_remote: bool,
}

/// One attempt's pieces of one input. They lie in one file, each under the index of the file that it is from.
struct Parcel {
    attempt: AttemptId,
    name: Name,
    /// Each piece's index, its bytes as they were first counted, and whether it was remote.
    pieces: Vec<(u32, u64, bool)>,
}

/// By the job's folder, and the kind and key of the input.
#[derive(Default)]
pub struct Kept(Mutex<HashMap<(String, Kind, u32), Parcel>>);

impl Attempt<'_> {
    /// Returns whether the pieces could be stored.
    pub(super) fn keep_pieces(&self, kind: Kind, key: u32, pieces: &[(u32, &Piece)]) -> bool {
        let (folder, attempt) = (&self.assignment.folder, self.assignment.attempt);
        let Ok(name) = Name::new(&format!("{folder}/fetched-{attempt}-{}-{key}.arrow", kind as u32)) else {
            return false;
        };
        let sections =
            Vec::from_iter(pieces.iter().flat_map(|(index, piece)| {
                piece.sections.batches.iter().map(|batch| (*index, batch.clone()))
            }));
        if sections.is_empty() || self.worker.folder.write_sections(&name, &sections).is_err() {
            return false;
        }
        let pieces = pieces.iter().map(|(index, piece)| (*index, piece.sections.bytes, piece.is_remote));
        let parcel = Parcel { attempt, name, pieces: pieces.collect() };
        self.worker.kept.0.lock().unwrap().insert((folder.clone(), kind, key), parcel);
        true
    }

    /// What an earlier attempt kept of this input, by the index of its file. Nothing, unless all of it can be read.
    pub(super) fn take_pieces(&self, kind: Kind, key: u32) -> BTreeMap<u32, Piece> {
        let parcel = self.worker.kept.0.lock().unwrap().remove(&(self.assignment.folder.clone(), kind, key));
        let Some(Parcel { attempt, name, pieces }) = parcel else { return BTreeMap::new() };
        let read = |(index, bytes, is_remote)| {
            let sections = Sections { bytes, ..self.worker.folder.read_sections(&name, index).ok()? };
            Some((index, Piece { sections, is_remote }))
        };
        let pieces: Option<_> = pieces.into_iter().map(read).collect();
        // What is not deleted here is collected with the rest of the folder.
        let _ = self.worker.folder.delete(&name);
        self.reads().reused.extend(pieces.is_some().then_some(attempt));
        pieces.unwrap_or_default()
    }
}
