# A lookup waited out silent nodes one file after another

**How it showed.** With all four hosts paused, `neighbors` took 122 s to exit with 7 on a result of 24 regions, where `export` took 21 s. The time grew with the number of files.

**Cause.** When a node did not search its share, each file of the share was tried in turn, and each got a last try at both its holders, however long ago the deadline had passed.

**Fix.** A node that is silent on a try begun after the deadline is not asked again in that lookup (`SealedFolder.find_row`). Every file is still tried on its other holder,
so a row that can be read is returned, and a file that cannot gives exit 7 and never "no such id".

**Test.** `test_a_lookup_does_not_wait_out_a_silent_node_once_for_each_of_its_files` in `tests/cluster/storage/test_readers.py`.

**Cost.** None.
