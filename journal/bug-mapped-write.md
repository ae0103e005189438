# A write through a memory map changed the input unseen

**How it showed.** `ingest` stored other points than it had hashed, and later said that it had the first ones. On tmpfs, `knn` gave an outlier another card's key.

**Cause.** A change was known by a file's times, and a write to a mapped page that is already dirty changes none.

**Fix.** Each file's bytes are hashed when it is opened, and again before anything is committed. `ingest` also decodes the shards that it sends, and requires the digest that it will record, which covers an array in memory and a change that is undone. Every input file is first flushed, so that on a disk the next mapped write sets its times.

**Still open.** On tmpfs, `knn` misses a mapped write that is exactly undone before it ends, as does `ingest` one to keys or kept columns alone. Only a check of every read against a hash of its block would see that.

**Test.** `test_a_write_through_an_open_memory_map_never_names_the_wrong_card`, `test_a_write_through_a_memory_map_is_noticed_even_if_it_is_undone` (expected to fail on tmpfs), `test_points_that_are_other_only_while_they_are_stored_add_nothing`.

**Cost.** `knn` reads its files two more times, and `ingest` three. Input that was just written is flushed to its disk.
