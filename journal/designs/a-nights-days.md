# Which days a night may touch

**The problem.** The nightly script trusted its argument, and a job took every live batch. So [a day that was too late](../bugs/mistyped-day-expired-everything.md)
expired the window, and [an earlier one](../bugs/rerun-searched-later-days.md) was searched among later days.

## A rerun

| Option | Verdict |
|---|---|
| Close a day once a later night has run. | A mended feed would give the old list with exit 0, and slices of the next day that came early would still be searched. |
| Give the job only a last day, and ingest the expired feeds again. | Feeds that were archived would shorten the window, and the job would be replaced. |
| Have `expire` record its date in the catalog, and compare no batch before it. | One wrong date would make `--afresh` blind from then on. |
| Give the job a first and a last day, and compare no batch before the first. | Chosen. The catalog holds nothing new. |

The first day is that of the latest night's window. The script finds the latest night among the jobs, and in a file that it writes
after `expire`, since a night may fail between the two. The batches' names would not do: a month that is ingested first, and then run
night by night, would have its early nights refused.

## A wrong day

A day is refused if it lies beyond tomorrow, has neither a feed nor a job, or is so old that its job has expired. `expire` itself refuses
to drop every dated batch. That alone would stop the first night after a month's pause, so the script lifts it from yesterday on.
A day that is too late, but has come and has a feed, cannot be told from a night after some missed ones, and is run as one.
