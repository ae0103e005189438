# On two hosts, a restore beside an empty disk could wait for ever

**Found by** the first test of a stand-in on two hosts.

**How it showed.** `restore` exited with 7, and the restored catalog waited for the other host to give up the old one.

**Cause.** For a moment, the restoring host reports the new generation while its old member still runs. The empty host took that for the last voter of two, and began to fill itself from the old member, under the new generation's number. Nothing then told it to stop.

**Fix.** A catalog that has not started fills nobody (`cold_start.last_voter`).

**Test.** `test_an_empty_disk_is_not_filled_from_a_member_that_a_restore_is_about_to_stop`.

**Cost.** None.
