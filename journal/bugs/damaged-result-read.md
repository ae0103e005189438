# A damaged result was read, or taken for a commit

**How it showed.** If a manifest omitted a file, `outliers` answered from the rest. Other damage gave exit 1, 3 or 5 in place of 12. A rerun
on Ray said "already committed" over a zeroed file, and failed for good on a report that was cut short.

**Cause.** Rows were counted only where there was no manifest, a listed file counted if it had its size, and nothing had a checksum.

**Fix.** Every report that `knn` or `export` writes has `checksums`. Readers always count the rows, compare the checksums before they
answer, and blame a file that cannot be decoded (`io/lake/integrity.py`). `verify` compares them last, since it can say more about a wrong
row, and judges files that the user has written again under other names by their values. A run that finds another's manifest checks it
likewise, and replaces it if it is damaged. The job's key now comes first in a manifest, so one that is cut short still keeps other jobs
away. One whose key cannot be read counts as absent.

**Test.** `tests/lake/test_damage.py`, and `test_a_rerun_mends_a_flipped_bit`.

**Cost.** The report has a new field. `outliers`, `neighbors` and `report` now read a folder through once, where they read about a fiftieth
of it, and so does a rerun that finds its job committed. Reading a job on a cluster is unchanged. A result from an earlier release has no
checksums, so a changed value in it shows only to `verify`. The report has no checksum of its own.
