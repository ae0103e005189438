# Leads on lists of cards that were no bugs

These come from [the checks of every promise](checks-of-every-promise.md). Each was staged.

| Lead | What happened | Why it stays |
|---|---|---|
| A feed that exactly copies an earlier day's leaves no list. | Its night exited with 4, naming that batch. The next night made its own list, and also exited with 4. | The day's own transactions have not come, and the copied ones were listed already. An empty list would pass for a day without fraud. |
| A column that grew from integers to decimals refuses NaN. | The ingest exited with 3, and named the column. A column that is still of integers does the same. | No type holds both NaN and every int64. Storing it as null was built, and undone: it changes a kept value, which the manual and `test_a_value_is_never_changed` rule out. |
| Delta's binary partition is kept as escaped text. | `b"abc"` was kept as `\u0061\u0062\u0063`. That is what the log has, and what both of `deltalake` 1.7's own readers return. | The manual promises the recorded value, as a string, and distinct values stay distinct. Decoding it would give one card two spellings in a dataset that has earlier batches. |
| A remake of a result of `91b70f1` that left out rows of matrices fails. | With the batches' records rewritten as that release's, it exited with 7, and named the batch and the remedy. | That result [lacked distinct points](../bugs/earlier-matrices-lost-points.md). A remake would commit the wrong answer again. |

## Scores and `memory`

This is still open, and concerns only `kestrel.knn` in Python. Under a limit of 64 MiB, scores of 3M float64 points took 232 MiB, where the search alone kept within its allowance. `lof` for ten queries among 100,000 points, with k = 100, held 311 MiB of arrays.

No small change mends either, so none was built. The search of float64 is one task without a plan, and the scoring stages divide their memory only by a plan's segments. Scores of queries need float64 distances, which only an `Index` gives.
A refusal would break programs that follow the manual of `91b70f1`, which allows both to pass the limit. `tests/known/test_memory_of_scores.py` has the two cases.
