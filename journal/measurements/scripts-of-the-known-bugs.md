# The scripts of the known bugs

Each known bug has a script that stages it on the real programs. A script that cannot stage its case has not passed.

| Commit | Scripts | Pass as they are | Show their bug | Stopped by a new rule | No verdict |
|---|---|---|---|---|---|
| a10d0195, on four cores at a load of 300 to 970 | 178 | 134 | 0 | 4 | 40, for load or lack of time |
| **b63b8344,** beside a full run of the tests | 178 | **174** | **0** | 4 | 0 |

Of the 178, 31 are of bugs that were open at `99d274fb`, and 147 of earlier ones. Some pass by a refusal that names the cause, as those of feeds without ids do. `own_etcd_refuses_compaction_unseen` ran with etcd 3.6.18, which it needs.

On b63b8344, `notice_waits_for_no_job_after_turnover` was not staged at the first try: its job did not miss the host that had left. We suspect the load, and did not show it. It passed on quiet cores.

The script of the [repair window](../designs/repair-window.md) ran once on each commit, with 16 hosts, a lease of 60 s, and two losses 17 s apart. No shard was lost.

## Stopped by a new rule

These four do not pass as they are. Nobody but their author has read the copies that ran on b63b8344.

| Script | Why it cannot run as it is | Its copy on b63b8344 |
|---|---|---|
| `two_catalogs_after_a_restore_with_a_longer_file`, `two_catalogs_after_an_interrupted_replace` | Their first restore is refused without a [write-off](../designs/write-offs.md). | It allows that refusal, and passes: the refused side acknowledges nothing. On a10d0195, a copy gave a false write-off for the first restore, and the second was refused. |
| `replacing_the_only_member_blocks_etcd_add` | Its restore leaves out two control hosts too. | It writes them off first, and passes. |
| `adoption_adds_points_twice` | Its table has [no ids](../designs/declared-identity.md). | It gives `--first-id 0` to both feeds. The job then fails and names the two batches, so the copy has no rows to count and gives no verdict. No point counts twice. |
