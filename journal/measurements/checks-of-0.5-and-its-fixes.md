# What independent checks found in 0.5, and in the fixes after it

Each checker was a model that had not written the code, and that judged by the promises. All ran on one machine of 32 cores, beside each other.

## Release 0.5

| Part | What ran | Found |
|---|---|---|
| Ingest, jobs, repair | 719 ingests, 484 jobs and 1,160 whole reads among 111 faults of 19 kinds, on 3 to 35 hosts. 21,565 rows were compared with brute force. | No loss and no wrong answer. Six ways for a job to fail or wait. |
| Clients and connectors | About 2,200 random draws against brute force, 276 Parquet files in random encodings, and 32 jobs on Ray, most with killed or paused processes. | No wrong list of neighbours. Seven ways to read the wrong rows or values, two limits, and three needless errors. |
| The operator's tools | 24 restores to random backups against a model, 7 more under load, rotations, and rolling upgrades from 0.4. | One loss, by two restores with a holder down. Two outages, and three smaller faults. |

Jobs had at most about 160,000 points. No bug was planted to test these checkers.

## The fixes

| Fix | What held | Found |
|---|---|---|
| Queries sent by sketch | The proof. 1,291 random jobs equal brute force under three kernels, about 110 digests equal those of 0.5, and 25 jobs on a cluster were exact among faults. Ray was not tried. | Nothing. |
| Repair without etcd | Chains of losses with two and three copies, and a link that works one way. | [A host with an empty disk counted as a holder](../bugs/empty-replacement-counted-as-a-holder.md). |
| [Issued files](../designs/issued-files.md) | | Racks that were put back never counted. That was worse than 0.5. |
| [The rows that hide](../designs/rows-that-hide.md) | | Three ways to lose bursts. All were worse than 0.5. |
| [A day's own list](../designs/a-days-own-list.md) | An upgrade from 0.5 listed no day again. | Two facts that went with an old log. |
| [A row's identity](../designs/row-numbers.md), and CSV files | 13 mixes of ids, keys and matrices kept their digests across the upgrade. | Four gaps, and a night that one recurring vector stopped, which was worse than 0.5. |
| [Seats](../designs/seats.md) | Upgrades from 0.4 and 0.5, restores beside stand-ins, a power cut and a lost rack, once each. | Three ways to two catalogs: two through drained hosts, and one through hosts that an upgrade missed. |

A third reader then tried the mends of racks, rings and CSV files, and found a rest of each. What mended those has had no reader.

So most of the new rules made something worse than it had been, and their authors' own tests showed none of it.

One new test of repair, `test_the_files_of_a_node_that_has_left_are_copied_although_etcd_has_stopped_since`, passed on 0.5 in its one run there. It is no evidence of a fix.

## Leads that nobody has staged

- Repair's copies wait in order and have no time limit, so one stuck taker may hold up all of a node's repair.
- Notice reads back every byte of the disk. With a week of results at full size, that should pass 25 s.
- Dozens of stopped jobs with 7 MB of `--without` each would pass the 256 MiB of one reply from etcd.
- About 12,000 shards would leave a job of queries no memory for its knots.
- `add-host` after an edit of racks; and the first issue on a host of 0.5, which ignores changed racks.
- A batch without a date takes its place from the dated ones that are live, so a drop may change which of two others wins under `--on-repeat first`.
- Restoring a backup of 0.5 after the cluster grew may reset `etcd/founded`, and so allow a majority of members on added hosts.
- `expire --jobs-before` has no guard against a mistyped date.

## Seen, and not followed up

- Far queries with k = 100 ended at a replication of 2.28, with a warning, and took over four times the CPU. Release 0.5 ended at 1.93.
- Denormal data with k = 600 was forecast at 1.55, and ended at 47.
- Sketched queries beside a bot peaked at 140 MiB under `--memory 100MiB`.
- `verify` calls a right export wrong if its numbered feeds are given with descending first ids. Its help asks for the other order.
- Once each: pandas' header `,0,1,2` was refused by default, a joined CSV's header with another name for the id became a point, and Parquet with a column of times was refused beside a CSV.
- Once: through a member of etcd that an upgrade had missed, an old client's `drop` exited with 7, and deleted the batch.
