# A cut Iceberg manifest was read as a smaller one

**How it showed.** A manifest that had lost its last bytes gave a table with fewer rows, and exit 0. A cut manifest of deletes brought rows back. A cut manifest list could do either.

**Cause.** Avro has no mark at a file's end. PyIceberg stops without an error at the end of the data, and at a block that counts no records, which is how a tail of zeros reads.

**Fix.** `io/lake/iceberg_io.py` checks the very bytes that it hands to the library, so no manifest is fetched or decoded twice.

1. Every block of a manifest or a list must end in the header's marker. That finds every cut but one exactly between two blocks.
2. A manifest must have as many entries as its list counts. One that is shorter than `manifest_length` is refused too, unless the counts match exactly.
3. A list must count as many live files as the snapshot's `total-data-files` and `total-delete-files`, unless the parent snapshot had the same shortfall or `deleted-duplicate-files` explains it.

**A wrong guess.** The plan was to demand that a manifest have exactly its `manifest_length`, as the specification does. That would refuse tables that have lost nothing.
Spark's `rewrite_table_path` has changed the paths in a manifest and kept its old length ([apache/iceberg#16905](https://github.com/apache/iceberg/issues/16905)),
and iceberg-go has recorded the length before it flushed ([apache/iceberg-go#439](https://github.com/apache/iceberg-go/pull/439)).

**The totals.** Nothing records the length of a list, so only the summary can show a cut between its blocks.

| Option | Why not |
|---|---|
| Ignore the totals | A writer flushes whole blocks, so a crash is likely to leave just such a cut. |
| Demand them exactly | They are optional, and each is its parent's plus a difference. One bad commit leaves them wrong for good ([ClickHouse#111617](https://github.com/ClickHouse/ClickHouse/pull/111617)). |
| Compare rows too | A lost manifest already shows in the files, and a writer has miscounted rows ([ClickHouse#104321](https://github.com/ClickHouse/ClickHouse/issues/104321)). |

**Test.** `tests/lake/test_cut_logs.py` cuts each kind of file at and around every block's end, with and without a tail of zeros. It also reads sound tables with old lengths, no counts and wrong totals.
PyIceberg wrote them all, and the test altered them. None of Spark's was tried.
By hand, PyIceberg 0.7, 0.9 and 0.12 wrote random histories of appends, deletes and overwrites, and where they could of upserts, branches, rollbacks and expiry. All 1,513 states gave the library's own rows.

**Not covered.** A list that is cut between two blocks passes if there are no totals, or if a later commit was built on it. A sound table whose totals are too high is refused if its last commit made them so, or if that commit's parent has expired.
