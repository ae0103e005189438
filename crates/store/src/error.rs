//! What went wrong, in the terms that decide whether to try another copy, repair one, or give up.

use std::{fmt, io};

use serde::{Deserialize, Serialize};

/// The outcome of any call to a store.
pub type Result<T> = std::result::Result<T, StoreError>;

/// Why a call failed. It crosses the network, so a caller can tell a lost file from a lost peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ErrorKind {
    /// The holder has no file of that name.
    Missing,
    /// A checksum failed. The holder has set the file aside, and will next call it missing.
    Corrupt,
    /// The name is taken by other bytes.
    Conflict,
    /// The peer refused the connection, dropped it or fell silent. A write may or may not have happened.
    Unreachable,
    /// The peer has not yet reconciled its disk with the catalog, or has found that it fails.
    NotServing,
    /// The token is wrong, or may only read.
    Denied,
    /// Another node, or another cluster, answers at that address.
    WrongPeer,
    /// The file or the peer comes from an incompatible release.
    Version,
    /// The request itself is at fault.
    Invalid,
    /// The holder's disk, or its quota, is full.
    DiskFull,
    /// The holder's disk failed in some other way, or is stuck.
    Disk,
    /// The caller raised its [`Stop`](crate::Stop).
    Cancelled,
}

impl ErrorKind {
    /// Whether the holder answered, and has no good copy.
    pub fn is_loss(self) -> bool {
        matches!(self, Self::Missing | Self::Corrupt | Self::Conflict)
    }

    pub(crate) fn because(self, message: impl fmt::Display) -> StoreError {
        StoreError { kind: self, message: message.to_string() }
    }
}

impl fmt::Display for ErrorKind {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(out)
    }
}

/// A failure, for code and for people.
#[derive(Clone, Debug, PartialEq, thiserror::Error, Serialize, Deserialize)]
#[error("{message}")]
pub struct StoreError {
    /// What a caller decides by.
    pub kind: ErrorKind,
    /// One line that names the file or the node.
    pub message: String,
}

impl StoreError {
    /// Says which file or node the error is about.
    pub fn about(self, subject: impl fmt::Display) -> Self {
        self.kind.because(format_args!("{subject}: {}", self.message))
    }

    /// One error for a file that no holder could supply. It is a loss only if it was one everywhere.
    pub(crate) fn of_all(errors: &[StoreError]) -> Self {
        let Some(first) = errors.iter().find(|error| !error.kind.is_loss()).or(errors.first()) else {
            return ErrorKind::Missing.because("no node holds it");
        };
        let messages: Vec<_> = errors.iter().map(|error| error.message.as_str()).collect();
        first.kind.because(messages.join("; "))
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind as Io;
        match error.kind() {
            Io::NotFound | Io::NotADirectory | Io::IsADirectory => ErrorKind::Missing.because("no such file"),
            Io::UnexpectedEof => ErrorKind::Corrupt.because("the file is cut short"),
            Io::StorageFull | Io::QuotaExceeded => ErrorKind::DiskFull.because("the disk is full"),
            _ => ErrorKind::Disk.because(error),
        }
    }
}
