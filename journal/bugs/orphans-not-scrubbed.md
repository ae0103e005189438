# Orphans were not scrubbed

**How it showed.** A bit was flipped in one copy of an orphan. `status` stayed clear for as long as the orphan waited, so the other holder's disk could be emptied by the manual's rule, and an acknowledged batch was lost.

**Cause.** The scrub read only the files that the catalog lists. The copies of an orphan are counted from listings, which read only footers.

**Fix.** Each node's scrub also reads the files of its orphans, each against its own checksum, so it needs no label. The store sets a corrupt file aside, as it does for any reader.
The file is then missing from the listing, so `status` counts it and the orphans' repair rebuilds it. A copy is checked as it is fetched, so a bad one cannot spread.
The scrub and the repair delete nothing themselves, and a copy replaces only one that claims the same checksum.

- **A file that the disk will not read** stays where it is, since it may recover. The node names it in its report, it stops counting, and another host gets a copy.
- **An orphan without a label** may be an earlier release's acknowledged batch. Each of its Parquet files that some node shows is now counted and repaired. Nothing can tell of one that has gone from every node,
  and `orphans copy` says so. With a label, `copy` now fails if it lacks a file, which the scrub may have set aside.
- **Labels** matter at a second restore, which takes the catalog's copy. Each pass reads one of a node's again, and its report says whether it has a good one.
  If fewer than two hosts have the label, or the mark that the folder was sealed, other holders are given them. A node that has a writer's mark also makes its own, which has no bytes to damage.

**Later.** A host that still had the writer's label of a result could be given no file of it, so with no other host to take one the file stayed short for good. Repair first hands its target the label, which etcd returns with
its records in another order, and the store refused other bytes under the same name. The name is a hash of the contents, so that refusal now counts as success
(`test_a_host_that_still_has_the_writers_label_of_a_result_is_given_the_file_that_it_lost`).

**What stays.** A flipped bit counts until the scrub reaches it, as in any file. So does an unreadable file, once more after its node has restarted.
A file of an orphan that has no copy left is not counted as short, since nothing could mend it: `adopt` and `copy` say that it is gone.

**Test.** `tests/cluster/repair/test_orphan_copies.py`. Its first four tests fail without the fix.

**Cost.** A round of the scrub is longer by the orphans' bytes, the scratch of an unfinished job included. An unfinished batch or result gets second copies too, and counts as short until it has them.
A node's report of an orphan has two more fields, which an earlier release ignores.
