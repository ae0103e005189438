# `backup` copied a damaged member of etcd over the last good backup

**Found by** an independent check of the operator's tools.

**How it showed.** One bit of a batch's record flipped on one member. `backup` exited with 0, and after its restore all three members had the damage.
Separately, `ETCDCTL_ENDPOINTS` in the shell made every backup fail.

**Cause.** It read only three kinds of record before it saved the member, straight to the file. Its children inherited the whole environment.

**Fix.** It reads every record before and after it saves a draft, has a second member confirm the hash of the database, and only then renames the draft.
The checksums alone would miss a damaged revision or a record from before checksums. No child process gets etcd's variables.

**A gap in that.** If the hosts replaced the damaged member between the save and the comparison, its sound successor agreed with the others, and the damaged draft became the backup.
We found it by running the tests with the hosts comparing every two seconds. All of a backup's reads, and a last one after the comparison, must now be answered by one member, known by its id.

**Test.** `test_a_backup_is_taken_from_a_sound_member_or_leaves_the_last_one_alone` in `tests/cluster/etcd/test_one_damaged_member.py`, and `test_backup_of_a_replaced_member.py` beside it.

**Cost.** A backup reads the catalog twice more, and two members hash it. None is made while a record is damaged on every member.
