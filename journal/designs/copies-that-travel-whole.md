# A copy travels with all that its holder needs

**The problem.** [Repair](repair-window.md) copied bytes without etcd, but everything else about a copy still came from etcd: its label, its mark, the
fact that the taker holds it, and the work on orphans. Testers of `ba6d3ef2` destroyed two members of etcd and then one more host. Every file survived,
and a job still committed without an acknowledged batch. Three pieces of code sent copies, and only two of them sent the label.

Unless a table says otherwise, the options that lost were not built.

## The label and the mark

`labels.Courier` stores them on a taker ahead of its first file of the folder. `Repair` uses it for ordinary files, orphans, rescues and rebalancing,
and so does a host with notice. The protocol `Listed` and its two adapters are gone: `Repair.place` makes a copy and returns the taker.

| Option | Why not |
|---|---|
| Every holder keeps the label | A result's label can be a megabyte, and 400 hosts would each read it from etcd at the commit. A sender passes on the one that it has, and each holder of a first file has one. |
| The taker's store fetches them with the file | A node's own label lies outside its store, so that is a new call and a new protocol. |
| A mark that is part of the label, to save a sync | A writer stores its label before the commit, so a label proves no commit. Stored labels would change their meaning. |

The copies that `drain` and a repeated ingest make still take their labels from etcd. They are listed there one by one, so etcd has just answered.

## Copies that etcd has not listed

The sender counts its takers from memory. If etcd has not listed them half a second after a pass, each taker gets one note in its store with those
files and their holders. It then watches these holders, and sends the files on by the ordinary rule.

| Option | Why not |
|---|---|
| The taker finds unlisted files on its disk | Beyond 32 nodes it has no manifest. And it cannot tell whether another node has a copy, so each taker would make one more. |
| Ask every disk | That is every node asking every other, during the loss of a rack. Only the one leader of the orphans' repair does so, for a file that no known holder shows. |
| A note with each file | It doubles the syncs of every repair, for a case that needs etcd to be lost. If a sender dies in the middle of a pass, the files that it has not sent are lost anyway. |

## A broken link

A node that alone cannot reach its partner made a copy, which the taker removed as spare, again and again with a wait of up to ten minutes. It cannot see that
partner die, since nothing changes for it. Now, when such a file is short again, the sender asks the taker whether it still reaches the partner, in every pass.
That is the indirect ping of SWIM. It makes no copy while the answer is yes, and makes them all once it is not. The question is an order to fetch a file that does not exist, so the stores need no new call.

| Option | Why not |
|---|---|
| List the second copy ahead of the unreachable holder, so that it stays | This was built first. It needs no question, but a broken link then holds a third copy of each file while it lasts, and moves the files for good. The tester's script, which waits for the stand-ins to go, could not be staged. |
| End the wait when the partner's lease ends | That takes 10 to 60 s, where 5 are promised. |
| Publish each node's doubts in etcd | Every node would follow them, and the loss of a rack makes thousands. |
| Ask a witness before the first copy too | Every real loss would wait two more seconds. |

## Orphans

Their leader works from mirrors of the nodes' reports. It used to wait for every node that was away, to spare needless copies after a restore. It now
waits only for one that answers pings and has yet to join, and for 30 s at most (three minutes in the largest clusters). So hosts that are started one by one after a restore leave more spare copies until the adoption.

## A wrong guess

The first test of the broken link listed each copy only after the sender's pass, half a second late. The taker, with passes of 0.1 s, removed every copy before it was listed, for two minutes.
That race exists in the product too, but there the listing runs beside the pass, and a taker looks every two seconds.
