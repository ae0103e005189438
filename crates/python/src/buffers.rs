//! NumPy's memory, seen from Rust without a copy. Both views rest on one promise by the `kestrel` package: no Python code
//! touches an array while the engine is using it.
#![allow(unsafe_code)]

use bytes::Bytes;
use pyo3::buffer::{Element, PyBuffer};
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;

/// The bytes of a contiguous buffer, which stays exported for as long as they live.
pub fn borrowed(buffer: PyBuffer<u8>) -> PyResult<Bytes> {
    struct Exported(PyBuffer<u8>);

    impl AsRef<[u8]> for Exported {
        fn as_ref(&self) -> &[u8] {
            // SAFETY: the buffer is contiguous and not empty, and its owner may neither free nor resize it while it is exported.
            unsafe { std::slice::from_raw_parts(self.0.buf_ptr().cast(), self.0.len_bytes()) }
        }
    }

    match buffer.len_bytes() {
        0 => Ok(Bytes::new()),
        _ if buffer.is_c_contiguous() => Ok(Bytes::from_owner(Exported(buffer))),
        _ => Err(PyValueError::new_err("the array must be contiguous")),
    }
}

/// The items of a contiguous, writable buffer, which must overlap no other that is in use.
pub fn writable<T: Element>(buffer: &mut PyBuffer<T>) -> PyResult<&mut [T]> {
    match buffer.item_count() {
        0 => Ok(&mut []),
        _ if buffer.readonly() || !buffer.is_c_contiguous() => {
            Err(PyValueError::new_err("the array must be contiguous and writable"))
        }
        // SAFETY: `PyBuffer` has checked the items' type and alignment, and keeps the memory exported for this lifetime.
        count => Ok(unsafe { std::slice::from_raw_parts_mut(buffer.buf_ptr().cast(), count) }),
    }
}
