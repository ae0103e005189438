# A job that knows its room

**The problem.** The schedule took its room for optional copies from the plan's forecast. One job had 0.4 to spare, believed that it had none, and left most of its nodes
idle. [Another](../measurements/full-load-ledger.md) held back thefts to stay under 2, and ended at 2.16 all the same.

**The choice.** Ten times a second, `crates/scheduler/src/budget.rs` projects each kind of exchange file.

1. What has been written and read counts as it is.
2. What is unwritten starts from the forecast for its kind. From the first pass on, that is scaled by the sketches that `balance` counted, and then by the real bytes of the passes so far.
3. Within a stage, the tasks that have run speak for the rest in proportion to their number, but only a whole stage can lower its forecast.
4. Redos, duplicate attempts and lost attempts add what they will write or read again. Each region's team adds the most that it may yet copy.

An optional copy must fit beside a margin: a fifth of what is unwritten, and 15% once the sketches are counted. Unless it serves a recovery, it must also leave room for the loss of
one host, of at most a twentieth of the nodes. If a later fault takes that room, the helpers are let go.

Once the job must end above its limit, it says so, and copies whatever is worth its price in time.

**The check.** Whenever a simulated schedule orders an optional copy, the simulation adds the true size of all that is still to come, and fails if that passes the limit. It also fails
if the schedule gives up a limit that was within reach. That runs under every seed of random faults, and with forecasts from 0.6 to 1.5 times the truth.
A margin is not a proof: if the passes after the first are more than 15% larger than the count of sketches implies, thefts can still take a job over.

On `ledger` 4M in 12 regions, forecast at 1.47, the projection was 1.46 from the first seconds, and the job ended at 1.45.

## Wrong guesses

| Guess | What happened |
|---|---|
| The forecast lists every kind. | It told `refine` and `measure` as part of `complete`. Their bytes then counted twice, and a real job's projection rose from 1.47 to 1.78 while `measure` ran. A kind that is not listed now counts against the next that is. |
| One margin serves both ways. | With a forecast half too high, a job gave up a limit that it could have kept. Giving up cannot be undone, so it now needs twice the margin, and never rests on the forecast alone. |
| Every task that has run is evidence. | Tasks that are skipped as idle are known early, and made the rest look small. |
| The first tasks of a stage to end are typical. | They are the lightest. In two seeds of a thousand, with three regions, they cut the projection of the later passes to a quarter, and a theft passed the limit. |
| The lineage and the account agree on what has run. | A new coordinator that lacks the plan's receipt counts the others' bytes, but runs their tasks again. The mean size came out double. |
