# One unreadable file made a returning node disown its whole folder

**How it showed.** Each of two holders had one shard that its disk would not open. After both had restarted, the catalog listed no copy of any shard of that batch, though the others were good on both disks.

**Cause.** A node that joins owns up to the copies that its listing lacks. The listing of a folder fails at the first file that gives an error, and that counted as an empty folder.
Later listings failed in the same way, so the good files were never taken back. A node whose disk has been failing joins in just this state.

**Fix.** Before it strikes a copy, the node looks at that file itself. A good one stays listed, and so does an unreadable last copy, as in repair.

**Test.** `test_one_unreadable_file_does_not_cost_a_returning_node_the_rest_of_its_folder`, in `tests/cluster/repair/test_failing_disks.py`.

**Cost.** Such a node reads that folder through before it joins.
