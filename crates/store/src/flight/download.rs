//! The client's side of `DoGet`.

use std::time::Duration;

use arrow_flight::{FlightData, Ticket};
use arrow_schema::SchemaRef;
use bytes::Bytes;
use tonic::Streaming;

use super::Held;
use super::connection::Connection;
use super::wire::{self, Get, Opening};
use crate::draft::Draft;
use crate::frame::{Frame, decode_schema};
use crate::index::Index;
use crate::{Checksum, ErrorKind, Folder, Name, Result, Sealed, Sections};

/// A peer's word for a blob's length reserves no more than this.
const RESERVED_BYTES_MAX: u64 = 1 << 30;

/// A peer reports a stuck disk itself. If it sends no batch for this long all the same, another copy is tried.
const STALL: Duration = Duration::from_secs(60);

/// The outer error ends the whole stream; the inner, one file.
type FileResult<T> = Result<Result<T>>;

struct Download(Streaming<FlightData>);

impl Download {
    async fn start(connection: &Connection, get: &Get) -> Result<Self> {
        let ticket = connection.request(Ticket::new(wire::encode(get)));
        Ok(Self(connection.flight().do_get(ticket).await?.into_inner()))
    }

    async fn of_file(connection: &Connection, name: &Name, checksum: Option<Checksum>) -> Result<Self> {
        Self::start(
            connection,
            &Get { files: vec![(name.clone(), checksum)], key: None, holders: Vec::new() },
        )
        .await
    }

    async fn opening(&mut self) -> FileResult<(Opening, Bytes)> {
        let message = self.message().await?;
        let opening: Result<Opening> = wire::decode(&message.app_metadata)?;
        Ok(opening.map(|opening| (opening, message.data_header)))
    }

    async fn frame(&mut self) -> FileResult<Frame> {
        let message = self.message().await?;
        if wire::is_frame(&message) {
            return message.try_into().map(Ok);
        }
        let note: Result<Opening> = wire::decode(&message.app_metadata)?;
        note.err().map(Err).ok_or_else(|| wire::invalid("a file ends early"))
    }

    /// Files that are asked for together mostly have one schema, which is then decoded once.
    async fn sections(&mut self, last_schema: &mut Option<(Bytes, SchemaRef)>) -> FileResult<Sections> {
        let (opening, message) = match self.opening().await? {
            Ok((opening, _)) if opening.frames == 0 => return Ok(Ok(Sections::default())),
            Ok(opened) => opened,
            Err(error) => return Ok(Err(error)),
        };
        let known = last_schema.take().filter(|(last, _)| *last == message).map(|(_, schema)| schema);
        let schema = known.map_or_else(|| decode_schema(&message), Ok)?;
        *last_schema = Some((message, schema.clone()));
        let mut sections = Sections::default();
        for _ in 0..opening.frames {
            match self.frame().await? {
                Ok(frame) => sections.push(&frame, &schema)?,
                Err(error) => return Ok(Err(error)),
            }
        }
        Ok(Ok(sections))
    }

    async fn message(&mut self) -> Result<FlightData> {
        let message = tokio::time::timeout(STALL, self.0.message()).await;
        let message = message.map_err(|_| ErrorKind::Unreachable.because("it answers, but sends no data"))?;
        message?.ok_or_else(|| ErrorKind::Unreachable.because("the stream ends early"))
    }

    /// Reads to the end: a stream dropped before then is reset, and servers limit resets.
    async fn finish(mut self) {
        let _ = self.0.message().await;
    }
}

/// What each file holds under `key`.
pub async fn sections(connection: Connection, held: &[Held], key: u32) -> Result<Vec<Result<Sections>>> {
    let (files, holders) = held.iter().map(|file| ((file.name.clone(), None), file.node.clone())).unzip();
    let mut download = Download::start(&connection, &Get { files, key: Some(key), holders }).await?;
    let (mut found, mut last_schema) = (Vec::with_capacity(held.len()), None);
    for _ in held {
        found.push(download.sections(&mut last_schema).await?);
    }
    download.finish().await;
    Ok(found)
}

pub async fn blob(connection: Connection, name: &Name, checksum: Option<Checksum>) -> Result<Vec<u8>> {
    let mut download = Download::of_file(&connection, name, checksum).await?;
    let (opening, schema) = download.opening().await??;
    let mut index = Index::new(schema)?;
    if !index.is_blob() {
        return Err(ErrorKind::Invalid.because("not a blob").about(name));
    }
    let mut blob = Vec::with_capacity(opening.stat.bytes.min(RESERVED_BYTES_MAX) as usize);
    for _ in 0..opening.frames {
        let frame = download.frame().await??;
        index.push(&frame)?;
        blob.extend_from_slice(&frame.chunk()?);
    }
    download.finish().await;
    index.stat().expect(checksum.or(Some(opening.stat.checksum)))?;
    Ok(blob)
}

/// Streams a file of either shape to `folder`. The calling thread writes to the disk.
pub async fn copy(
    connection: Connection,
    name: &Name,
    checksum: Checksum,
    folder: &Folder,
) -> Result<Sealed> {
    let mut download = Download::of_file(&connection, name, Some(checksum)).await?;
    let (opening, schema) = download.opening().await??;
    let mut draft = Draft::create(folder, name, &schema)?;
    for _ in 0..opening.frames {
        draft.append(&download.frame().await??)?;
    }
    download.finish().await;
    let sealed = draft.seal()?;
    sealed.stat().expect(Some(checksum))?;
    Ok(sealed)
}
