# Idle strangers could lock everyone out of a store

**How it showed.** Callers with no credential finished the TLS handshake and fell silent. Once they held all of a node's descriptors, `outliers` failed for as long as they stayed.

**Cause.** The store kept every connection for ever, however many there were.

**Fix.** Connections that have shown no token may take a quarter of the descriptors, and 4,096 at most. So may those that have shown only the read-only one. A newcomer displaces the oldest
of its kind from the address that has the most (`crates/store/src/flight/visitors.rs`). A connection that has shown the token for writing is never displaced.

**Test.** `test_idle_strangers_cannot_use_up_the_descriptors` in `tests/test_store.py`.
