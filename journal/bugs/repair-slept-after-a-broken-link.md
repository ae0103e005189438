# Repair slept for minutes after a broken link

**Found by** testers of `ba6d3ef2`.

**How it showed.** Two hosts could not reach each other for two minutes, and one then died. Their files kept one copy for over a minute, and the loss of the other destroyed them.

**Cause.** The survivor had long taken its partner for lost. Each copy that it made was removed as spare, so it waited longer and longer, and the death changed nothing that it could see.

**Fix.** A copy that has to be made a second time is listed ahead of the unreachable holder, and so stays. No wait is longer than 15 periods. [The design](../designs/copies-that-travel-whole.md) has the options.

**Test.** `test_a_node_that_alone_cannot_reach_its_partner_gets_one_that_stays` in `tests/cluster/repair/test_sending.py`.

**Cost.** After such a link is mended, the files stay with their new holder.
