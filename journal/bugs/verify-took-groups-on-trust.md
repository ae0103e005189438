# `verify` took a report's groups, and scaled scores, on trust

**Found by** an independent check of `verify`.

**How it showed.** A report with an invented group passed, and so did any scores of float64 that had been scaled.

**Cause.** Nothing computed groups again. The lists of a scaled result hold zeros or infinities, from which no score follows.

**Fix.** For a folder, and for a job with `--here`, `verify/groups.py` finds the linked sets, their anchors and the groups from the lists and the input. `verify/scaled.py` computes a scaled result's distances again, and hands those to the usual checks.

**What did not work.** Two ways to do it on the nodes were dropped on paper. Passing labels through the shuffle takes a round for each step of a group's diameter among the shares. Sending each share's parts to the coordinator is what [once outgrew its memory](groups-outgrew-the-coordinator.md), and a failed `verify` leaves a night without its list.

**Still open** on the nodes, where the verdict now says so. The union-find is shared by threads, so each worker would need every near-duplicate's id, and the verifier their links. Neither is bounded by a node's memory. A cap would leave the largest bots unchecked. That was not built.

**Test.** `tests/local/test_verified_groups.py`, `tests/cluster/verify/test_groups_of_a_job.py`, and `test_a_false_claim_of_the_report_is_caught`.

**Cost.** Three more passes over the result, one over its input, and about 50 bytes for each near-duplicate. With `--here` each pass fetches the files again. Groups of earlier definitions are not checked.
