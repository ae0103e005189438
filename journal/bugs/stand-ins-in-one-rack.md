# A shard without its repeats could lie in one rack

**How it showed.** By reading the code. `--on-repeat first` stores each shard that has a repeat once more, without it. That code was written before racks had names, and asked only for different hosts.

**Cause.** It offered the new shard to the old one's holders, and then to any other host. With one holder down, the first host by name took its place, whatever its rack.
The batch itself was never at risk, but the job read only the new shard.

**Fix.** It asks `Redundancy` for each next holder, as ingest and repair do.

**Test.** `test_a_shard_without_its_repeats_lies_in_two_racks_though_a_holder_is_lost` destroys one of five hosts, holds repair, and looks at the disks as the job's first task starts. It failed before the fix.
