# The closing passes, and a replaced host

**Problem.** [At the full load](../measurements/full-load-balanced.md), the passes after `match` took 48 s for 19 s of mean CPU time, and results and scores 48 s for 11.
Nodes of five cores took 235 s over the two, where five nodes took 96. And fetches from a replaced host failed all through one job.
The figures for clusters come from the reports in [runs/](../runs). **None of the changes below has been timed on a cluster.**

## Fetches from a replaced host

Each failure came after 4 or 8 s of waiting, which is the limit on silence, once or twice. They struck single nodes, not hosts, and mostly other nodes in each stage, as the
choice of relay moved on. That fits one dead connection from each reader to each node of the old machine. The reports keep no error messages, so it is an inference, and we do not know why no reset came.

A call was already tried again if an old connection *broke*, but not if it stayed silent. Now an old connection has a quarter of the limit to show life, and a new one has the rest,
so a dead peer is given up on no later than before. Callers with a limit under 4 s, such as a mirror's, still get one try. A test with a proxy that swallows old connections failed before, and passes.

**The "failed fetches" of a healthy cluster were no such thing.** In the three reports that we read, each such attempt whose rival is listed ended after that rival had won a race.
Reports now call those `cancelled`.

## Second copies landed unevenly

`finish` does not wait for `fsync`, and the commit took half a second. It waits for a mirror to take its file: 6.3 s at the median, and 25 s at most. On nodes of five cores, 25 and 89 s.

Each node chose its mirror by its own count of attempts. That is even over many tasks, but in a stage of one task for each node it is as good as random. In the simulation, hosts that sent 4 files
received from 2 to 6. For 80 hosts that send 5, we *estimate* 11 for the unluckiest. Now all the tasks of a stage look the same distance round a ring of hosts, and each host receives 4.
The price is that a lost host's results have their other copies on a few hosts, so their repair has fewer sources.

That is not the whole tail. The host `node0` was among the slowest *senders* in all three reports that we looked at, and we do not know why.

## Serial stretches

- **`measure` and `answer`** took senders in waves, with a block to a thread, so each wave waited for its largest block. Now each thread takes waves of its own, largest senders first.
  A region of several segments keeps one wave at a time, since each wave loads them all.
- **`shrink`, `merge` and `finish`** looked through all the region's pairs twice for each of 16 parts, on one thread. Now they look once, on all threads.

`ledger`, 6M points in 12 regions of 16 parts, on 5 threads, patched to run one region at a time. Medians of three alternating runs **on a loaded machine**; the result files had the same bytes.

| | Seconds before | After | Threads busy before | After | CPU seconds before | After |
|---|---|---|---|---|---|---|
| `measure` | 4.7 | 3.2 | 1.8 | 3.2 | 8.7 to 9.4 | 8.0 to 10.7 |
| `shrink` | 1.8 | 1.3 | 1.9 | 2.7 | 3.4 to 4.3 | 3.1 to 4.2 |
| `answer` | 2.7 | 1.3 | 2.0 | 4.2 | 4.7 to 5.8 | 4.2 to 5.7 |
| `merge` | 1.5 | 1.0 | 2.0 | 2.9 | 3.0 to 3.5 | 2.3 to 3.3 |
| `finish` | 6.8 | 7.6 | 1.1 | 1.2 | 7.5 to 8.1 | 6.5 to 9.3 |

Any change in CPU time is lost in the noise. `finish` encodes a row group to a thread, and a part here has only one. With 15M points to a region it already kept three cores busy.
Expect less on nodes of one core: the last `measure` tasks at the full load were on hosts where other nodes were still busy too.

## Not done

- **Sending the second copy while it is written.** It could save at most the task's computing, 5 to 9 s. It needs an upload that follows a growing file, and a fallback.
- **Starting write-back early.** No report shows a wait for `fsync`. Some `finish` tasks stalled for up to 12 s while computing, but a report cannot tell a busy disk from cores taken by incoming copies.
- **A parallel `plan`.** It took 6 s on one core for 400 regions, and 1 s for 79. Its descent is a chain of small steps, and splitting their sums would change every plan's bits.
- **A node with several regions finishes them in turn,** and waits for each one's mirror. One such node ended the stage at the full load, 4 s after any other.

## Wrong guesses

- **That `finish` waits for disks to sync,** and that scores wait for that too. Only the commit does.
- **That old connections were never replaced.** They were, but only after the fetch had failed and the holder had been blamed.
- **That making every task of a stage look the same distance would do.** Nodes are not numbered host by host, and skipping one's own host or a lost one piles copies on the next node.

**Since then:** the cure for a replaced host was not enough. See [even-hosts](even-hosts.md#a-host-that-fails-during-index-is-dear).
