//! Python bindings: the module `kestrel._native`. Each area has a module here, with a `register`.

mod allocator;
mod buffers;
mod call;
mod certificates;
mod etcd;
mod index;
mod input;
mod local;
mod results;
mod schedule;
mod store;
mod worker;

use pyo3::prelude::*;

/// Keeps freed memory for the next task, where the system's allocator would fault it in again.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[pymodule]
fn _native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    // By default it hands blocks above 32 MiB straight back, and a region's arrays are all such blocks.
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_immediate_size, (16 << 20).into());
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    certificates::register(module)?;
    etcd::register(module)?;
    index::register(module)?;
    input::register(module)?;
    local::register(module)?;
    results::register(module)?;
    store::register(module)?;
    worker::register(module)?;
    schedule::register(module)?;
    Ok(())
}
