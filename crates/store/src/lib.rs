//! Immutable checksummed files, on disk and over Arrow Flight. Knows nothing of jobs.
//!
//! Every stored file is an Arrow IPC file whose footer lists a key and a checksum for each record
//! batch, so one key can be read, verified and served without decoding it or touching the rest.
//! A *blob* (Parquet, JSON) is the same thing with one column of bytes, cut into chunks.
//!
//! A [`Folder`] is one node's disk. A [`Server`] offers it to other nodes, and a [`Client`] calls them.

#![deny(missing_docs)]

mod draft;
mod error;
pub mod failpoint;
mod file;
mod flight;
mod flush;
mod folder;
mod frame;
mod index;
mod lookup;
mod name;
mod scan;
mod sync;
mod uncached;
mod watch;

pub use draft::{BlobWriter, Durability, Sealed};
pub use error::{ErrorKind, Result, StoreError};
pub use flight::{Client, Credentials, Gate, Held, Peer, Server, ServerConfig, Stop, Upload};
pub use flush::{Flush, Flusher};
pub use folder::{Folder, Listed, Space};
pub use frame::{Sections, section_bytes};
pub use index::{Checksum, Stat};
pub use lookup::{IDS_READ_MAX, ROWS_READ_MAX, Row};
pub use name::Name;
pub use scan::{LooseHasher, Packed, Scan, Scanned};
pub use uncached::read_uncached;
pub use watch::{Stepping, Watch};
