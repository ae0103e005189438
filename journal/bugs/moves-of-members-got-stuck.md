# `etcd replace` could get stuck for good

**Found by** an independent check of the operator's tools. The move that was cut short came from reading the code.

**How it showed.** A move of the only member never finished, and blocked `etcd add`. No node joined, and nothing said why. A move that was killed could not be repeated with another new host.

**Cause.** The command noted the new members first, and then removed only the host that it had been given.

**Fix.** It removes whichever member is no longer wanted, and only once two voters would stay, so among two members the new one joins first. The note remembers the last move, so a repeat can give that seat to another host. A move of the only member is refused, since nodes need two. `restore` and `status` say so. A catalog of one member also answers again once every host has returned and given up the old one, where it used to say that the old one might still run there.

**Test.** `tests/cluster/etcd/test_moving_members.py`.

**Cost.** The record of the members has a new field, which earlier releases keep.
