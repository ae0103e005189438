# Groups, exact answers, and a later second copy

**The problem.** [On 400 one-core machines](../measurements/where-the-time-goes.md#after-the-first-remedies), 130 s pass from the start of `measure` to the commit, for 27 s of work a machine.
Every pass is a barrier whose longest task takes two to three times its median. [Making the stages cheaper](shorter-end.md) removed none of them.

**The decision.** Two changes, for jobs whose regions have at least eight parts. A third is [a patch](groups-later-copy.patch), which has yet to meet faults on real nodes. Rows, digests and scores are as before. **None has been timed on separate machines.**

| Change | Its gain by itself | Its cost | How we know |
|---|---|---|---|
| `refine` and `measure` run in groups | 17 s | 0.016 of replication, in more scouts | Replayed |
| Exact distances in the answers, and no `merge` or `resolve` | About 7 s | About 0.055 of replication | *Estimated* |
| The patch: the rows' second copy is made during the scores | 5 to 12 s | Rows have one copy for about 10 s longer | *Estimated* |

With no waiting at all, the stages from `measure` on would take their 27 s of work, and about 10 s for sending and taking the copies. The two changes leave about 105, and the patch about 95.

## Groups

A region has a group for every four parts of `match`, and four at most. A group has a task of `refine` at each sender and one of `measure` at the receiver, for the blocks that went to its parts.
Each waits only for the tasks that can write to it, which follow from the keys of the first pass (`crates/task/src/graph/dependencies.rs`). [Senders lie across the parts in the order in which they end](senders-in-order.md), so the early groups close early.

A sender that spans two groups is measured as two blocks, as if it were two senders, so no bound changes. `complete` joins its survivors again, and the last pass is as before.
A region of several segments has one group, since each would read them all.

These are single replays of `1200m-400-machines-in-order` without its loss. A group has its parts' share of the recorded task, and 0.1 s more. Differences under about 4 s are chance.

| | The job, s | `match` ends | `measure` ends | Replication |
|---|---|---|---|---|
| No groups | 430 | 318 | 355 | 1.602 |
| **Four groups** | **413** | 319 | 338 | 1.618 |
| The same, with a region's parts begun group by group | 418 | 325 | 343 | 1.591 |
| That, and an owner's `measure` before its own parts | 413 | 325 | 338 | 1.611 |
| Eight groups, with parts begun group by group | 415 | 328 | 339 | 1.567 |

So the scheduler has no new rule of order. Most machines measure their first two groups while they wait, and 19 s remain after `match`, for the last two groups of the heaviest receivers.
The replay does not know each part's real senders, and charges nothing for a scout that must read its own index again to run a group.

With a region lost as its last groups begin, and rebuilt by scouts, the job took 480 s for 495. But the loss struck at 303 s and not at 319, so that shows no gain: the lost region's own four groups, one after another, were the last 16 s of `measure`.
Only [a team](teams.md) that shares them shortens that.

## Exact answers

Ties between rounded distances are about one in 100,000, so every region has some, and all waited 9 s for the slowest `merge` and for `resolve`. With exact distances `finish` decodes the answers itself, which we put at 2 s on the slowest machines.
The full load has 1.4 answers a point, and by the planner's prices each grows by about 4.2 bytes.

The planner takes them from 32 regions on, if 0.15 of the limit is then still free beyond its room for losses and errors.
By the price that scouts must pay, 0.055 should save 9 s. So this is the first thing to give up when bytes are short.

## The second copy

`finish` took 34 s for 5 s of CPU time. Its slowest tasks had not waited for their outputs: their machines were busy sending and taking copies. Copysets have four hosts, so a node that is spared a copy gives another node two.
Going by the recorded times, about half of the slowest fourteen were such nodes. Others had very many points and few borders, which the time in `shrink` and `merge` does not show.

With the patch, in a job with scores, `finish` stores its rows once. The coordinator has them copied, as it does any file that is short of copies, but not to a node that is still finishing.
So no guess is needed: the first nodes to end take the copies, the last take none, and the scores begin meanwhile. The commit waits for both copies as before.
The garbage collector keeps the exchange's messages until then, so a node that is lost in between costs one region, as it would during `finish`.

The copies still take their CPU time, now beside the scores, in which machines were idle for 69% of the time. That is why the estimate is wide. A job without scores has nothing to overlap, and mirrors its rows as it writes them.

## Not built

- **`sketch` in pieces, by receivers.** Its walk goes by points, so each piece would repeat it, in every job.
- **A term in `balance` for the heaviest receivers.** Groups take that barrier from 29 s to 19 at no price in sketches. The last in `shrink`, `answer` and `merge` were the same few machines, whose tasks got only 0.6 of a core.
- **Fewer passes of scores.** A region could send its k-distances unasked, in the order of the ids that it has told. That would save `score-answer`, 5 s, but a loss while scoring would then need the exchange's state.
- **Reading rows by ranges in `score-measure`, and fewer copies of a large block on its way in.** We put each at 1 to 3 s.

## Wrong guesses

- **That the order of a region's parts would matter.** A late region's parts are scouted side by side, and end together in any order.
- **That groups could be sized alike.** A sender writes mostly to one or two groups, so its other tasks of `refine` are idle. The time left was then overstated by half, until each group was sized by its share of the first pass.
