# A day's list comes from its own jobs, and is committed once

## The problem

Testers of ba6d3ef2 made the night lose evidence or miss frauds in a dozen ways. Nearly all had one of two causes.
The night judged what it had done by files that other people move, and it listed a day from whichever jobs were at hand.

## What says that a list exists

| Option | Verdict |
|---|---|
| An entry in `DAY.json`, which counts while its CSV exists. This was 0.5. | A moved list is made again. Two machines overwrite each other. |
| A mark in that entry, set after the CSV appears. | A kill between the two leaves the same doubt, and it still needs the lock. |
| A hard link of the CSV to its name, which fails if that exists. | Many mounts have no links, and the name is free again once the list is moved. |
| The catalog. | A restore takes it back, and the reports outlast a cluster. |
| Rename a private folder to `.lists/DAY/NUMBER`, and then move its files out. | Chosen. The rename fails if the target exists, and each file can be moved out only once. |

The commit is named by a number and not by its list, because some commits publish nothing: one adopts a script's lists, and one records that a new list would equal the last.
A night that loses the race asks again whether its day is due. So the lock only saves work. A mount whose renames are not atomic is not covered.

0.5 wrote an entry before its list. An old entry without its CSV is therefore taken for a moved list, unless the log of the night that made it ends in that very step.
Then the day is listed again, and the old page and evidence stay as `unlisted-NAME`. `tests/cluster/night/stored` has such reports.

## When a day is due

By folders, a feed that is ingested again is a new one. The plan was to compare digests, and that was wrong: a digest leaves out the kept columns, so corrected cards would never be listed.
An entry has the digest, the checksums of the kept files and the feed's stamp. Equal digests are the same rows if either of the others is equal too, or if `keep` has changed.

## Which jobs

A missed day cannot be listed from a later window, where a fraud that goes on vouches for its own beginning. So each due day runs its own pair, after today's.
That makes a first night of 30 feeds about 15 times the work of a usual one, by the count of points. Jobs older than `job_days` are deleted as soon as their list is made.

The night's own day keeps a main job even if it is not due, since that job shows which earlier days have gained rows, and analysts ask it questions.
It is kept whatever its frozen cards and `k`, so that freezing the night's list does not cost a search.

Old days expire before any is caught up, so that full disks cannot stop every night. A missed day's window is thus shorter by the days that it is late.

## What a second reader found

Two facts still lived only in `DAY.json`, which may now be moved: that a feed is a replay, and which days have ever expired.
So an archived log let a replay in once its original had expired. And `job_days` nights after a window grew, an old day was listed again. Both facts are now files in `.lists`.
