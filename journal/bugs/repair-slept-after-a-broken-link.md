# Repair slept for minutes after a broken link

**Found by** testers of `ba6d3ef2`.

**How it showed.** Two hosts could not reach each other for two minutes, and one then died. Their files kept one copy for over a minute, and the loss of the other destroyed them.

**Cause.** The survivor had long taken its partner for lost. Each copy that it made was removed as spare, so it waited longer and longer, and the death changed nothing that it could see.

**Fix.** Once its copy has been removed, the sender asks the taker in each pass whether that still reaches the partner, and copies as soon as it does not. No wait is longer than 15 periods. [The design](../designs/copies-that-travel-whole.md) has the options.

**Test.** `test_a_node_that_cannot_reach_its_partner_rests_until_that_one_is_silent_to_others` in `tests/cluster/repair/test_sending.py`.

**Cost.** One small request a second for each partner behind a broken link. After a real loss, files that the first pass left wait up to two seconds more.
