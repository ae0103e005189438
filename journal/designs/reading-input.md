# Reading input without guessing

**The problem.** Independent checks showed some twenty inputs that were searched as something else, with exit 0. Each reader chose the
columns' roles for itself, and believed whatever Arrow or NumPy made of the values.

**The design.**

| Question | Answered in |
|---|---|
| Which columns are the ids, the features and the kept values? | `io/columns.py`, for memory, CSV, Arrow, Ray, `--reject-to` and `verify` |
| What table does a Python object stand for? | `io/frames.py`, one column at a time, and only for the columns in use |
| In which type is a column kept? | `io/kept_types.py` |
| Where are a CSV's names and cells? | `io/csv_text.py` |
| What do those cells mean? | `io/csv_files.py`, with one type for a column in all files of an input |

The engine still has its own copy of the rules for Parquet. Asking Python about every file would load Arrow into each command that now does without it.

**Options for splitting CSV.** Arrow's reader accepts an open quote, and counts records where a user needs lines. A strict pass before it
would have left two parsers that must agree. Python's strict reader alone was chosen. It splits once, into a mapped temporary file, so later
questions are about whole columns. CPU seconds to convert 300,000 rows of 19 columns (62 MB), in three alternate runs on a busy machine:

| | Nothing kept | Two columns kept |
|---|---|---|
| `91b70f1` | 1.38, 1.37, 1.34 | 2.39, 2.20, 2.03 |
| This design | 3.17, 2.64, 2.49 | 3.27, 2.29, 2.82 |

The temporary folder also holds the cells of all the input's CSV files until they are converted.

**Options for kept numbers.** Keeping all cells as text changes no value, but would end `--where 'amount > 100'` on a CSV. Requiring one
number of decimals would turn amounts such as 3.5 and 19.90 into text. The rule that was chosen makes a column text only if a value would
change, or two different cells would become equal. It cannot see the next day's feed, so a dataset whose first CSV had only codes that look
like numbers refuses `02134` later, and takes `1.10` for `1.1`. Mending that needs the text of the stored batches, or an option for types.

**Checks.** `tests/cluster/storage/test_every_way_in.py` sends random tables through 17 forms and every way in. About 120 unusual inputs were
given to this code and to `91b70f1`. That showed forms which the first version refused for no good reason, such as a masked kept value, and a
title that hid columns in both. Of 136 variants of three feeds, as spreadsheets and people save them, none gave other ids or lists
for the same features. A kept date or `$19.99` comes back as it was typed. Two ordinary forms are refused on purpose: a column of remarks where
the features are not named, and a blank line in a file of one column, which is how Polars writes a missing value.

An independent check then compared about 950 inputs in both releases. It found one wrong answer, and ten regressions. The files of the bugs have them.

**What was missed.** The readers were to grow no larger. Their Python went from 1,760 lines to about 2,300, and the engine gained about 90.
Sharing the rules saved less than the new checks took: the ends of streams, joined files, masks, mixed values and the list of rejects.
