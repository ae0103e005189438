# The full load on sixty machines

**The question.** Can 60 machines of one core, 4 GiB and 32 GiB of disk run the night of 1.2 billion points, with one lost, and run it again while the first result is kept?
Each then holds 20M points, where one machine of 32 cores can hold about 100M in all. Only there do memory, disk and the borders of full-size regions meet.

**The answer: one night committed, in 64 minutes and at a replication of 2.23.** The aims were 30 minutes and 2, so both were missed. No second night was run.
That is `1200m-60-machines`, at commit 2ea7419c, before teams and groups: `ledger` with seed 111 and scores, on Zen 5 held to AVX2, with `--memory 3GiB` and 23 GB of free disk. One machine was frozen as `refine` began.
`verify` passed the result in 756 s. The 60 ingests took 70 to 145 s. For the job's last 45 minutes, 404 other machines shared its network, whose tunnels then took more of each core.

## The planner chose segments that it did not need

The first two tries were cancelled. The planner had given every region a second segment, since some task did not fit memory in four parts. In ten parts, one segment did.
The job that committed was given its layout by hand: `--regions 354 --segments 1 --insist`.

| Regions × segments × parts | `search`, CPU µs a point | `sketch` | `match` | From |
|---|---|---|---|---|
| 295 × 2 × 2 | about 35 | 4.7 | about 65 | The receipts of six machines, half way through `match` |
| 354 × 1 × 10 | 27 | 4.9 | 55 | The report, with scouts |

So two segments cost about a quarter more than one, although they had fewer borders. The forecast had charged a twentieth. A point is looked for in the other segment by the walk, and not by the sweep.

Three things changed in the planner. **No job on 60 machines has run with them.**

- In a cluster, one segment may take all 16 parts before it gets a second.
- If the largest region still needs a second, and the limit seems to have room, it drafts one more region for each node.
- A second segment is priced at a quarter.

We first blamed the largest region, and tried 354 regions alone. They got two segments too, though those that we looked at had at most 4.3M points of the 5.1M that fit. So it is probably the pairs beside the bot that need the parts.
The first change was also made for one process, where it had not been measured. A test that counts on several result files noticed, and it was taken back there.

## Where the 3,837 s went

| Until, s | |
|---|---|
| 100 | The plan and `route`. `scan` alone takes 35 s, since each machine has 20M points. |
| 1,167 | `index` and `search`. |
| 2,448 | `sketch` and `match`. |
| 3,289 | **The loss, and `measure`.** |
| 3,837 | The closing stages: 548 s for 175 s of work a machine. |

**The even time alone is 2,170 s,** so on these machines no schedule reaches 30 minutes. That needs fewer borders, which means large regions whose segments cost next to nothing: 60 regions were forecast at a replication of 1.30, and 295 at 1.72.

**The loss cost about 700 s and 0.4 of replication.** Half of all shards were routed again, which alone is 0.38. We *infer* that disks with under 9 GB free, which is half their share of the forecast peak, counted as filling and had given up their routed points.
[That rule](../designs/peak-disk.md) does not ask what the loss of those files would cost, and the planner's room for a loss assumes that they are kept. In the next 40 s a host of etcd became unreachable as well, so 11 regions were rebuilt, and one more machine sketched its seven again.

**Not mended:** that rule; and a machine with several regions goes back and forth between them in `match`, and reads each index again when it does.
