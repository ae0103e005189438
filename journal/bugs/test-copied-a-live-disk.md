# Two tests copied a node's folder while the node changed it

**How it showed.** `test_an_old_disk_is_reconciled_before_its_node_serves` failed once in a full run, inside `shutil.copytree`.

**Cause.** The node renamed a label's temporary file between the listing and the copy. The product was not at fault.

**Fix.** `Rig.copy_disk` begins the copy again if a file went away under it. What the tests assert is unchanged.

**Test.** That test, and `test_the_last_copy_is_taken_back_from_a_disk_that_was_written_off`, which had the same race.
