# After a restore, jobs ran before the catalog was whole

**How it showed.** A job before the adoption had 500 of 1,000 acknowledged points. A client that kept repeating `run` got in before the
nodes had reported, and gave a committed id other rows. `run` exited with 0 for a restored record whose files had been deleted.

**Cause.** Only a new submission looked at the orphans, only for its own id, and it merely warned of nodes that had not reported.

**Fix.** `storage/completeness.py` refuses a submission while any node is unheard, while its id is an orphan's, and while its
dataset has an orphan that has a label or was sealed. An ingest that the restore cut short has neither, and a second copy of a live batch
adds nothing, so those hold nothing up. A repeated `run` of a committed job makes the first two checks, and sees that each file has a holder
that has been heard.

The commit checks again, and also that no batch was adopted meanwhile. A job that fails there gives up its pin, or its retry would leave out
the same batch.

At first one silent host was never waited for, since a label is on two. But a restore most often follows the loss of disks, and a batch whose other holder
came back empty was left out without a word. Having an empty disk say so was not enough: a disk that was set back, or emptied before the restore,
shows nothing. So every host is waited for.

A person overrules the wait with `kestrel orphans write-off HOST`. We chose that over an option of `run`, which a nightly script would have
to carry for as long as the hosts stayed away, and so through the next restore. It also takes a host that has since left `cluster.toml`.

**Test.** `tests/cluster/restore/test_across_a_restore.py`: `test_no_job_is_taken_while_the_nodes_are_unheard`,
`test_one_silent_host_is_waited_for_since_the_other_holder_may_have_lost_its_copy`, `test_hosts_that_have_been_taken_out_of_the_configuration_can_be_written_off`,
`test_no_job_leaves_out_a_batch_that_is_an_orphan`, `test_a_repeated_run_does_not_vouch_for_a_result_that_is_gone` and
`test_hosts_that_were_written_off_and_return_stop_a_job_that_lacks_their_batch`.

**Cost.** After a restore, jobs wait for every host and for a person, also for a single dead host, and for hosts named in `--without`. For a restore by etcd's own tools,
see [bug-own-etcd-restored-unnoticed.md](own-etcd-restored-unnoticed.md).
