# A node that was slow, hung or full cost up to three times the bytes of a dead one

**How it showed.** On six hosts, one full disk took a job from 1.47 to 2.18 with only failed attempts redone. With a second fault another went from 1.48 to 2.91, of which 0.86 was copies of state.

**Cause.** In a job with segments or parts, a region left a node that could still be read by a copy of its state: the index, the lists and the matches. Those come to 0.4 to 0.7 for one region in six,
where the messages that they were made from come to 0.25. A move that could wait no longer paid that whatever the limit said. One that could wait was allowed the whole reserve, though it might rest on a false verdict of slowness.
And when a whole node died, its worker was missed first, so a copy was ordered from it, and counted, a moment before it was found dead.

**Fix.** State is copied only if that leaves room for the loss of a host, or is the cheaper way. Otherwise the new owner makes it again, as if the node had died. A node that has just lost its worker keeps its regions for a second.

**Test.** `a_limit_with_room_for_two_losses_holds_when_the_nodes_are_only_half_dead` and `no_state_is_copied_from_a_node_whose_worker_died_just_before_it`.
In a simulation of six hosts with a limit of 2.3, a full disk and a hung worker took a job of 1.61 to at most 3.05 before, and 2.21 after.

**Cost.** Making a region again takes longer than copying it. With [the next fix](recovery-spent-the-next-reserve.md), that simulated job of 23 s takes about 34 s with one hung worker where it took 30 s. A job with room, or with no limit, copies as before.
