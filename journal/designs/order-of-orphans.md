# No clock orders orphans

## The problem

The order of batches decides which repeat counts as the first. A batch's label has its ordinal, but those of 91b70f1 and earlier have only the client's clock, and `adopt --all` sorted by that.
With one client an hour ahead, two slices of a day changed places, and a job gave an id to the replay's card. The command exited with 0.

## The options

| Option | What happened |
|---|---|
| Trust the clocks, and stop at ties | The fault above. |
| Also stop where the clocks deny an order that the catalog cannot prove | Built, for orphans after two restores. A wrong clock that agrees with the wrong order still passes. |
| Use the times of the holders' files | Those are clocks too, and repair makes new copies. |
| Adopt unasked only where the order is proved or cannot matter | Built. It costs the operator one command, and only for batches from before the ordinals. |

## The rule

The order of an orphan and another batch is settled if:

- both have ordinals;
- their names begin with different dates, since the dates then decide;
- the other was recorded before the catalog's first restore, and so is older; or
- the other was ingested after the restore that made the orphan one, or into a catalog that was founded anew, and so is newer.

`adopt --all` leaves every orphan of any other pair. That includes one with an ordinal beside one without, since to adopt it would take the choice away.
A restore by an earlier release kept no history, so nothing shows that it was the first. Its orphans are left too.

Adoption by name puts a batch without an ordinal after every batch that it is not known to precede. Two details keep the order given:

- It goes ahead of any orphan that is named after it and has an ordinal, even if a later batch has been adopted already.
- If a named orphan cannot be adopted, those that would overtake it wait.

## What it does not do

Ordinals compare generations by their numbers. A restore takes a number above every one that the hosts know, and the clock only adds to it.
Two restores that know nothing of each other are still told apart by their hosts' clocks, and so are their batches. A node that has seen the higher number joins no catalog with the lower.

**Tests.** `tests/cluster/restore/test_order_of_orphans.py`.
