# An incomplete Delta checkpoint hid a cut commit

**How it showed.** A cut commit was refused, until one of a checkpoint's two parts lay beside it. The table was then read without the rows that the commit had lost.

**Cause.** Commits under a checkpoint are not checked, since they are not read. But any file whose name began like a checkpoint's counted as one, while the library ignored it and read the commits.

**What the library does.** `deltalake` 1.7 was given a table of four files, whose last commit had lost one.

| Beside the commit | Files read | Kestrel now |
|---|---|---|
| All parts, whether `_last_checkpoint` is missing, stale or unreadable; a whole V2 checkpoint | 4 | Reads it. |
| One part of two; an empty part; parts of two different sets | 3 | Ignores the checkpoint, and checks the commits. |
| `.checkpoint.parquet.tmp`, `.checkpoint.parquet#1`, and other names that are not the protocol's | 3 | The same. |
| `_last_checkpoint` names a checkpoint that is incomplete or gone | An error | Refuses the table. |
| A sidecar that is missing, empty or cut | An error | Refuses the table. |
| A V2 checkpoint in JSON, cut at the end of a line | 2, or 0 | Refuses the table. |
| A compacted log | 3: it is not used | Checks the commits. |

The last but one was a second wrong answer, which needs no damaged commit.

**Fix.** `io/lake/checkpoints.py` counts only the protocol's three names, and only with all their parts. A checkpoint in JSON must have the size that `_last_checkpoint` records.
That alone would miss the likeliest case, since a writer that dies in a checkpoint never gets to that file. So without it, the commits from the checkpoint's version on are applied to the version before, and every file that they leave must be live.

**Cost.** One more reading of the log, only for a checkpoint in JSON that `_last_checkpoint` does not describe.

**Test.** `tests/lake/test_cut_logs.py`.

**Not covered.** A cut checkpoint in JSON passes if `_last_checkpoint` does not describe it, the commits before it have expired, and the version has no `.crc` file.
