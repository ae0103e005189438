# Teams: many machines build the same lost index

**The problem.** On 400 machines one loss at `refine` cost 96 s of 540, while 399 machines idled (`runs/1200m-400-machines-in-order`). The new owner's one core was the bound.

| Step | Seconds |
|---|---|
| Noticing | 5 |
| Routing the lost machine's seven shards again | 7 |
| `index`: 8 s to fetch, 13 to compute | 25 |
| `lighten`, and passing the copy to 15 scouts | 10 |
| The scouts' search, and then the owner's sifting of it | 32 |
| `sketch` and `refine` | 17 |

[Scouts](scouts.md) were made to save bytes. That job ended at a replication of 1.67, so it had bytes to spare.

## The design

Tasks are pure, so any number of machines can build the same index at once. A lost region gets a new owner and up to 16 **builders** (`crates/scheduler/src/rebuilds.rs`). No task, message or proof has changed.

1. A second after the last verdict, every member *fetches ahead*: its `index` is begun without the lost shards' points, fails, and keeps the rest for the next attempt.
2. Each builds the index. The builders then run the parts of `match` and `search`, and in a team of seven or more the groups of `measure`.
3. The owner runs `sketch` and `refine` meanwhile, from **spare copies** of the radii and ranks. It takes the builders' files two at a time, in the order in which it needs them, and none while others wait for it.

| Option | Why not, or why |
|---|---|
| Copy the owner's index to helpers | It is 313 MB where the points are 223, and four rounds of copying would follow its 25 s. |
| The first to finish becomes the owner | The owner also runs every later pass, so it should be the machine with least else to do. |
| Make the radii durable, like the survivors | Every job would pay, and the planner would have to forecast it. Spare copies are made only while they take under a quarter of the room, and are not synced. |
| Teams at any price once the limit is lost, as scouts are | With two regions a builder costs 0.4 of replication. The simulation's tests of cut links refused it. |
| Teams for some regions of a lost rack | The job waits for the last. If the room has not three builders for each, all get scouts. |

**The price.** A builder costs 0.72 of its region's input, and the lists that come back 2.2. At 400 machines that is 0.03 of replication for a full team, and 0.011 for one of three. The budget keeps the smaller price for each of the 2% of hosts that may yet be lost, up to half of the room. Without that cap, [the first real job](../measurements/where-the-time-goes.md#with-teams-beside-the-release) got no team.
A busy node joins beyond the third only if it has less of its own to search than its share would be, so early losses get small teams.

## In the replay

All runs replay that job with `--tunnel 60`, by which 60 MB of a copy take a second of the core at both ends. We inferred that from `finish`, which took 16 s beyond its CPU time to send and take 440 MB.
Each figure is one run, with `refine` and `measure` in groups. *Scouts* is the same code with teams and spare copies off. It lacks `scout-rematch`, and so is a little slower than the former design, which took 501 s with one loss, without groups.

| Lost | Scouts: seconds, replication | Teams | Over one loss |
|---|---|---|---|
| None | 419, 1.588 | 418, 1.627 | |
| One, as `match` ends | 508, 1.600 | **454**, 1.670 | |
| One, in `finish` | 541, 1.600 | 494, 1.671 | |
| Eight, at 37, 95, 130, 188, 215, 290, 320 and 372 s | 548, 1.707 | 517, 1.786 | 1.14 |
| Eight, at 20, 75, 160, 205, 262, 335, 398 and 440 s | 639, 1.639 | 572, 1.790 | 1.26 |
| A rack of 20, at 200 s | 505, 1.734 | 482, 1.883 | 1.06 |
| The same, as `match` ends | 555, 1.742 | 532, 1.965 | 1.17 |
| The same, at `answer` | | 564, 1.946 | 1.24 |

We chose those moments by hand. The replay's calm bytes are about 0.05 below the real job's, so a real rack will get smaller teams than these, or scouts.

**Each change by itself,** for the one loss as `match` ends:

| | Seconds | Replication |
|---|---|---|
| Scouts | 508 | 1.600 |
| Only the team | 479 | 1.626 |
| All but the spare copies | 471 | 1.630 |
| All but the builders' groups | 471 | 1.665 |
| All but fetching ahead | 455 | 1.670 |
| All | 454 | 1.670 |

The replay routes the lost shards again in 2 s, so it cannot show what fetching ahead gains. In the real job that took 7 s, and the fetch 8, so we *expect* about 5.

**What is left** of the 36 s, which is less than the rebuilding because the last groups of the others run beside it: 4 to notice, 30 for the index, 15 for `match` and `search`, and 11 until the owner has the lists.
The floor for this design is the index on one core, so the next step would be to build that in pieces.

**Losses that follow each other.** A rebuilt region's `match` needs the sketches of every region that was lost after it. In one run with a loss every 55 s until 470 s, the closing passes hardly advanced between them: 635 s, where scouts took 687, both without groups, and the scouts without the mend of late copies below.
Only carrying on without a lost region would mend that.

**A slow coordinator.** With a second between its steps (`--step 1`), the job with one loss takes 494 s.

## What failed on the way

- **The first team lost its region.** Sixteen copies arrived at the owner together, each seemed late, and the region moved with a gigabyte of state. A copy's allowance now counts all that its target is taking, and runs from the last copy that ended at either end.
  The real job copied six whole indexes that no task ever used, for 0.05 of replication. We think that this was the cause, but the report cannot show it.
- **Builders were let go for a late copy of 3 MB,** and their indexes with them. They now merely get no part until it has come.
- **Sparing the ranks and packed radii gained 2 s at first.** `match` began 11 s sooner, but the owner's core then had the lists to take during its `measure`. It paid only once the builders ran that.
- **What a builder had kept was counted twice,** since the first success wrote it off.
- **Fetching ahead could succeed.** A new coordinator that lacked a receipt of `route` named no file for that shard, so the index would have been built without it, and the job failed for its checksum. A second reader found that. Now nothing is fetched ahead until every such file is known.
- **A second loss fails all 17 attempts at once,** and 16 failures end a job. A builder's do not count.

## The slow routing

The seven shards lay on two or three hosts, on which a `route` of 0.5 CPU seconds took 6 to 7. We *infer* that their cores went to repair, which begins at the same moment, and to sending shards for five further attempts.
To keep every redo on its shard's host would have saved those sends, but queued them behind the repair. We left it, since fetching ahead hides most of either.

## The other ways to move work

Switched off one at a time, in the same replay:

| Off | Seconds | Replication | |
|---|---|---|---|
| Nothing, calm | 418 | 1.627 | |
| All scouts | 494 | 1.511 | They stay. |
| Scouts for the last searches at home | 429 | 1.641 | They stay. |
| The discount for a region that is set back, and the premium on the room for losses, with the first eight losses | 517, as with them | 1.786 | They steer jobs that have no room for teams, which we did not measure. They stay. |

The pace and `balance` are part of the record, and one-core hosts lend nothing, so the replay cannot judge those. Deleted are `scout-rematch` with its leads, and the plan that gave a lost region a scout for each part.
