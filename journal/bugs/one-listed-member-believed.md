# One member of the user's etcd was believed if few were listed

**How it showed.** `--etcd` listed one member of three, and a bit flipped in one of that member's revisions. It alone recorded a batch, and `ingest` exited with 0.
[The last fix](lone-member-believed.md) had left this as something that could not be helped, since there might be no way to another member. That was a wrong guess: it showed just the same when the other two could be reached.

**Cause.** With fewer than three addresses, the members' advertised addresses were never tried. With more, one member was believed if at most one address was silent.

**Fix.** A second member is always sought, at the listed addresses and then at the advertised ones. One member is believed only if it is the only voter. That is now one rule for both kinds of etcd, and the count of addresses is gone.
An etcd that offers no way to a second member could then confirm nothing, so `kestrel up` and `kestrel host` hold one vote as they start, and refuse it with exit 3.

| Option | Why not |
|---|---|
| Try the advertised addresses, and believe one member if none answers | That is the same fault, behind any firewall. |
| Require three addresses in `--etcd` | Three may lead to one member, and one is enough if the members advertise truly. |
| Refuse in `kestrel init` | It may run on another machine, and before etcd does. |
| Refuse to start while etcd is away | After a cut of power, hosts come up before etcd does. They wait, and each command is still refused if no second member answers. |

**Test.** In `tests/cluster/catalog/test_migrated_jobs.py`, `test_a_batch_is_not_acknowledged_by_the_only_listed_member_alone` was expected to fail, and now passes where the members advertise truly.
Where they do not, `test_an_etcd_of_three_of_which_one_can_be_reached_is_refused` has the start, and `test_one_member_is_not_believed_when_the_way_to_the_second_is_lost` a later loss.

**Cost.** With one address listed, each confirmation also asks for the members and connects to them, and waits up to 5 s for an advertised address that swallows packets. Listing the members avoids that.
An etcd behind a single proxy is refused, unless the proxy gives out addresses at which members can be reached. Where only two members can be reached, commands exit with 7 while either is away.
