# Long lists with neighbours in other regions took nine times `--memory`

**How it showed.** At k = 1,000 and a limit of 128 MiB, 60,000 points with 3,600 missing values written as -9999 peaked at 1,130 MiB. A dense group in a cloud, in eight regions, peaked at 488.

**Cause.** A remote point kept up to 8k + 16 candidates in each of the receiver's segments, with a level or a distance for each, although it can use k in all. And the planner's figure for a task left out the pairs that other regions find.

**Fix.** No shortlist over 256 is stored, and a point keeps only its nearest k as the segments go by (`Least`). The probes count each region's pairs abroad, with k from every region in reach where a list ends among ties.
The plan takes segments until those fit, or is refused. The two cases now peak at 129 MiB and 111, with the interpreter.

**A second cause.** A probe looked no farther than its 24th sampled neighbour, which with long lists stands for fewer than k points. In a far group of a little under k points it saw only its own group, so the plan expected
none of that group's pairs: 30,000 such points grew by 175 MiB under a limit of 128, and copied 4.1 times their size where 1.15 was forecast. A probe now looks as far as its list needs. They grow by about 100 MiB, and the forecast is 4.2.

**Test.** `test_skewed_points_stay_within_memory_and_get_the_same_rows`, with `group_in_a_cloud` and `missing_values`.

**Cost.** With k over 30, a point of many candidates is searched for again in each pass. The second case gets 13 segments where it had one. On a busy machine the two took 75 s and 105 s, where they took 61 s and 96 s.
The plans of `ledger` and `cards` at 3M points did not change.
The longer look changes plans only where the sample holds more than one in k / 4 of the points: with k in the hundreds, or in a small job.

**The second case again,** at 69b8d2e, on an overloaded machine. It was stopped in round four, at the 170 s that its script allows, with a peak of 80 MiB.
A second try, on two cores of its own, ended after 165 s with a peak of 77 MiB.
