# Labels were saved late, and neither checked nor repaired

**How it showed.** A job that committed just before a restore could not be adopted, and its id then gave other rows. A dropped batch whose
kept columns a result read lost its label when it was moved. One flipped bit in a label made its node die at each start.

**Cause.** Nodes copied a label from etcd after the commit, only from a live record, and never read it again until a restore.

**Fix.** The writer stores the label in the folder, on two hosts, before the transaction that seals it. A node still makes its own from the
catalog, now also from the record of a dropped batch, and only then removes the writer's. So labels follow the first files of a folder
wherever repair takes them. Each has a checksum. A node reads all of its own when it joins, and one more in each pass, and writes again any
that is damaged, missing or from an earlier release. A damaged label is passed over in a report, and another holder's serves.

**Test.** `test_a_result_is_adopted_though_no_node_saw_its_commit_or_a_label_is_damaged` in `tests/cluster/restore/test_across_a_restore.py`;
`test_a_damaged_or_missing_label_is_written_again` and `test_a_dropped_batch_that_a_result_reads_takes_its_label_along` in
`tests/cluster/repair/test_collection.py`.

**Cost.** Two more fsyncs before each acknowledgement and commit, of up to a few megabytes for a large job. Labels have a new field, which
earlier releases pass over. An ingest or job that a restore cut short between its label and its record can be adopted, though it was never
confirmed.
