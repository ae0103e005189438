# Long lists with neighbours in other regions took nine times `--memory`

**How it showed.** At k = 1,000 and a limit of 128 MiB, 60,000 points with 3,600 missing values written as -9999 peaked at 1,130 MiB. A dense group in a cloud, in eight regions, peaked at 488.

**Cause.** A remote point kept up to 8k + 16 candidates in each of the receiver's segments, with a level or a distance for each, although it can use k in all. And the planner's figure for a task left out the pairs that other regions find.

**Fix.** No shortlist over 256 is stored, and a point keeps only its nearest k as the segments go by (`Least`). The probes count each region's pairs abroad, with k from every region in reach where a list ends among ties.
The plan takes segments until those fit, or is refused. The two cases now peak at 129 MiB and 111, with the interpreter.

**Partly open.** A probe lists only the points nearer than some of the sample's. In a far group of a little under k points it sees only its own group, so the plan does not expect that group's pairs. 30,000 such points grow by 175 MiB
under a limit of 128, where they grew by 910. Telling each receiver how many neighbours a point still lacks would mend that, and needs a new field in the protocol and its proof.

**Test.** `test_skewed_points_stay_within_memory_and_get_the_same_rows[group_in_a_cloud]` and `test_far_points_do_not_hold_all_their_candidates`. `test_far_groups_of_nearly_k_points_stay_within_memory` is expected to fail.

**Cost.** With k over 30, a point of many candidates is searched for again in each pass. The second case gets 13 segments where it had one. On a busy machine the two took 75 s and 105 s, where they took 61 s and 96 s.
The plans of `ledger` and `cards` at 3M points did not change.
