//! One record batch, as its Arrow IPC message: the unit that is checksummed, stored and sent.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use arrow_array::RecordBatch;
use arrow_buffer::Buffer;
use arrow_ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteOptions, StreamEncoder};
use arrow_ipc::{FieldNode, MessageHeader, MetadataVersion};
use arrow_schema::{DataType, Field, Schema, SchemaRef};
use bytes::Bytes;
use flatbuffers::FlatBufferBuilder;
use twox_hash::XxHash3_64;

use crate::{ErrorKind, Result};

/// Twice what tasks may write in one batch. It bounds every buffer that a file or a peer can ask for.
pub(crate) const FRAME_BYTES_MAX: usize = 32 << 20;
/// Small enough to stay in the L2 cache from checksum to cipher.
pub(crate) const CHUNK_BYTES: usize = 512 << 10;
/// Arrow's least alignment. Its default, 64, would pad the smallest sections by half.
pub(crate) const ALIGNMENT: usize = 8;

pub(crate) static BLOB_SCHEMA: LazyLock<Schema> =
    LazyLock::new(|| Schema::new(vec![Field::new("kestrel.blob", DataType::UInt8, false)]));

#[derive(Clone, Debug)]
pub(crate) struct Frame {
    pub key: u32,
    /// The message's flatbuffer, padded.
    pub header: Bytes,
    pub body: Bytes,
    pub checksum: u64,
}

impl Frame {
    pub fn new(key: u32, header: Bytes, body: Bytes) -> Self {
        let checksum =
            XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot_with_seed(key.into(), &header), &body);
        Self { key, header, body, checksum }
    }

    /// A frame from a disk or a peer.
    pub fn verified(key: u32, header: Bytes, body: Bytes, expected: u64) -> Result<Self> {
        let frame = Self::new(key, header, body);
        if frame.checksum != expected {
            return Err(
                ErrorKind::Corrupt.because(format_args!("a batch under key {key} fails its checksum"))
            );
        }
        Ok(frame)
    }

    pub fn of_batch(key: u32, batch: &RecordBatch) -> Result<Self> {
        let (dictionaries, message) = IpcDataGenerator::default()
            .encode(batch, &mut DictionaryTracker::new(true), &options(), &mut Default::default())
            .map_err(|error| ErrorKind::Invalid.because(error))?;
        if !dictionaries.is_empty() {
            return Err(ErrorKind::Invalid.because("a section cannot use dictionaries"));
        }
        Ok(Self::new(key, padded(message.ipc_message), message.arrow_data.into()))
    }

    /// A piece of a blob. The message is built by hand so that its body is `chunk` itself, not a copy.
    pub fn of_chunk(chunk: Bytes) -> Self {
        let length = chunk.len() as i64;
        let body = if chunk.len().is_multiple_of(ALIGNMENT) { chunk } else { padded(chunk.into()) };
        let mut builder = FlatBufferBuilder::new();
        let batch = arrow_ipc::RecordBatchArgs {
            length,
            nodes: Some(builder.create_vector(&[FieldNode::new(length, 0)])),
            buffers: Some(
                builder.create_vector(&[arrow_ipc::Buffer::new(0, 0), arrow_ipc::Buffer::new(0, length)]),
            ),
            ..Default::default()
        };
        let message = arrow_ipc::MessageArgs {
            version: MetadataVersion::V5,
            header_type: MessageHeader::RecordBatch,
            header: Some(arrow_ipc::RecordBatch::create(&mut builder, &batch).as_union_value()),
            bodyLength: body.len() as i64,
            ..Default::default()
        };
        let message = arrow_ipc::Message::create(&mut builder, &message);
        builder.finish(message, None);
        Self::new(0, padded(builder.finished_data().to_vec()), body)
    }

    pub fn bytes(&self) -> usize {
        self.header.len() + self.body.len()
    }

    /// The inverse of [`Self::of_chunk`].
    pub fn chunk(&self) -> Result<Bytes> {
        match usize::try_from(self.message()?.length()) {
            Ok(length) if length <= self.body.len() => Ok(self.body.slice(..length)),
            _ => Err(ErrorKind::Invalid.because("a chunk is longer than its body")),
        }
    }

    /// Shares the body's memory, unless that is misaligned.
    pub fn batch(&self, schema: &SchemaRef) -> Result<RecordBatch> {
        let (body, schema) = (Buffer::from(self.body.clone()), Arc::clone(schema));
        let version = &MetadataVersion::V5;
        arrow_ipc::reader::read_record_batch(&body, self.message()?, schema, &HashMap::new(), None, version)
            .map_err(|error| ErrorKind::Invalid.because(error))
    }

    fn message(&self) -> Result<arrow_ipc::RecordBatch<'_>> {
        let message = arrow_ipc::root_as_message(&self.header).ok();
        let batch = message.and_then(|message| message.header_as_record_batch());
        batch.ok_or_else(|| ErrorKind::Invalid.because("a message is not an Arrow record batch"))
    }
}

/// What one file holds under one key.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sections {
    /// In the order in which they were written.
    pub batches: Vec<RecordBatch>,
    /// The sum of their [`section_bytes`].
    pub bytes: u64,
}

impl Sections {
    pub(crate) fn push(&mut self, frame: &Frame, schema: &SchemaRef) -> Result<()> {
        self.batches.push(frame.batch(schema)?);
        self.bytes += frame.bytes() as u64;
        Ok(())
    }
}

/// What `batch` takes in a file and on the wire, found without copying it.
pub fn section_bytes(batch: &RecordBatch) -> Result<u64> {
    let measure = || {
        let mut encoder = StreamEncoder::try_new_with_options(batch.schema_ref(), options())?;
        // The first call also yields the schema.
        encoder.encode(batch)?;
        encoder.encode(batch)
    };
    let pieces = measure().map_err(|error| ErrorKind::Invalid.because(error))?;
    Ok((pieces.iter().map(Buffer::len).sum::<usize>() - crate::index::PREFIX_BYTES) as u64)
}

pub(crate) fn encode_schema(schema: &Schema) -> Bytes {
    let mut tracker = DictionaryTracker::new(true);
    let generator = IpcDataGenerator::default();
    padded(generator.schema_to_bytes_with_dictionary_tracker(schema, &mut tracker, &options()).ipc_message)
}

pub(crate) fn decode_schema(message: &[u8]) -> Result<SchemaRef> {
    let schema = arrow_ipc::convert::try_schema_from_flatbuffer_bytes(message);
    schema.map(Arc::new).map_err(|error| ErrorKind::Invalid.because(error))
}

fn options() -> IpcWriteOptions {
    IpcWriteOptions::try_new(ALIGNMENT, false, MetadataVersion::V5).expect("8 is a legal alignment")
}

fn padded(mut bytes: Vec<u8>) -> Bytes {
    bytes.resize(bytes.len().next_multiple_of(ALIGNMENT), 0);
    bytes.into()
}
