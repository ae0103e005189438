# A pandas series was refused beside a batch whose own ids ran from 0

**How it showed.** A dataset had some vectors under the ids 0 to n - 1. A series of the same vectors under other ids was refused with exit 4, as that batch "without their ids". Its frame was taken.

**Cause.** Earlier releases numbered the rows of a series, so [one that is sent again must not be added with its ids](reordered-rows-at-once.md). A numbered batch has the same digest as one whose own ids run from 0.

**Fix.** Rows' numbers have always been `uint64`, so a batch with any other type of ids is not compared. That covers pandas' usual `int64`.
Beside a matrix without ids, or `uint64` ids from 0, the series is still refused: that record is just what an earlier release wrote for the series itself. If they are other points, give them as a frame.

**Test.** `test_a_series_may_have_the_vectors_of_a_batch_whose_own_ids_run_from_zero`.

**Cost.** None.
