# Columns are found by name

## The problem

Three kinds of ordinary input gave a wrong answer with exit 0. Each was found by comparing a job with brute force on the points that the user meant.

- **Order.** Features were matched by position. A second night's frame with the same four names in another order committed 792 wrong lists of 800. Queries had the same fault.
- **Spelling.** Only `id` was an id. In a frame, `ID` became a feature, and one that counts rows outweighs all the others. In a file it gave way to row numbers.
  So did a saved index, `row_id` or `card_id` become a feature.
- **Numbers in names.** `part_10.npy` was numbered before `part_2.npy`.

`verify` read the input by the same rules, so it passed these results.

## Which column a name means

`io/columns.py` has the rule, and `spelling` in `crates/tables/src/read/table.rs` repeats it, since the engine reads Parquet without Arrow. Each file is looked at by itself.

| Option | Outcome |
|---|---|
| Only `id` and `vector` match in any case | Not enough: a folder with `x` in one file and `X` in another is as ordinary. Every name matches so. |
| Refuse a table with both `id` and `ID` | The user could not then choose `id`, since naming it is the default. The exact name wins. `ID` beside `Id` is refused. |
| `Id` is always the ids | It is also a transistor's drain current. A column that is named as a feature is not taken for them. The same clause keeps `x` and `X` from both finding one column. |

A key in `ID` is kept as `key`, as one in `id` is, so that batches which differ in case keep the same columns.

## What is not a feature

This matters only in memory, where features need not be named.

| Option | Outcome |
|---|---|
| Take `card_id` for the ids | It repeats in a table of payments, and a table may have several such columns. |
| Leave all such columns out | `index` may be a price index. Leaving out a feature is as wrong as adding one. |
| **Leave out what only a library would call so, and refuse the rest** | Chosen. `Unnamed: 0` and `__index_level_0__` are then treated as the live index that they were. With floats they are refused: a blank heading over a feature gives the same name. |
| Refuse any column that counts 0, 1, 2, ... | Not built. A day's number does too, and a feed would be refused on some nights only. So a counter under a name such as `n` still passes for a feature. |

## What a second look found

Some 130 frames and files were run on this release and on 08b52fe, and each was compared with the plain matrix.

| Found | Now |
|---|---|
| A kept column of numbers called `Vector` became a feature, since every spelling of `vector` was spared. 08b52fe had it right. | Only a column of lists is spared. |
| A file whose `ID` repeats, or holds floats, could not be read at all, nor could an earlier result of it be verified. The refusal advised `--keep`, which did not help. | `--id-column none` numbers the rows. |
| With queries, `keep` left a column out of their features but not out of the points'. The refusal advised `keep`. | It is left out of both, if the queries have named features. |
| The transformer searched an `id` as a feature. | It refuses it. |
| `custid`, `acct_no`, `cc_num`, `S.No`, `#`, and the indexes that Dask and R save were features. | They are known. `key`, `X` and `_c0` still pass, being as often features. |
| Floats in `price_idx`, `level_2` or `id_ratio` were refused. | They are features. Floats in `card_id` are still refused, since a frame is often cast or scaled whole. |

| Option | Outcome |
|---|---|
| `--keep ID` means that `ID` is not the ids | It does not serve a user who wants no such column, nor a dataset that keeps none, since all batches must keep the same. |
| Number the rows if `ID` repeats | A feed would have ids on some nights only. |
| The transformer leaves the id out | Its `n_features_in_` would then contradict scikit-learn's, and it has no ids to return. |
| The transformer refuses floats in `card_id` too | A target encoder leaves just that in a pipeline, which has no place to say so. |
| Take the columns 0, 1, 2 for no names | A dataset that began with them would take every named batch by position. They stay names. |
| Acknowledge the repeat of a batch that lacks its ids, or lies in another order | It would tell the user that the dataset holds what it does not. It stays refused, with the remedy. |

## Where a dataset's names lie

| Option | Outcome |
|---|---|
| Sort the features by name | Needs no record, but changes the order of the sum, and so digests, and would not fit stored batches. It would not notice other names. |
| In the dataset's record | A label holds only the batch's record, so an adopted batch would come back without them. And a name learnt from a wrong batch would outlast its drop. |
| **In each batch's record** | Chosen. It is an optional field, so the format stays 1, and 08b52fe lists such batches. |

A named batch is recorded on the condition that the batch which gave the names is still there or, if none gave any, that no batch has been added. The loser of a race puts its
columns in the winner's order and stores them again. A matrix goes by position, and its record takes the dataset's names, so that they outlast the first batch in a rolling window.

## Datasets from before

Nothing stored says what their features were. Refusing named batches would stop every feed, so the next one is taken as it comes, as it would have been, and decides the names.

A batch is known by a digest of its rows as they are read, and this change reads some inputs otherwise. Without the checks below, a repeated ingest would add them twice.

| The repeat has | It is |
|---|---|
| Its features in another order than the dataset has since learnt | Digested as it came too, if a batch without names has as many rows. A match proves that batch to be mixed, so it is refused with the remedy. |
| Integers in `ID` | Compared with the digest of numbered rows, and refused: the stored batch lacks its ids. |
| Strings in `ID` | Read without the key, if the dataset keeps none. Otherwise every later batch would be refused for keeping another column. |

For the same reason, a job on Ray whose ids were found under another spelling has another key than it had.
All three were run against a cluster that 08b52fe had stored.

## Lists of rows

A list of pandas series or of namedtuples went to `np.asarray`, which drops the names, so such queries were still matched by position. A list of dicts was refused for its shape.
All three now become an Arrow table first, and their rows are lined up by the function that lines up queries. `Table.from_pylist` was not used, since it takes the first row's keys and passes over any others.

## The order of files

| Option | Outcome |
|---|---|
| Sort by number | It silently renumbers the rows of everyone who matched results to `sorted(glob(...))`. Either order may be meant. |
| Refuse wherever natural order differs | The digits in UUIDs could refuse any folder that Spark has appended to. |
| **Refuse where two names first differ in a number, and the longer and greater comes first** | Chosen. UUIDs and long hashes count as words. |

The first plan trusted any list of files. But a shell turns `part_*.npy` into such a list, sorted by name. So only a Python list is trusted, and a command needs `--as-listed`.
Rows with ids or keys are not affected, nor are Delta Lake and Iceberg tables, whose files a user cannot order.
