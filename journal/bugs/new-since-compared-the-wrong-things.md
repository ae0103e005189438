# `--new-since` compared with the wrong day, or compared the numbers of rows

**Found by** independent checks of the nightly work and of the questions.

**How it showed.** Cards that the last night had listed were called new, and the day's worst fraud was hidden.

**Cause.** The stand-ins were the batches that had been ingested last, and as many as the later pattern matched. Without `--by`, `id` was
compared, which for an input with keys is a row's number, and shifts with the window.

**Fix.** A day stands in for a day, by the dates in the names (`results/stand_ins.py`). Where the names do not show what a pattern stands
for, it is refused. A report names its `key`, which is compared in place of `id`. For earlier reports a kept column `key` is taken for it.
The first fix took whatever follows a date for a host's slice, and so compared `DAY_06` with the last morning, and not the last evening.
A second check found that. Only what follows a dot is a slice.

**Test.** The first three tests in `tests/local/test_comparisons.py`.

**Cost.** A new field in reports. If both results are of earlier releases, and their key has another name, `--by` is still needed.

**Later.** `--batch DAY.a --batch DAY.b` was compared with yesterday's `a` and `b`, and `DAY*` with `a`, `b` and `c`, though both selected the same points.
What is selected now decides, and not its spelling: a whole day is compared with a whole day. So the first batch of a day, such as `DAY_06`,
is compared with all of the earlier day, and no longer with its last batch.
