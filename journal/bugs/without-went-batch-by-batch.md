# `--without` took seconds for each batch

**Found by** testers of `ba6d3ef2`.

**How it showed.** With two million values a job spent three seconds on each batch before it began. 12,000 batches would have taken ten hours.

**Cause.** Each batch was scanned by itself, with the whole list in each request, and Arrow hashed all the values anew for each small answer.

**Fix.** One scan asks each node about all its files. The answers are gathered up to two million rows before they are tested. Only a batch that has such rows is then asked for their positions, with its own ids alone. `--without id=` no longer reads every id either.

**Test.** `test_the_list_is_sent_once_to_each_node_however_many_batches_there_are` in `tests/cluster/jobs/test_stored_lists.py`.

**Cost.** None. The coordinator still sends the list to every node, and still receives every row that is left out.
