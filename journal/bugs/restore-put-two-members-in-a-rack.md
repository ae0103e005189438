# A restore put two members of etcd in one rack

**Found by** an independent check of the operator's tools.

**How it showed.** After a restore on a spare control host, the loss of one rack of three took etcd's quorum.

**Cause.** The members were the restoring host and the first two former ones.

**Fix.** If the members must change, hosts in racks with fewer members come first. A retired host gains nothing by its rack.

**Test.** `test_a_restore_on_a_spare_host_keeps_the_members_in_three_racks`.

**Cost.** A former member can lose its seat to a host of another rack.
