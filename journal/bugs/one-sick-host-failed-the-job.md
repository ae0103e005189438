# One cut link or full disk failed a job, if its host had several nodes

**How it showed.** With five nodes on a host that could not call one other, a task failed 16 times there, though any other host could have run it. So it did on a full host of 16 nodes.

**Cause.** A failure rested only its node, for two seconds. The next node of the same host was idle, and often held the input, so it was chosen next. The simulation had at most four nodes on a host, and half the real limit on silence.

**Fix.** A fault that shows on two nodes of a host rests all of them (`Nodes::suspects`). A task that is free to move is not given to a host where it has failed while another is fit, nor is a region whose task has failed twice (`Job::shuns`). The simulation has a lifelike cluster beside its old one: hosts of five nodes, the real limit on silence, and fetches that take time.

**Test.** `a_host_with_a_cut_link_fails_no_job`, `a_full_host_of_many_nodes_fails_no_job`, and the sweep `random_faults_on_hosts_of_five_nodes_break_no_promise`.

**What the fix first broke.** Where all hosts but one had two full disks among sound ones, the sound ones were rested for ever longer, and the job failed for want of a second host. That suspicion is now dropped whenever only one host can store: `the_sound_disks_of_a_host_are_used_if_the_results_have_nowhere_else_to_go`.

**Cost.** Two unrelated faults on one host rest its healthy nodes too, for two seconds at first.
