# The check of memory was loosened to let a second search wait on a node

**Found by** an independent reading of the changes to tests.

**How it showed.** `b8404d5` sent a node the next part of `search` though the two tasks' forecasts passed its memory, and made the simulation's check allow that pair. No worker was seen to run out of memory.

**Cause.** The schedule relied on a waiting part holding only the shared index. That depends on the order of the worker's own steps, and on its having one core, though cores can be lent to it.

**Fix.** The check is as before, and the queue is gone. A second part still goes where the forecasts leave room for it.

**Test.** With the check restored and the queue kept, the simulation stops `a_node_with_little_memory_prices_its_borders_soon` in `crates/scheduler/tests/simulation/parts.rs`.

**Cost.** A core waits for the coordinator after each part, [about 2 s in all](../designs/chains.md) at the full load. Two aims for speed are now expected to fail: the queue's own, and the time of the replay with four losses.
That replay has next to no room under its limit. Its last lost region now gets no helper, so it takes 1,127 s where the real job took 978, and ends at 1.962.
