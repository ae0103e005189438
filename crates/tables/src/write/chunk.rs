//! Column chunks built in memory, page by page, and the file that they are spliced into.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use parquet::basic::{Compression, Encoding};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::errors::ParquetError;
use parquet::file::metadata::{ColumnChunkMetaData, KeyValue};
use parquet::file::properties::WriterProperties;
use parquet::file::reader::ChunkReader;
use parquet::file::writer::{SerializedFileWriter, SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::{ColumnDescPtr, SchemaDescriptor};
use zstd::stream::raw::{CParameter, Encoder};

use crate::IdType;

const IN_MEMORY: &str = "writing to memory cannot fail";

/// Ids, and then a list for each `(name, element)`. No element is null, but they are declared
/// optional so that readers see the usual list type.
pub(super) fn schema(id_type: IdType, lists: &[(&str, &str)]) -> SchemaDescriptor {
    let list = |(name, element): &(&str, &str)| {
        format!("required group {name} (LIST) {{ repeated group list {{ optional {element}; }} }}")
    };
    let lists: String = lists.iter().map(list).collect();
    let text = format!("message schema {{ required {}; {lists} }}", id_field(id_type, "id"));
    SchemaDescriptor::new(Arc::new(parse_message_type(&text).expect("a valid schema")))
}

/// The declaration of a field of ids. Parquet stores the types below 32 bits in 32.
pub(super) fn id_field(IdType { is_signed, bits }: IdType, name: &str) -> String {
    format!("int{} {name} (INTEGER({bits},{is_signed}))", bits.max(32))
}

/// Compresses a page that comes in parts, giving each part an entropy code of its own.
pub(super) struct Compressor(Encoder<'static>);

impl Compressor {
    pub fn new() -> Self {
        let mut encoder = Encoder::new(1).expect(IN_MEMORY);
        // Only runs are worth matching, so a table that stays in the first cache is enough.
        encoder.set_parameter(CParameter::HashLog(8)).expect(IN_MEMORY);
        Self(encoder)
    }

    fn compress(&mut self, parts: &[&[u8]], size: usize) -> io::Result<Vec<u8>> {
        use zstd::stream::raw::{InBuffer, Operation, OutBuffer};
        let mut frame = Vec::with_capacity(zstd::zstd_safe::compress_bound(size) + 32 * parts.len());
        let mut out = OutBuffer::around(&mut frame);
        self.0.reinit()?;
        self.0.set_pledged_src_size(Some(size as u64))?;
        for part in parts {
            let mut part = InBuffer::around(part);
            while part.pos() < part.src.len() {
                self.0.run(&mut part, &mut out)?;
            }
            assert_eq!(self.0.flush(&mut out)?, 0, "the frame has room");
        }
        assert_eq!(self.0.finish(&mut out, true)?, 0, "the frame has room");
        Ok(frame)
    }
}

pub(super) struct ChunkBuilder<'a> {
    column: ColumnDescPtr,
    compressor: Option<&'a mut Compressor>,
    dictionary: Option<CompressedPage>,
    pages: Vec<CompressedPage>,
}

impl<'a> ChunkBuilder<'a> {
    pub fn new(column: ColumnDescPtr, compressor: Option<&'a mut Compressor>) -> Self {
        Self { column, compressor, dictionary: None, pages: Vec::new() }
    }

    /// The page's levels and values are `parts`, end to end.
    pub fn push_page(&mut self, entries: usize, encoding: Encoding, parts: &[&[u8]]) {
        let (buf, size) = self.join(parts);
        let page = Page::DataPage {
            buf,
            num_values: entries as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        self.pages.push(CompressedPage::new(page, size));
    }

    pub fn set_dictionary(&mut self, ids: &[impl bytemuck::Pod]) {
        self.set_plain_dictionary(ids.len(), bytemuck::cast_slice(ids));
    }

    /// `values` holds `count` values of the column's type, in Parquet's plain encoding.
    pub fn set_plain_dictionary(&mut self, count: usize, values: &[u8]) {
        let (buf, size) = self.join(&[values]);
        let page = Page::DictionaryPage {
            buf,
            num_values: count as u32,
            encoding: Encoding::PLAIN,
            is_sorted: false,
        };
        self.dictionary = Some(CompressedPage::new(page, size));
    }

    fn join(&mut self, parts: &[&[u8]]) -> (Bytes, usize) {
        let size = parts.iter().map(|part| part.len()).sum();
        let bytes = match &mut self.compressor {
            Some(compressor) => compressor.compress(parts, size).expect(IN_MEMORY),
            None => parts.concat(),
        };
        (bytes.into(), size)
    }

    pub fn finish(self, rows: usize) -> Chunk {
        let pages = || self.dictionary.iter().chain(&self.pages);
        let encodings = pages().map(CompressedPage::encoding).chain([Encoding::RLE]).collect();
        let mut sink =
            TrackedWrite::new(Vec::with_capacity(pages().map(|page| page.data().len() + 32).sum()));
        let mut writer = SerializedPageWriter::new(&mut sink);
        let dictionary = self.dictionary.map(|page| writer.write_page(page).expect(IN_MEMORY));
        let pages: Vec<_> =
            self.pages.into_iter().map(|page| writer.write_page(page).expect(IN_MEMORY)).collect();
        let bytes = Bytes::from(sink.into_inner().expect(IN_MEMORY));
        let codec =
            self.compressor.map_or(Compression::UNCOMPRESSED, |_| Compression::ZSTD(Default::default()));
        let metadata = ColumnChunkMetaData::builder(self.column)
            .set_compression(codec)
            .set_encodings(encodings)
            .set_num_values(pages.iter().map(|page| i64::from(page.num_values)).sum())
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size(
                dictionary.iter().chain(&pages).map(|p| p.uncompressed_size as i64).sum(),
            )
            .set_dictionary_page_offset(dictionary.as_ref().map(|_| 0))
            .set_data_page_offset(dictionary.map_or(0, |page| page.bytes_written as i64))
            .build()
            .expect(IN_MEMORY);
        Chunk { bytes, metadata, rows }
    }
}

pub(super) struct Chunk {
    pub bytes: Bytes,
    metadata: ColumnChunkMetaData,
    rows: usize,
}

impl Chunk {
    /// Reads one chunk of `rows` rows from `file`.
    pub fn copy_of(
        file: &impl ChunkReader,
        chunk: &ColumnChunkMetaData,
        rows: usize,
    ) -> Result<Self, ParquetError> {
        let (start, length) = chunk.byte_range();
        let metadata = (chunk.clone().into_builder())
            .set_dictionary_page_offset(chunk.dictionary_page_offset().map(|_| 0))
            .set_data_page_offset(chunk.data_page_offset() - start as i64)
            .build()?;
        Ok(Self { bytes: file.get_bytes(start, length as usize)?, metadata, rows })
    }
}

pub(super) struct FileWriter<W: Write + Send>(SerializedFileWriter<W>);

impl<W: Write + Send> FileWriter<W> {
    pub fn new(sink: W, schema: &SchemaDescriptor) -> io::Result<Self> {
        let properties = WriterProperties::builder().set_created_by("kestrel".into()).build();
        SerializedFileWriter::new(sink, schema.root_schema_ptr(), Arc::new(properties))
            .map(Self)
            .map_err(io_error)
    }

    pub fn append_group(&mut self, chunks: impl IntoIterator<Item = Chunk>) -> io::Result<()> {
        let mut group = self.0.next_row_group().map_err(io_error)?;
        for Chunk { bytes, metadata, rows } in chunks {
            let summary = ColumnCloseResult {
                bytes_written: metadata.compressed_size() as u64,
                rows_written: rows as u64,
                metadata,
                bloom_filter: None,
                column_index: None,
                offset_index: None,
            };
            group.append_column(&bytes, summary).map_err(io_error)?;
        }
        group.close().map(drop).map_err(io_error)
    }

    pub fn annotate(&mut self, pair: KeyValue) {
        self.0.append_key_value_metadata(pair);
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.0.finish().map(drop).map_err(io_error)
    }
}

/// Recovers the sink's own error, so that a full disk is still seen as one.
pub(super) fn io_error(error: ParquetError) -> io::Error {
    match error {
        ParquetError::External(cause) => cause.downcast().map_or_else(io::Error::other, |error| *error),
        other => io::Error::other(other),
    }
}
