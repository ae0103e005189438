# A member of etcd that died of a missing record was never replaced

**How it showed.** The check flipped one bit in the key of a record in one member's database. That member ended at each start with "range failed to find revision pair", and etcd stayed at two voters.

**Cause.** A member is replaced only if its last words suggest damage. Every panic did, but of etcd's fatal lines only those about its log, its snapshots and decoding.

**Fix.** The fatal lines in the sources of etcd 3.5 and 3.6 were listed. Those about a missing or undecodable record, a bucket, a database that cannot be opened or defragmented, and an unreadable schema now count too.
A refusal of the system, such as a full disk, still overrules them, and the same program must still run on an empty folder. That member is replaced after two failed starts, in 11 s.

Counting every fatal line was not chosen: a busy port, a bad certificate and a downgrade end in one too.

**Test.** Thirteen more cases of `test_only_a_crash_of_this_run_on_its_files_suggests_damage`, in `tests/cluster/etcd/test_etcd_program.py`. Only the first line was seen from a real member.

**Cost.** None. It remains a list, to which a later etcd may add.
