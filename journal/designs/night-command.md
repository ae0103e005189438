# The night as a command

[docs/nightly.md](../../docs/nightly.md) describes what came of this. [two-views](two-views.md) says how its list is chosen.

## The problem

The night was 72 lines of shell in the manual, with five awk programs, four kinds of hidden file and no lock. About fifteen entries in `bugs/` are about it.
Its property test started a dozen processes for each night, and came near its timeout of 900 s.

## What it remembers

| The script had | The command has | Why |
|---|---|---|
| `.DAY.listed`, begun before a list and filled after it | An entry in `DAY.json`, written before the list, that counts only while the list's file exists | The rename of the list is then the one commit. The script wrote a second list if it was killed in between and a card had been frozen since. |
| `.latest` | The latest day that has a `DAY.json` | That is written before anything expires. |
| `.trial`, while it ingested and dropped feeds to find the odd one | Nothing | `ingest.rehearse` says whether one feed would fit beside another without storing either. |
| `.DAY.replay`, and an ingest and a drop each night | `replay` in `DAY.json` | The feed is refused before it is stored, so no other job can read it. |
| `DAY.allow-short` | `allow_short` in the configuration | |
| No lock | `flock`, for which a second night waits up to two hours | The script went without, since one hung night would stop all later ones. It still would, but with exit 7, and not in silence. |

A list without an entry is taken for the script's, and covers what its note says. The script's notes of replays are not read: the first night refuses such a feed again, if its original is still there.

## Short feeds

The script held a day against the median of all others, so it took a short feed once most days were short.

| Option | Verdict |
|---|---|
| The largest day, or a high quantile | One day of four times the rows would refuse every later one. |
| The median of the days that have a list | Two holidays that were allowed, after one usual day, make the next short feed pass. |
| **The median of the earlier days that were not short, judged in order** | Chosen. Their rows stay in their records, so it outlasts the window. A business that has really shrunk sets `usual_rows`. |

A short feed is refused before it is stored, so it needs no drop once it is whole. Only the very first feed, and a day that is short for its repeats, are found out afterwards.

## Frozen cards

Both jobs are without the frozen cards' rows, and the list of those is part of a job. But an operator freezes the night's own cards each morning, and a rerun must not then search for an hour again.
So the night keeps a job that has the window's batches and can be read, whatever it was without. A copy of the list for each night would have been one more file of state.

## Rows that a job leaves out

`--on-repeat first` had the coordinator store each affected shard again. Frozen cards lie in every shard, so at the full load that would have passed 125 GB through one node.
Each task that reads a shard now gets a compressed bitmap of the rows to skip. That also removed the stand-ins, and the turn that ended when one was lost.
[night-to-cards](night-to-cards.md#repeated-ids) had feared that such a list would travel with every assignment. It goes only with the four or five tasks of its own shard.

The values of `--without` lie in the job's record until the commit, and the options have only their digest. A key of their own would have needed a rule in every deletion, replacement and restore.
The rows are found on the nodes, by the scans that `--where` uses.

## The test

The random nights run in the test's process, on one cluster for all seeds. A kill is an exception that the night does not catch, raised at a failpoint; one other test sends a real SIGKILL.
Each seed kills a night at each of 23 points at least once, and at two random ones each night. A seed took 107 and 113 s, on four cores with a load of over 200 on the machine. The old test was not timed beside it.
