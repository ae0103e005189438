# Among a few regions, one sender's sketches took more than `--memory`

**How it showed.** 100,000 points of noise and a bot of 480,000 that the border cuts, in two regions, peaked at 247 MiB under a limit of 128. Plain noise of 32 dimensions did the same, by less.
With 1.1 million points of noise and a limit of 64 MiB, `price` alone peaked at 148.

**Cause.** A receiver works through its senders in waves, but takes each one whole. Among many regions one sender's points are few. Between two, they are nearly a segment, with about a hundred candidates each,
and the planner allowed nothing for them. `measure` also held those candidates up to three times while it read them. `price` searched for 256 probes at a time, and in noise each matches a whole sample of 16,384 points.

**Fix.** The planner counts the sketches that cross a usual border, and takes segments until they fit. A block's bytes are freed once it is decoded, its candidates are copied once into room of the right size,
and they are freed as each segment is done with them. `price` searches for 16 probes at a time. No task writes other bytes for the same plan.

**Test.** `test_skewed_points_stay_within_memory_and_get_the_same_rows[noise_in_halves]`, and `test_the_search_of_a_large_region_is_priced_within_memory`. The first case now peaks at 144 MiB, with the interpreter's 45.

**Cost.** A job of a few regions whose points nearly all cross a border gets up to twice the segments, if memory is short. The first case has four where it had two, and took about as long.
