# A damaged member of etcd was believed by whoever reached no other

**How it showed.** One bit was flipped in one running member of three. The other two were well.

| Case | What followed |
|---|---|
| A client reached only that member | `ingest` acknowledged a batch that the other two did not record. |
| That member had missed a batch, and the client and the coordinator reached no other | The coordinator's vote let the job begin without the batch. |
| `--etcd` listed two proxies that each lead to all three members | The damaged member's answer came through both, and won the vote. One answer could also mix the reads of two members. |

**Cause.** A vote counted addresses. And if just one answered, its word stood, since [to wait for a second](member-acted-alone.md) would have let one cut stop a client.
But a member that has gone its own way holds nothing that contradicts itself, so only another member can show it up.

**Fix.** In `cluster/etcd/majority.py`:

- A vote counts members, by the id in the header of each reply. All the reads of one answer must come from one member, and a read that reaches another is sent again.
  So is a first read that reaches a member which is already being asked, up to 16 times.
- The confirmation of a command, the start of each turn at a job, and the fingerprint for an earlier release's job need a second member (`seconded`).
  Without one, a command exits with 7 and the job waits. A member that answers that it cannot read a record will do, since it is then the damaged one.
- If the second member is out of reach, the control hosts ask it on the caller's behalf (`gateway.relays`). So a cut link, or a host that can call no other's member, still stops nothing.
  They only read, under the limits of the read-only credential.
- On the user's own etcd, the addresses that the members advertise are tried instead. One member is still believed if at most one listed address is silent:
  one fault can do that, and the rest may all lead to one member.

**Test.** These failed before. In `tests/cluster/etcd/test_one_damaged_member.py`: `test_a_batch_is_not_acknowledged_by_a_damaged_member_that_alone_answers`, `test_a_client_that_can_hear_of_no_second_member_says_so`
and `test_no_job_begins_on_a_member_that_has_missed_a_batch[one]`. In `test_migrated_jobs.py`: `test_one_member_behind_two_proxies_is_not_two_votes`, and the last case of the test after the next.
The test of the proxies replaces one that wanted them to have no vote, and looks at the vote's outcome instead.
`test_a_client_that_reaches_one_member_and_one_host_is_held_up_by_nothing` has what must go on.

**Cost.** None while two members answer. If one does, a command or a turn takes up to 7 s longer than that, where it took up to 5.
Where no second member can be heard by any way, commands fail and jobs wait that used to go on. So does a command whose change was made, if etcd then stays away for longer than its patience. Each is safe to repeat.
Control hosts serve one more page, `/catalog-of-member`. One of an earlier release lacks it, and counts as silent.

**What is left.** The user's own etcd, if `--etcd` lists fewer than three members: one address, two of which one is silent, or several that lead to one member.
Kestrel cannot tell that from an etcd that is well and offers no other way in, and the member's replies are the same as those of a sound one with another history.
To refuse would stop every such cluster, at once or on one fault. `test_a_batch_is_not_acknowledged_by_the_only_listed_member_alone` is expected to fail. [That has since been mended](one-listed-member-believed.md).

## A second member was needed where there was none, and was sought only once

**How it showed.** The user's own etcd was down to one member, as after a restore from a snapshot, and `--etcd` still listed three. Every command that writes exited with 7, and no job began.
And a client that could reach only one member exited with 7 if the hosts were silent for the two seconds in which it asked them.

**Cause.** Only the cluster's own etcd was asked how many members it has. The hosts were sought once, after the first round.

**Fix.** On either kind of etcd, no second member is needed if the one that answered is the only voter, by its id. A proxy that gives itself as the only member has no such id. The hosts are sought before each later round.

**Test.** `test_an_etcd_that_is_down_to_one_member_needs_no_second` and `test_hosts_that_were_silent_at_first_are_asked_again_for_a_second_member` failed before.
`test_a_proxy_that_gives_itself_as_the_only_member_is_not_believed` has what must still be refused.

**Cost.** Where no second member can be heard, the refusal comes a few seconds later.
