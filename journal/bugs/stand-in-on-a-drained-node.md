# A drained node could be given a job's input

**How it showed.** By reading. A job with `--on-repeat first` stores each affected shard again, without its repeats. If a holder of that shard was down, the copy could go to a node that had been drained or had given notice.
No data was at risk, since a lost stand-in is made again. But `drain` promises that the node gets no new files.

**Cause.** The copy was offered to every member.

**Fix.** It is offered to the nodes that an ingest may use.

**Test.** `test_a_drained_node_is_given_no_stand_in`.

**Cost.** One more read of etcd for each stand-in.
