//! How other nodes help a region with its two long searches, without a copy of its index.
//!
//! ```text
//! owner                              helper                                  owner
//! lighten   the rounded index  ──▶   scout-search   the leads of a part ──▶  search   ranks them
//!                                    scout-match    the leads of a part ──▶  match    filters them
//! ```
//!
//! A scout only rules points out, so its *leads* hold all that the owner would have found. The owner *sifts* them with the
//! true vectors, and writes the very bytes that it would have written alone. So no later task can tell who searched, and a
//! scheduler may send scouts wherever it likes. The proofs are in `kestrel_search`'s `light.rs`, and in `exchange/matching.rs`.
//!
//! Positions mean nothing in another index, and a lead that is missing would lose a neighbour in silence. So leads are
//! *sealed* with a checksum of themselves, their task and what they were made from, and the owner fails if its own differs.

mod copy;
mod search;

pub use copy::{lighten, load_copy};
use kestrel_task::messages::Sealed;
pub use search::{lists_from_leads, scout_search};
use serde::Serialize;
use xxhash_rust::xxh3::Xxh3;

/// A hash of a value as a message would hold it.
pub fn checksum(value: &impl Serialize) -> u64 {
    struct Hashing(Xxh3);

    impl postcard::ser_flavors::Flavor for Hashing {
        type Output = u64;

        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.try_extend(&[byte])
        }

        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            self.0.update(bytes);
            Ok(())
        }

        fn finalize(self) -> postcard::Result<u64> {
            Ok(self.0.digest())
        }
    }

    postcard::serialize_with_flavor(value, Hashing(Xxh3::new())).expect("messages are plain data")
}

/// Ties a message to what it was made from.
pub fn seal<T: Serialize>(message: T, source: impl Serialize) -> Sealed<T> {
    Sealed { checksum: checksum(&(&message, source)), message }
}

/// The message, unless it has changed or was made from something else.
pub fn unseal<T: Serialize>(sealed: Sealed<T>, source: impl Serialize) -> Option<T> {
    let expected = seal(sealed.message, source);
    (expected.checksum == sealed.checksum).then_some(expected.message)
}
