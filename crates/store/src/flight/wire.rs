//! What Kestrel puts in Flight's envelopes. Requests and notes are JSON; batches are as they are stored.
//!
//! * `DoGet` takes a [`Get`]. For each file in turn it yields an [`Opening`] and its batches, or an
//!   error in place of any of those, which ends that file only.
//! * `DoPut` takes a [`Put`] with the schema, the batches, and the checksum of the whole.
//! * `DoAction` takes a [`Command`].

use arrow_flight::FlightData;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tonic::{Code, Status};

use super::Peer;
use crate::frame::{FRAME_BYTES_MAX, Frame};
use crate::{Checksum, Durability, ErrorKind, Name, Result, Scan, Stat, StoreError};

/// It rises with the catalog's format too, so that a client of another format stores nothing.
pub const WIRE_VERSION: &str = "2";
pub const VERSION_HEADER: &str = "kestrel-version";
pub const CLUSTER_HEADER: &str = "kestrel-cluster";
pub const NODE_HEADER: &str = "kestrel-node";

/// The name in the certificate that all of a cluster's nodes share.
pub const TLS_NAME: &str = "kestrel";

pub const MESSAGE_BYTES_MAX: usize = FRAME_BYTES_MAX + 1024;
pub const REQUEST_BYTES_MAX: usize = 8 << 20;
pub const STREAM_WINDOW_BYTES: u32 = 2 << 20;
pub const STREAMS_PER_CONNECTION_MAX: u32 = 64;
/// Room for every stream's window, so that streams that wait cannot starve those that run.
pub const CONNECTION_WINDOW_BYTES: u32 = STREAM_WINDOW_BYTES * STREAMS_PER_CONNECTION_MAX;
pub const HTTP2_FRAME_BYTES: u32 = 128 << 10;
/// More than an Ethernet frame holds.
const PING_BYTES: usize = 1600;

#[derive(Serialize, Deserialize)]
pub struct Get {
    pub files: Vec<(Name, Option<Checksum>)>,
    /// `None` is every batch.
    pub key: Option<u32>,
    /// For each file, the node of the server's host that holds it. With none, the server holds them all.
    #[serde(default)]
    pub holders: Vec<String>,
}

/// Travels with the schema, which is left out if no batch under a key follows.
#[derive(Serialize, Deserialize)]
pub struct Opening {
    pub stat: Stat,
    pub frames: usize,
}

#[derive(Serialize, Deserialize)]
pub struct Put {
    pub name: Name,
    pub durability: Durability,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Command {
    Ping,
    Space,
    List(Option<Name>),
    Verify(Name),
    FindRow { files: Vec<(Name, Checksum)>, id: u64 },
    ReadRows { file: (Name, Checksum), positions: Vec<usize> },
    FindIds { file: (Name, Checksum), ids: Vec<u64> },
    ReadIds { file: (Name, Checksum), runs: Vec<(u32, u32)> },
    Scan { files: Vec<(Name, Checksum)>, scan: Scan },
    Confirm(Vec<(Name, Checksum)>),
    Copy { name: Name, checksum: Checksum, sources: Vec<Peer>, durability: Durability },
    Delete(Vec<Name>),
}

impl Command {
    /// A ping is padded with blanks, which JSON allows. A link with a wrong MTU passes only small packets, and so no work.
    pub fn to_bytes(&self) -> Bytes {
        let mut json = Vec::from(encode(self));
        if matches!(self, Self::Ping) {
            json.resize(PING_BYTES, b' ');
        }
        json.into()
    }
}

pub fn encode(value: &impl Serialize) -> Bytes {
    serde_json::to_vec(value).expect("wire types are plain data").into()
}

pub fn decode<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    // The reason may quote the input, and must fit in a header.
    serde_json::from_slice(json).map_err(|error| invalid(&format!("{:.300}", error.to_string())))
}

pub fn decode_request<T: DeserializeOwned>(json: &[u8]) -> Result<T> {
    if json.len() > REQUEST_BYTES_MAX { Err(invalid("it is too long")) } else { decode(json) }
}

pub fn invalid(reason: &str) -> StoreError {
    ErrorKind::Invalid.because(format_args!("malformed message: {reason}"))
}

/// A message with no batch.
pub fn note(value: &impl Serialize) -> FlightData {
    FlightData::new().with_app_metadata(encode(value))
}

/// Batches are told from notes by their header, since only a file's first note has one.
pub fn is_frame(message: &FlightData) -> bool {
    !message.data_header.is_empty()
}

impl From<Frame> for FlightData {
    fn from(frame: Frame) -> Self {
        let tag = [&frame.key.to_le_bytes()[..], &frame.checksum.to_le_bytes()].concat();
        Self::new().with_data_header(frame.header).with_data_body(frame.body).with_app_metadata(tag)
    }
}

impl TryFrom<FlightData> for Frame {
    type Error = StoreError;

    fn try_from(message: FlightData) -> Result<Self> {
        let tag = message.app_metadata.split_first_chunk();
        let tag = tag.and_then(|(key, checksum)| Some((*key, checksum.try_into().ok()?)));
        let (key, checksum) = tag.ok_or_else(|| invalid("a batch lacks its key and checksum"))?;
        let (key, checksum) = (u32::from_le_bytes(key), u64::from_le_bytes(checksum));
        Frame::verified(key, message.data_header, message.data_body, checksum)
    }
}

impl From<StoreError> for Status {
    fn from(error: StoreError) -> Self {
        let code = match error.kind {
            ErrorKind::Missing => Code::NotFound,
            ErrorKind::Corrupt => Code::DataLoss,
            ErrorKind::Conflict => Code::AlreadyExists,
            ErrorKind::Unreachable | ErrorKind::NotServing => Code::Unavailable,
            ErrorKind::Denied => Code::PermissionDenied,
            ErrorKind::WrongPeer | ErrorKind::Version => Code::FailedPrecondition,
            ErrorKind::Invalid => Code::InvalidArgument,
            ErrorKind::DiskFull => Code::ResourceExhausted,
            ErrorKind::Disk => Code::Internal,
            ErrorKind::Cancelled => Code::Cancelled,
        };
        Status::with_details(code, error.message, encode(&error.kind))
    }
}

impl From<Status> for StoreError {
    fn from(status: Status) -> Self {
        if let Ok(kind) = decode::<ErrorKind>(status.details()) {
            return kind.because(status.message());
        }
        // No store wrote this, so the transport did. Its last cause is the one that a person can use.
        let causes = std::iter::successors(std::error::Error::source(&status), |cause| cause.source());
        let cause = causes.last().map_or_else(|| status.message().to_owned(), ToString::to_string);
        let is_foreign = cause.contains("invalid peer certificate");
        if is_foreign { ErrorKind::WrongPeer } else { ErrorKind::Unreachable }.because(cause)
    }
}
