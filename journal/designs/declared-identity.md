# A row's identity is declared

## The problem

A cluster took tables with neither ids nor a key, and numbered each batch from a place that its digest chose. No job could then see that two batches had the same rows.
So ingest and adoption tried to recognise old rows by their vectors. One corrected row in a feed of 5,000 was enough to defeat that: the same command exited with 0, and the job had 4,999 points twice.

## What was tried

| Guess | What defeated it |
|---|---|
| The batch's digest | [The same rows in another order](../bugs/reordered-rows-without-ids.md) |
| A digest of the vectors in any order | [A folder that gained a file](../bugs/rows-without-ids-sent-twice.md) |
| A mark for each of the 256 largest files, and for the first and last rows | [A batch amid new rows](../bugs/batch-amid-new-rows.md), and [two feeds at once that shared a small file](../bugs/shared-small-file-at-once.md) |
| Running sums of the rows' hashes, with their kept values | [A kept column that grew wider](../bugs/wider-kept-type-hid-a-repeat.md), and [one corrected row](../bugs/mended-feed-counted-twice.md) |
| A sample of 32 rows, of which 28 must recur | A feed with a fifth of its rows changed. It also missed one with 5% changed once in 50 times. |

No threshold can be right. A feed of which half recurs is a correction at one bank, and a night of standing orders at another. Only the sender knows.

## The options

| Option | For | Against |
|---|---|---|
| Another guess | No command changes | It fails in silence, in both directions. |
| Number every input from 0, as matrices are | A feed that is sent again repeats its ids | So does every other feed, and `--on-repeat first` would discard distinct points. |
| Take one batch without ids into an empty dataset | A first trial needs no option | The command that worked on the first night fails on the second, and the rule has an exception. |
| Refuse all input without ids, a key or a first id | One rule, checked before a row is stored | It breaks every command that ingests a matrix, and gains nothing there. |
| Refuse only such tables | The same, for the input that could count twice | It breaks the commands that ingest those. |

The last was built, in `cluster/storage/identity.py`. For a table, `--first-id 0` is now a declaration, where it was the default, and Python has `first_id`.
A row whose key is null is refused too, since `--on-repeat first` would keep it once for each delivery.
Four modules went, with the offers by which concurrent ingests compared their rows, and five fields of a batch's record. Stored records keep those fields, unread.

## A wrong turn: matrices

The first version refused matrices too, and some twenty files of tests had to gain `first_id=0`. But the format of a matrix declares its ids: they are the numbers of its rows.
A matrix that is sent again repeats them, so it never counts twice. Another matrix repeats them too, and then `--on-repeat first` fails rather than lose distinct points (`jobs/row_numbers.py`).
So matrices are taken as before. The copy of an orphaned one has a mark in its footer, by which that check still applies once the copy is ingested.

## Ranges that overlap

Feeds that all had `--first-id 0` shared their ids, and `--on-repeat first` discarded the later ones with a warning. Refusing an overlap at ingest, or any repeat with another vector, would also refuse a corrected feed, which is what the option is for.
So the job fails if *most* of a batch's repeats are other points. This is a threshold, but only between failing and doing what the user declared. The check now holds 20 bytes for each repeat, and not 12 for each row of a range.

## What stays, for stored batches

Each of these compares digests or reads revisions.

- A dataset with batches that lack ids takes new ones of either kind. Its first declared batch settles which.
- An input whose vectors are exactly those of such a batch is refused. The likeliest way to double a feed is to follow the refusal's advice with one that was already stored.
- `adopt --all` leaves an orphan if it or another batch lacks ids, unless the two stood in one catalog together. If the operator names it, the hashes of their vectors are compared, and one in common refuses it. A bot's points may be equal and yet distinct, so `--with-equal-rows` overrules that.

A part of a stored batch that is sent again with ids counts twice. The upgrade guide says to drop the batch first.

## Readers

`verify` and `score --points` numbered a table without ids as ingest once did, so they could not read the input of a batch with a first id.
The report now has `first_ids`, ascending. That order, and not the batches', keeps right what worked before: matrices with consecutive ranges, given in the order of their ids.

**Tests.** `tests/cluster/storage/test_identity.py`, and the cluster that 99d274fb stored, in `tests/cluster/catalog/test_stored_clusters.py`.
