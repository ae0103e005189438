# A cluster founded on etcd 3.5.16 did not start on 3.6

**How it showed.** "membership: too many learner members in cluster". In a rolling upgrade the supervisor then took that for [a bad disk](etcd-taken-for-a-bad-disk.md).

**Cause.** etcd 3.5.1 to 3.5.19 do not write a learner's promotion to their database ([etcd's report](https://github.com/etcd-io/etcd/issues/19557)), and 3.6 reads its members from there.
Every member but the founder joins as a learner, so a cluster of three has two stale ones, and etcd allows one. 3.6.18 corrects them from its latest snapshot before it counts,
but from its log only afterwards. So by its source, the failure needs a promotion that no snapshot covers yet.

**A wrong guess.** We passed `--max-learners=5` to 3.6, so that it would get as far as its own correction. It then panicked: "failed to nodeToMember".
The limit is part of the replicated state machine. While a cluster is founded, two hosts ask to join at once, and the log keeps the request that was refused.
With a higher limit the replay accepted that one, and refused the later, real one. Members must never differ in that flag, nor may it change.

**Options.**

| Option | Verdict |
|---|---|
| Raise the limit. | See above. |
| Edit the database. | We would write etcd's private format, under a member's only copy. |
| Have each member join anew. | It spends the spare member three times, and a snapshot from an old leader brings the stale list along. |
| Refuse 3.5.1 to 3.5.19. | Clusters that run on them today would stop. |
| Let 3.6 refuse, change nothing, and name the step. | Chosen. One start of each member on a late 3.5 corrects the list. |

3.7 has no correction, and with one stale learner it would pass the count and believe it. So the supervisor does not start 3.7 on data whose members have reached only 3.5.

**What we ran.** Each kept its data. Only the restores set any aside.

| Hosts | Path |
|---|---|
| 3 | 3.5.16, refused by 3.7.5 and 3.6.18, then 3.5.37, 3.6.18, 3.7.5, refused by 3.5.16: one host at a time, and all together |
| 3 | 3.4.23, 3.5.16, 3.6.18; and 3.4.23, 3.6.18, 3.7.5; and 3.4.23, 3.7.5: all together |
| 2 | 3.5.16, 3.6.18, 3.7.5: all together |
| 3 | A backup from 3.5.16, restored on 3.6.18, and on 3.7.5 |

**Test.** `tests/cluster/etcd/test_etcd_versions.py` has the first row.
