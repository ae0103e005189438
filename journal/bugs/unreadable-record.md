# A record of etcd that was no longer JSON was called a bug

**How it showed.** The promise check flipped a bit that turned `}` into `|`. `batches` and `datasets` exited with 1, and a job failed with "a bug in the coordinator".

**Cause.** The client of etcd let the parser's error through.

**Fix.** It says that etcd is damaged, names the record, and exits with 7. A mirror that meets such a record loads again, where its thread would have ended.
A job for which no member can read its batches fails with that reason.

Callers take that error for silence, which two of them must not. `restore` would replace a working etcd without `--overwrite`, and the comparison of members
left out one that had garbled the list of members, so it was never replaced. Both now read only that record's key.

**Test.** `test_a_record_that_is_no_longer_json_is_called_damaged_and_ends_its_jobs` and `test_a_restore_does_not_take_an_unreadable_record_for_a_silent_etcd`
in `tests/cluster/etcd/test_one_damaged_member.py`, and `test_a_member_that_cannot_read_the_list_of_members_is_replaced_too` in `tests/cluster/etcd/test_etcd_corruption.py`.
For the mirror, `test_a_mirror_follows_again_once_an_unreadable_record_is_mended` in `tests/cluster/etcd/test_etcd_client.py`.

**Cost.** None.

**Later.** A record that was still JSON, but had lost the name of a field, gave exit 1. Records now [have a checksum](records-without-checksums.md).
