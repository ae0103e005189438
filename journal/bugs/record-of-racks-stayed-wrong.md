# The record of racks stayed wrong, though every file was right

**Found by** an independent check of the operator's tools. `91b70f1` did not have it.

**How it showed.** A new host of a new rack started before a host that had moved there, and was recorded in the old rack. A typo that was corrected stayed in the record too. Batches were then acknowledged in one rack, and lost with it. Restarting every host mended nothing.

**Cause.** The record guessed which file was newer from its history, and a wrong guess became history.

**Fix.** The racks are a function of the files that running nodes use, and of nothing earlier. See [the design](../designs/topology.md).

**What did not work.** Three rounds of better guesses. In the first draft of this fix, a node announced that two racks were needed if the record said so as it joined, which would have outlasted a return to one rack. An independent check then found that a stopped host's wrong file kept its say, since files were dropped only as a node joined. The control hosts now drop them as nodes leave.

**Test.** `test_a_host_is_in_no_rack_while_the_files_disagree` and the random test after it, in `tests/cluster/host/test_topology.py`.

**Cost.** After a move, every host must restart with the new file before the moved host counts.
