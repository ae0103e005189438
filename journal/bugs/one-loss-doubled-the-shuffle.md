# One lost node made every region fetch its points twice

**How it showed.** Losing one node of 12 as `home` began took replication from 1.73 to 2.06. Simulated on 12 hosts, a loss as `index` began gave 2.86.

**Cause.** Every reader of a shuffle needs a piece from every node. When one was gone, each reader threw away all the others, and its next attempt fetched them again.

**Fix.** A worker writes the pieces that it has to its own disk (`worker/kept.rs`), and the next attempt fetches only the rest. The schedule sends that attempt to the same node. Kept bytes count once, when they are used, and also if they never are.

**Test.** `what_was_fetched_beside_a_lost_file_is_kept_and_not_fetched_again`, `small_regions_keep_what_they_have_fetched_when_a_node_dies`, `a_host_that_is_lost_as_any_stage_fetches_costs_about_its_share` and `a_second_lost_host_costs_about_its_share_too`.

**Cost.** After a loss, a node needs disk for the input of the tasks that wait on it. Receipts have the new fields `kept` and `reused`.
