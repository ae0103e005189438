# `orphans copy` left part of a copy, and synced nothing

**How it showed.** A copy that ran out of room left `OUT` with a file cut short, and its repetition was refused because `OUT` existed. One that stopped between two files
would look whole to `ingest`. Nothing was synced, though the next step may be to discard the orphan.

**Cause.** It wrote straight into `OUT`, unlike `export`, and let the store's errors through.

**Fix.** It writes a hidden folder, syncs it and renames it. A file with no good copy is reported as lost, after the others are saved. A copy that is killed leaves
its hidden folder, `.OUT.partial-*`, which stands in nothing's way.

**Test.** `test_the_copy_of_an_orphan_leaves_no_short_file_and_can_be_repeated`, in `tests/cluster/repair/test_orphan_copies.py`.
