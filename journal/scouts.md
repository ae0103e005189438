# Scouts: any idle machine can take any work

## On separate machines

**The question,** written before any were borrowed. On one machine, nodes share their memory's bandwidth and copy over the loopback, and the simulation's speed of a copy is inferred.
What does a lost region of 3M points cost when its light copy must reach 15 other machines over a network, and does a scout fit in 3 GiB beside its own region? 100 machines are the fewest that have the full load's many borders and a spare rack.
