# Five fault tests had become less strict

**How it showed.** A second reading compared every fault test that had lost lines since `6ea3dbd` with its old form. Of 31 files, five could miss a bug that they once caught, or ran another workload. No test had failed.

**Cause and fix.** Each was a side effect of a change made for another reason.

| Test | What had changed | Now |
|---|---|---|
| The ambush of an acknowledgement | Storing a label gives a quick second copy time to end, so the plain ambush caught a copy that nobody waited for in 1 seed of 4. Lagging seeds caught it in 4 of 4, but `make test` ran none. | It runs seed 5,000,000,002. |
| The ambush's gate | It served first a process that had waited 15 s. | It [chooses as it did](gate-starved-a-process.md). |
| The deposal of a coordinator | It moved to a later failpoint, and took that one's lock. A fault aimed at `commit.before` could then wait beside it, and miss. | It takes the lock of `commit.before` again. |
| The simulation's sizes | A rule for undivided regions also matched the profiles of divided ones, which grew from 0.01 of the input to 1.0. | The rule is for undivided regions only. |
| Simulated seed 485,003,469 | The schedule makes other choices now, so the seed passes even if helpers keep getting copies after a new owner has used up the room. | A new test aims at that step, with a coordinator that lets events pile up. |

One difference stays. A simulated job draws its files from a hash of their kind, so new kinds have changed which files some seeds with scores draw. They draw by the same rule.

**Test.** `the_step_that_finds_a_new_owner_leaves_room_for_the_next_loss` fails when `arrange_teams` does not send the helpers away. The other four changes have no test but themselves.

**Cost.** One more seed in `make test`, of about five minutes.
