# Keeping a replaced catalog from coming back

**The problem.** A trial from outside switched off all three members, restored the catalog on the other two control hosts,
and let the three return while those two were paused. The three heard each other, which was all that a cold start asked for.
The nodes joined them, since a backup has the same identity. A batch was acknowledged twice over, by two catalogs.
The tests in `tests/cluster/restore/test_replaced_catalog.py` stage this and two variants, and all three failed on the old code.

## Options

| Option | Verdict |
|---|---|
| A restore gives the catalog a new identity. | Nodes could not tell the newer of two identities, nor a restore from a new founding. |
| Nodes check the generation when they join. | A client fails over between members in the middle of a command, and a drop needs no node. |
| **Every transaction compares the generation.** | Chosen. It is atomic with the write, and costs one comparison. A new client of a restored catalog pays one more round trip, once. |
| That fence alone. | Not enough: the old members, their nodes and a new client have seen nothing. |
| A restore needs a majority of the control hosts. | It would refuse the very case that it is for: three of five gone. |
| **A cold start hears from all five, or from a person.** | Chosen. With four, the model fails in eleven steps and with no disk spoiled: two hosts in `--without` return early, and the silent one is restoring. |

The price is that a power cut with one spare host dead now needs an operator, as one with a member dead already did.

## What the model found

`tests/cluster/restore/test_restore_model.py` searches every order of events, with the functions of `quorum.py` making the decisions.

| Control hosts | Restores | Lost or old disks | States | Two catalogs acknowledge |
|---|---|---|---|---|
| 5 | 1 | 1 | 72,226 | never |
| 4 | 2 | 0 | 281,395 | never |

It finds such a story when any one of three rules is taken out: the cold start's; that a restored catalog waits for the hosts that are on to
give up the old one (before, both could serve until the next poll); and that `--without` lapses when the restoring host goes off.

**A wrong guess.** We first let a cold start go ahead without the spare hosts if *one* voter had never been off, since a restore must wait for that
one. The model broke it in eleven steps: two members return during the restore, start on the word of the third before it has heard, and
are a majority once it leaves. Now every majority must include a voter that has never been off.

## What is left

- A host in `--without` that is only cut off goes on running the old catalog. [Only one side acknowledges or answers.](../bugs/cut-off-members-acknowledge.md)
- The stores' requests carry no generation. A store stops serving when its node's lease is lost, and its node joins no older catalog.
- The model leaves out moves of members, logs of unequal length, and the time between a survey and the act that follows it. It repeats the
  order in which the supervisor calls the decision functions, and does not run the supervisor. Five hosts with two restores did not finish in 400 s.
