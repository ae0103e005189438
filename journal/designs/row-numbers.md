# Only the sender makes two different vectors one row

## The problem

[A declared identity](declared-identity.md) left `--on-repeat first` with a guess. A numbered batch could lose up to half of its repeats although they were other points, so that a corrected feed would still count once.
The guess failed in three directions: under its threshold, when the numbered batch was the older, and when release 0.4 had stored it. Testers of ba6d3ef2 lost 600 of 1,600 points in the second way, and 800 of 1,600 in the third.

## The options

| Option | For | Against |
|---|---|---|
| The same threshold in both directions | A corrected numbered feed still runs | It still loses up to half of an overlap in silence. |
| Refuse overlapping ranges at ingest | It fails early | It refuses a plain replay that has grown, and cannot see a sender's ids inside a range. |
| Fail on any unequal vector, for every kind of id | No field in the record | Corrections under the sender's own ids are what the option is for. |
| Fail on any unequal vector if either row has only a number | No threshold and no direction | A numbered feed must be dropped before it is corrected. |

The last was built. It costs little, because the correction of a numbered feed was ignored anyway: the older batch wins.

## What old records prove

One field, `has_row_numbers`, replaces three tests. The decoder derives it, so labels and backups get it too.

| Release | Its ids may be numbers if |
|---|---|
| 0.5 | It has `first_id` or `has_default_ids`, or a key, beside which a first id went unrecorded |
| 0.4 | They are uint64, unless it has both `has_own_ids` and kept columns |
| Earlier | They are uint64 |

The prototype believed `has_own_ids` alone. That was a wrong guess: 0.4 also set it for a matrix file with `--first-id`. Only kept columns rule a matrix file out.
Reading the ids to see whether they are consecutive would clear a few more batches. It was left out, since a batch may mix a table with a matrix.

## A part of a batch without ids

| Option | For | Against |
|---|---|---|
| Compare in each job | Once a night | The coordinator would read every vector, and an acknowledged batch would stop every job. |
| Refuse any equal vector at ingest | As adoption does | A bot that goes on for two days stops the feed. |
| Read a sample of the old shards | Bounded | It misses a small part in silence. |
| Refuse a vector that each side has once | No threshold, and bots pass | It reads the old batches for each ingest, and a coincidence needs the sender's word. |

The last was built. It holds 20 bytes for each row of the input. To decode, hash and look up the old rows took 0.02 CPU seconds for 100,000 of 32 dimensions, and 0.36 for a million, without the network. By that estimate 40 million cost each ingest 15 CPU seconds and 5 GB of reads, until those batches expire.

## Between a restore and its adoption

To make `ingest` wait for every node, as `run` does, would be simplest. But a bank could then store nothing while one host is away, nor ingest an `orphans copy`. So the ingest goes on, and three things keep it behind the orphans:

- The orphans in sight count like live batches for everything that is known before a row is read.
- Adoption asks what `ingest` would have asked if it had seen the orphan: for the model, and for the order of features.
- The repeat of an orphan takes its ordinal. If it could not see the orphan, jobs wait, and the orphan replaces it.

At first adoption wrote the orphan's ordinal into the repeat's record. But the labels on the disks keep the record as it was sealed, so a second restore would have lost the place again.
Replacing the repeat needs no new write, since adoption already replaces a spare copy.

## What this cannot close

Two senders who give one id to different rows. An orphan that returns after its host was written off, for the jobs that ran meanwhile. The place of an orphan of 0.3 or earlier, once its ingest has been repeated.

**Test.** `tests/cluster/restore/test_random_deliveries.py` draws rows with hidden true identities, and sends them as ids, keys, matrices, ranges and old records, across two restores. A job must have each true row once, as first acknowledged, and may fail only where a number is in doubt.

## What a second reader found

One vector that recurred since a day without ids stopped the night, which has no way to say that it is another point. The night now allows such vectors in 1% of a feed, so a replay of fewer rows than that counts twice, as in 0.5.
A model that a repeated ingest named was not recorded if another batch had it, and was lost when that one was dropped. It now is. The labels still lack it, which is a known issue.
