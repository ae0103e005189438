# A stand-in gave up its copies for those of a node that had just been drained

**How it showed.** A node came back after its files had been copied to stand-ins, and was drained at once. Each file had two other copies, so
`drain` exited with 0. A stand-in then went on removing its copies as spare, and left files with one copy beside that of the node that could be switched off.

**Cause.** A pass of repair reads the marks of `drain` once, and may take minutes, since it has every copy read through.

**Fix.** The write that gives up a copy also compares, for each holder that it relies on, that it has no such mark.
Such a pass also went on sending files to the drained node, so a sender now looks for the mark before each copy.

**Test.** `test_a_repair_sends_nothing_to_a_node_that_has_just_been_drained` and the test after it, in `tests/cluster/repair/test_maintenance.py`.

**Cost.** Two more comparisons in that write, and a read for each copy.
