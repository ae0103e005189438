# A whole copyset sent its results to the coordinator's node

**How it showed.** At the full load on 400 machines, `finish` took 39 s, and 14 at the median. Three tasks waited 23 to 31 s for their second copies.
The next stage of the median region also began ten seconds after its `finish` had ended.

**Cause.** [Sparing busy nodes](../designs/owner-stages.md#the-schedule) had each sender choose the least busy node of its copyset, and all chose the same one. A node that runs the cluster owns no region, so it seemed the least busy of all.
The report names no mirrors. But with 20 racks that take the hosts in turn, those three nodes and the coordinator's make one copyset. So we infer that its one core took 1.4 GB while it should have been starting tasks.

**Fix.** Only the busiest node of a copyset is spared, so no node takes more than one extra result. Among nodes that are placed equally well, one that is kept from tasks is the last choice, in every stage.

**Test.** `no_node_takes_the_results_of_its_whole_copyset_and_one_that_is_kept_from_tasks_takes_none`, in the scheduler's simulation. Before the fix, one node took three results, and the one without a worker took two.

**Afterwards,** in one run on another 400 machines, `finish` took 29 s, and the longest wait for a copy was 5.6. From its start to the last score took 51 s, not 63.
Its last tasks now spend 11 to 20 s beyond their CPU time, presumably on the network. Some of them may be nodes that took two copies.

**What else we looked at in that report, and left.**

| Suspect | Finding |
|---|---|
| `finish` should send its copy as it writes. | It already does. The median task waited 0.1 s for it, and spent 8 s of its core on the network. |
| `refine` waits 3.6 s for its inputs. | The waits end at 4.4 s, just past the limit on a peer's silence, and a machine froze as the stage began. They are probably that machine's, and its rebuild hid them. |
| `answer` waits 2.3 s. | It sends and receives 100 MB, which costs those machines about 1.3 s. |
| `measure` and `answer` in the heaviest regions | They take twice the median's CPU time, and partly the same regions end both. Not changed here. |
