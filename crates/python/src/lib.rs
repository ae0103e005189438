//! Python bindings: the module `kestrel._native`. Each area has a module here, and all that Python sees is listed below.

#![deny(missing_docs)]

mod allocator;
mod buffers;
mod call;
mod certificates;
mod etcd;
mod floats;
mod fork;
mod index;
mod input;
mod local;
mod pool;
mod redundancy;
mod results;
mod schedule;
mod sizing;
mod store;
mod worker;

/// Keeps freed memory for the next task, where the system's allocator would fault it in again.
#[global_allocator]
static ALLOCATOR: fork::Allocator = fork::Allocator;

#[pyo3::pymodule]
mod _native {
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::allocator::release_freed_memory;
    #[pymodule_export]
    use crate::certificates::{new_authority, new_identity};
    #[pymodule_export]
    use crate::etcd::{EtcdClient, EtcdError};
    #[pymodule_export]
    use crate::floats::DefaultFloats;
    #[pymodule_export]
    use crate::index::{Index, kernels};
    #[pymodule_export]
    use crate::input::{Input, hash_blocks, hash_keys, hash_loosely, shard_digest};
    #[pymodule_export]
    const HASHED_BLOCK_BYTES: usize = kestrel_tables::HASHED_BLOCK_BYTES;
    #[pymodule_export]
    use crate::local::{run_local, usable_cores};
    #[pymodule_export]
    use crate::redundancy::Redundancy;
    #[pymodule_export]
    use crate::results::{
        attach_columns, attach_columns_in_place, cast_ids, cast_ids_in_place, common_id_type, count_rows,
    };
    #[pymodule_export]
    use crate::schedule::{Schedule, can_plan};
    #[pymodule_export]
    use crate::sizing::effective_cores;
    #[pymodule_export]
    use crate::store::{
        Blob, DiskWatch, StoreClient, StoreError, StoreFolder, StoreServer, StoredFile, failpoint,
        inode_identity, read_uncached,
    };
    #[pymodule_export]
    use crate::worker::Worker;

    #[pymodule_init]
    fn init(module: &Bound<'_, PyModule>) -> PyResult<()> {
        // By default it hands blocks above 32 MiB straight back, and a region's arrays are all such blocks.
        mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, (16 << 20).into());
        crate::fork::register(module)?;
        module.add("TASK_FORMAT", kestrel_scheduler::protocol::TASK_FORMAT)?;
        module.add("__version__", env!("CARGO_PKG_VERSION"))
    }
}
