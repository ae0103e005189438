# A busy client waited five seconds for a leader of etcd that was gone

**Found by** a developer, who looked for [the five seconds that the main job had lost](../measurements/checks-of-the-final-code.md#what-all-the-fixes-cost).

**How it showed.** On 12 nodes, a job whose lost rack had etcd's leader, but not the coordinator, often stood idle for over four seconds between its last task and its commit. `91b70f1` does the same.

**Cause.** A follower passes a write on to its leader, and never answers if that leader is gone. So the client gives a request up once its *route*, which is a member and a term, has changed.
But it learned the term only from a probe, and it sends no probe while other requests succeed. A coordinator always has others, so its lost request waited out its timeout of five seconds.

| A write, sent as the leader is paused | Given up after, in three tries |
|---|---|
| By a quiet client | 1.1 to 1.7 s |
| By a client that also reads five times a second | 5.0 s |

**Fix.** The client takes the term from the answer to each transaction, and to its periodic check of the member (`crates/python/src/etcd/failover.rs`). It sends no further request for that.

**What did not work.** With the term from transactions alone, one job of three still waited. We take it that renewals kept the route fresh there, and that the check, which saw the new term, dropped it.
With both, none of eight did. But those ran on busy cores, so their last tasks outlasted most of the election.

**Test.** `test_a_write_that_went_to_a_lost_leader_is_given_up_though_other_requests_succeed` in `tests/cluster/etcd/test_etcd_client.py`. It covers the transactions, and not the check.

**Cost.** A busy client's write that is under way in an election is now called unknown as soon as a quiet client's is, even if it would have been answered a moment later.

## The search for the five seconds

`bench/main_job.py` ran with 3M points on 12 nodes in six racks, and destroyed the rack that had a chosen role. The machine was busy. These are the seconds from submit to commit:

| The lost rack had | `91b70f1` | Before this fix |
|---|---|---|
| The coordinator | 4.6, 5.3 | 4.9, 4.5 |
| The coordinator and etcd's leader | 7.0, 6.6 | 6.1 |
| Only etcd's leader | 8.6, 9.5 | 6.6, 6.1, 10.8 |

So takeovers have not become slower at this size. Twelve jobs that lost a rack of three hosts showed no long wait either, nor did five that lost the same rack again and again.
The wait for receipts is not taken for one rack. No coordinator was unseated without cause.
In the simulation, 480 jobs that lose five hosts of 30 take the same mean time, to 0.01 s, under the schedulers of `872cf07e` and of today. Those jobs had no room under their limit.

**This does not explain the regression.** The wait has the right length, and makes a job idle, but the release has it too. At 30 nodes the later jobs of a run were slow as well, when etcd's leader should long have left the lost rack.
We did not run 30 nodes. The next measurement should note, for each job, whether its rack had the coordinator, etcd's leader or Ray's head, and keep the coordinator's log.
