# May a lost host's team use the room that is kept for a rack?

**Yes, if it is a large job's only loss, and the first pass has been sent.** `has_lost_a_lone_host` in `crates/scheduler/src/budget.rs` has the rule.

## The problem

On [380 machines in named racks](../measurements/where-the-time-goes.md#a-rack-of-twenty), one was lost as `match` ended. One core rebuilt its region for 170 s while the others idled, and the job ended at 1.84 of a limit of 2.
The budget was keeping about 0.17 for the loss of a rack, and a margin beside it. A team costs about 0.04. Earlier jobs of this size had named no racks, and so had never shown this.

The planner keeps room for a rack or for 2% of the hosts, and not for both. The schedule went on keeping both.

## What we tried

All figures are from the replay, with `--tunnel 60 --step 0.3 --rack 20 --shards-across-racks`, as seconds and replication. `--lone` makes a loss take one machine.
With `--bytes 1.04` the replay sends what the real job did, and takes 534 s for its 518. With fewer bytes it finds room for some scouts.

| Losses, in `1200m-380-machines` | Before | The rack's room goes at the first loss | Only teams may use it | **Only the team of one late loss** |
|---|---|---|---|---|
| One, as `match` ends, `--bytes 1.04` | 534, 1.79 | | | **410, 1.84** |
| The same without, for three regions | 412 to 438, 1.80 | 390 to 411, 1.83 | 390 to 411, 1.83 | **390 to 411, 1.83** |
| Eight, from 60 to 360 s, three draws | 512 to 531, 1.86 | 615 to 629, 1.96 | 602 to 626, 1.95 | **512 to 531, 1.86** |
| Eight, from 220 to 360 s | 509, 1.86 | | | **512, 1.86** |
| One early, and then a rack | 491, 1.96 | 533, 1.97 | 491, 1.96 | **491, 1.96** |
| One late, and then a rack | 531, 1.97 | 564, 1.97 | 564, 1.97 | **564, 1.97** |
| The same, `--bytes 1.04` | 663, 1.97 | | | **582, 1.97** |
| A rack | 484, 1.97 | 484, 1.97 | 484, 1.97 | **484, 1.97** |

The replay of `1200m-400-machines-rack-lost` agrees: one late loss gains 25 to 170 s, and no case passed 1.98.

Our first guess was the simple one, to forget the rack once a host has gone alone. That made eight losses a fifth *slower*. Early teams took the room, and an early loss costs little even without one, since the others still have work.
So the rack's room had been serving as a reserve for late losses, by accident.

## What it costs

A rack that is lost after such a team has about 0.04 less for its scouts, which cost up to 33 s in the replay. A job that had barely room for the rack could then pass its limit by as much.
Among 400 nodes the rounds of pings are 2.7 s apart, so a rack that is found in two rounds can look like one host for a moment, and borrow as much. The real one was found in one.
Jobs of under 100 regions are unchanged, since a team there costs as much as a rack. The rule has not run on real machines.
