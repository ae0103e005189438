# The nodes of a cut-off host could succeed each other as coordinator

**How it showed.** A control host of five nodes won 13 elections of 15, against hosts of one node. A coordinator that reaches etcd but few stores makes way after 8 s, so its successor would most often be as cut off. The job's time without progress outlives a coordinator, and a run of such turns could fail a job that any other host would have committed.

**Cause.** Only the node that had left held back from the next election. The other nodes of its host did not, and those beside etcd's leader hear of a vacancy first.

**Fix.** When a coordinator goes, every node of its host holds back for a second (`hold_back` in `campaign`).

**Test.** `test_a_candidate_that_holds_back_leaves_the_seat_to_another`.

**Cost.** Where only one control host is running, a takeover waits a second longer.
