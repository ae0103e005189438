//! Why a task stopped, in the terms that decide what happens next.

use crate::FileId;

/// The outcome of anything that a task does.
pub type Result<T> = std::result::Result<T, TaskError>;

/// Why a task stopped. Each case calls for a different response from the scheduler.
#[derive(Clone, Debug, PartialEq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum TaskError {
    /// The user's data or options are at fault. One line, with the remedy. Retrying cannot help.
    #[error("{0}")]
    BadInput(String),
    /// The executor knows the shards' files or batches, and words the message for the user.
    #[error("id {id} appears in shard {} and in shard {}", shards[0], shards[1])]
    RepeatedId {
        /// The id that appears twice.
        id: u64,
        /// The two shards that hold it, which may be the same.
        shards: [u32; 2],
    },
    /// An input could not be read. It may be rebuilt from its lineage.
    #[error("cannot read {file}: {reason}")]
    Unreadable {
        /// The input.
        file: FileId,
        /// What its holders answered, in words for the user.
        reason: String,
    },
    /// An output could not be stored. Another node may do better.
    #[error("{0}")]
    Storage(String),
    /// A file passed its checksum but is not what its producer writes: a bug, never an answer.
    #[error("malformed {0}")]
    Malformed(String),
    /// The attempt was told to stop, since its outputs are no longer needed.
    #[error("cancelled")]
    Cancelled,
}
