# Checks of the fixes for losses and wrong answers

Independent checks of `91b70f1` wrote 24 scripts that show a loss, and 50 that show a wrong answer. All 74 passed on `ebf226a2`. After the later changes to racks, the three on racks were run again.
The control of one, on a dataset without names, can no longer be staged: the right order of columns needs `--by-position` too.
The scripts for hangs, replication and other promises were not all run. [The known issues](../../docs/known-issues.md) list what is open.

## The checks

Each was made by a model that had not written the code, on real processes. None found a wrong list from the search.

| Of | Found | Under faults |
|---|---|---|
| `91b70f1`: the core | 2 losses, 2 wrong answers, 2 others | 73 faults and 236 jobs broke no promise. |
| `91b70f1`: clients and connectors | 1 loss, 7 wrong answers, 2 others | 362 reads and 17 jobs were right under 9 faults, as were 12 jobs on Ray. |
| `91b70f1`: the operator's tools | 3 losses, 2 wrong answers, 3 others | 103 random actions of an operator broke nothing. |
| The fixes to locations, exclusions and scores | 5 wrong answers, 4 false refusals | |
| The fixes to admission, replacement and the nightly script | 1 loss, 3 wrong answers, 3 false refusals | 5 faults and 23 jobs broke nothing. |
| The record of hosts, and notice | 3 losses, 1 outage, all made by the fixes | A rolling upgrade from `91b70f1` under load kept 22 batches, and 12 jobs were right. |
| The fixes to the readers | 1 wrong answer, 10 regressions | |
| The second fixes to the cluster | 2 losses that the fixes made, 1 wrong answer | 22 faults and 84 jobs broke nothing. |
| The second fixes to the readers | 3 wrong answers, 3 false refusals | |

All are mended, but for the wrong answer of the last row but one: a grown feed without ids. A group's width was settled by its definition.
The last fixes to racks and to quotes in CSV, and that to the report, have had no independent check.

**What this teaches.** Every check of a fix found a bug that the fix had made. The same two kinds came back each time: guessing which of two `cluster.toml` is the newer, and guessing what a line of text means.
A test of random histories settled the moves between racks in minutes, where two rounds of examples had not. It does not yet draw outdated files, which is where to look next.
The readers of input were meant not to grow, and went from 1,760 lines of Python to about 2,300.

## What the fixes cost

`bench/night.py` ran the nightly script on 30 hosts in 6 racks, on one machine of 32 cores, with 30 million of `ledger`'s points. Three hosts got notice in turn, and lost their disks.
The two commits ran in turn, each with its own manual's script. `91b70f1` was given the fix to [the report](../bugs/report-of-a-job-with-scouts.md), without which six earlier runs had all failed.

| | `91b70f1` | `0a661fb3` |
|---|---|---|
| The whole script, in seconds | 165.4, 134.3, 137.4 | 132.2, 147.8, 144.1 |
| Its job | 95.5, 74.7, 83.1 | 77.9, 87.4, 81.9 |
| A rerun of the day | 37.1, 36.6, 33.4 | 35.0, 43.6, 45.0 |
| A host's hand-over | 1.5 to 5.1 | 2.0 to 7.7 |
| Replication | 1.737, 1.702, 1.689 | 1.706, 1.686, 1.710 |

The script's median is 5% longer, which is within the range of the earlier commit's runs. The rerun's is 19% longer, probably because it now reads the batch and the result back.
Every run passed `verify`, redid no task, had the digest `c0f57e3a`, and listed the same cards, also on its rerun.

Converting a CSV takes up to twice as long, and 2.7 times if every row has odd quotes. Each bug's entry has its other costs.

## Older tests that changed

Readers who had not made the changes found those for repair, restores, etcd and the fault check as strict as before. Three tests of extreme scores have milder input, since the old input is now refused, and one matches a shorter message.
A test of lists of cards sets titles aside. Tests that asserted a mended behaviour now assert its refusal. The new seed of the fault check has its operator write hosts off when a lost rack puts the cluster in doubt.

## Leads that were ruled out

These were settled by reading, and not staged, unless a test is named.

| Lead | Why it is no bug |
|---|---|
| A rolled-back file sets the record's `copies` to 2. | Each running host still announces 3, and the strictest decides. Two count only once no running host's file asks for three, which is how the manual has one lower them. |
| A file without racks wipes them, on the first host back after a power cut. | The first host with racks brings them back. Until then the hosts see just what they would if the racks had been given up to carry on in one, as the manual describes. |
| A rolled-back file moves other hosts; a digest in `taken` hides a rebuilt one. | The record no longer keeps a history. `test_one_rack_never_passes_for_two_while_one_running_host_has_the_right_file` draws such files. |
| A restore keeps the backup's address of a host that has moved. | That host corrects it as its node joins. |
| `adopt` counts retired hosts as down for ever. | One that is drained or written off counts only where the catalog lists it as a holder, and the refusal then names the `drop` that ends it. The other refusals now name `orphans write-off`. |
| Each restore waits for a drained host. | Its drain may have been undone since the backup, so it may hold orphans. |
| A node with an unmounted disk clears its `unheard` mark. | That is a lost disk, and the other holder is still waited for. |
| Adoption misses the overlap with a revived predecessor. | That batch is listed again like any whose drop was undone, until the drop is repeated. |
| An orphan without names is adopted by position. | `ingest` takes such a batch in the same way. |
| `twins.note_unfit` or `note_drop` lands late. | Their unguarded writes only make an orphan stop jobs again. |

## Leads that nobody followed

Most come from reading, and were not staged.

### Hosts, racks and restores

- The ring of liveness probes and the coordinator's standby (`jobs/standby.py`) still go by the host's file, so an added host's death is noticed only by its lease.
- The guards against late writes in `etcd write-off`, a node's join and the opening of an upload have no test of their own. Nor has the order in which a host with notice takes its files (a silent partner's first).
- `etcd replace` that is interrupted, and repeated with another NEW, may never remove OLD.
- `restore HOST_DIR/etcd/data` pauses the member, and the supervisor restarts one that is paused for 10 s, perhaps while a large database is being read.
- `add-host` ignores nodes' folders that were edited by hand.
- `is_cluster_stopping` counts every undrained host that there ever was. After much turnover, notice would wait for no job.
- Hosts stopped in turn now copy all data towards the last ones, which hold etcd. Their disks could fill.
- Squares: each change of the topology has every node read it through etcd's log and sync it (hosts added one by one);
  each leaver lists all manifests in each pass. Neither was measured.
- `backup` needs a direct line to two members, and any one garbled record stops it.
- A restore cannot wait for an added host that is off, if every disk that knew of it is gone and no file names it.

### Batches, jobs and the night

- A wholly empty local folder (no `_SUCCESS`, e.g. an unmounted mount point) still counts as a feed without rows, as 91b70f1's tests require. The next night lists what arrives in it.
- A result cannot be made again once its oldest batch has expired, although kept columns hold that batch on the disks.
- A remake's pin, and that of a job whose `--since`/`--until` leave a batch out, names every folder (about 35 bytes each).
- `--afresh` beside a coordinator of 91b70f1 was reasoned about (exit 8, old result stays), not run.
- Other writes that may land late: `drain._mark` (its guard misses deletions), `Upload._note` after the seal, `roll_call.py`'s deletion of its own `LEFT_OUT` key.
- Floats cast into decimal(9, 2), and the dataset then widened to decimal(38, 18): the same ingest would be refused as corrected (promise 21).
- timestamp[us] counts as wider than [ms], so a far sentinel in an earlier batch would fail every export.
- A repeated ingest, or an `expire`, that races another `expire` may exit with 5.
- `have_vanished` counts a holder whose disk gives errors but which answers pings, until its probe notices (promise 79).
- Each change of priority counts as a lost coordinator, and 16 with no task done would fail the job.
- `--new-since` with a whole day's slices named one by one compares only yesterday's slices of the same names.
- `with_common_key` changes the input of a 91b70f1 result whose dataset has a batch that only keeps the key, so its remake may fail.
- `adopt --all` leaves 91b70f1's slices of one day that share a second, which is most of 400.
- `_see_to_result` reads `report["batch_folders"]`, where `_batches_to_remake` allows for its absence.
- The planted bugs still apply, but were not run. The random nights never reach `--allow-empty`.

### Input and questions

- A CSV's id `NA` is a point with that key. pandas' default header `,0,1` is refused as no names.
- Two stray quotes on neighbouring lines still make one row if the hidden row is also cut short, or has text for a feature. That is valid CSV, which cannot be told from an address. No test.
- Seen once by the check of the readers, and taken by 91b70f1: kept quoted decimal commas become text; 1,200 Arrow files, or a CSV of 1,536 columns, take about twice as long; 1,200 CSV files took 387 MB for 303 under `--memory 256MB`.
- 300,000 rows that all have padded quotes, Spark's quotes or line breaks take 2.6 to 2.8 times as long as on 91b70f1.
- Spark's doubled backslash stays doubled in a kept value, and its \" in a cell of several lines is refused (both releases).
- Kept 1.0E7 (Java's spelling), NaN or NA makes a column text (both). A dataset of numbers takes them as numbers.
- A binary partition of Delta is kept as escaped text.
- A bot with at most k copies of each vector had a width of 0.00014 for 0.002.
