# Can a test fail by the luck of its draw?

One property test with a fresh seed had failed the whole suite. So every other one was repeated for most of an hour on seven cores, each run with a fresh seed and as many cases as `make test` draws.
The aim was 300 runs. [One test was wrong](../bugs/strip-test-compared-two-walks.md), and reading found [two more that depended on luck](../bugs/tests-that-depended-on-luck.md). No fault of the product was found.

## Property tests in Rust

The store's `no_scribbling_reads_as_other_data`, which had failed, is not among them. Both failures came before the test of strips was replaced; most of its runs are of the new one.

| Crate | Test | Runs | Cases | Failures |
|---|---|---:|---:|---:|
| codec | `adaptive::any_numbers_come_back` | 467 | 119,552 | 0 |
| codec | `adaptive::noise_never_panics` | 1,000 | 256,000 | 0 |
| codec | `cells::any_cells_come_back_and_every_kernel_writes_the_same_bytes` | 371 | 94,976 | 0 |
| codec | `cells::noise_never_panics` | 611 | 156,416 | 0 |
| codec | `flags::flags_come_back` | 615 | 157,440 | 0 |
| codec | `lists::any_lists_come_back` | 313 | 80,128 | 0 |
| codec | `lists::damage_never_gives_a_list_that_does_not_ascend` | 302 | 77,312 | 0 |
| codec | `numbers::ids_come_back` | 1,000 | 256,000 | 0 |
| codec | `numbers::noise_never_panics` | 1,000 | 256,000 | 0 |
| codec | `numbers::numbers_come_back` | 412 | 105,472 | 0 |
| codec | `numbers::steps_come_back` | 1,000 | 256,000 | 0 |
| codec | `numbers::wide_numbers_come_back` | 1,300 | 332,800 | 0 |
| codec | `packing::any_values_come_back` | 512 | 131,072 | 0 |
| codec | `packing::close_values_come_back` | 1,000 | 256,000 | 0 |
| codec | `packing::near_duplicates_and_short_significands_come_back` | 378 | 96,768 | 0 |
| codec | `packing::noise_never_panics` | 927 | 237,312 | 0 |
| codec | `rounded::every_vector_comes_back_within_the_measured_error` | 314 | 80,384 | 0 |
| codec | `rounded::noise_never_panics` | 1,000 | 256,000 | 0 |
| codec | `sketch::a_sketch_stays_within_its_error_and_ends_as_the_very_point` | 1,000 | 256,000 | 0 |
| codec | `sketch::near_duplicates_end_as_the_very_points` | 1,000 | 256,000 | 0 |
| codec | `sketch::noise_never_panics` | 1,000 | 256,000 | 0 |
| codec | `sorted::any_numbers_come_back` | 1,300 | 332,800 | 0 |
| codec | `sorted::noise_never_panics` | 1,000 | 256,000 | 0 |
| codec | `tree::any_rows_come_back_and_every_kernel_finds_the_same_tree` | 300 | 76,800 | 0 |
| codec | `tree::noise_never_panics` | 421 | 107,776 | 0 |
| codec | `uses::any_uses_come_back` | 538 | 137,728 | 0 |
| codec | `uses::noise_never_panics` | 1,000 | 256,000 | 0 |
| plan | `a_cell_depends_on_the_vector_alone` | 305 | 78,080 | 0 |
| plan | `a_strip_keeps_the_points_on_its_edge` | 404 | 103,424 | 2 |
| plan | `bounds_hold_for_points_unlike_the_sample` | 301 | 77,056 | 0 |
| plan | `no_region_within_the_radius_is_missed` | 230 | 58,880 | 0 |
| plan | `the_bound_of_a_sphere_holds_where_it_is_tight` | 577 | 147,712 | 0 |
| rounds | `exchange::cone::no_needed_point_is_farther_from_a_sketch_than_its_error_says` | 385 | 38,500,000 | 0 |
| rounds | `exchange::crowds::every_pair_that_may_be_listed_is_kept_or_wanted` | 1,000 | 256,000 | 0 |
| rounds | `exchange::levels::a_level_bounds_the_distance_on_both_sides` | 1,000 | 256,000 | 0 |
| rounds | `exchange::levels::the_bounds_hold_the_distance` | 1,000 | 256,000 | 0 |
| rounds | `exchange::rule::exactly_one_region_answers_for_a_neighbour` | 660 | 13,200,000 | 0 |
| rounds | `exchange::stash::centres_come_back_exactly` | 796 | 203,776 | 0 |
| rounds | `pairs::a_range_gets_exactly_its_pairs` | 1,000 | 256,000 | 0 |
| rounds | `scores::fingerprints::the_asker_finds_exactly_its_points` | 1,000 | 256,000 | 0 |
| rounds | `scores::number_table::each_id_gets_its_own_number_or_none` | 462 | 118,272 | 0 |
| search | `a_join_finds_exactly_the_points_that_match` | 145 | 43,500 | 0 |
| search | `foreign_queries_get_all_within_their_limits` | 202 | 60,600 | 0 |
| search | `own_points_get_their_true_neighbours` | 146 | 43,800 | 0 |
| search | `simd::kernels_agree_with_the_definitions` | 423 | 108,288 | 0 |
| search | `simd::merging_keeps_the_smallest_in_order` | 1,000 | 256,000 | 0 |
| search | `the_screen_keeps_a_point_exactly_on_the_limit` | 306 | 1,836 | 0 |
| store | `hostile::a_lookup_in_a_blob_that_is_not_a_result_is_refused` | 558 | 142,848 | 0 |
| store | `hostile::a_valid_name_stays_inside_the_folder` | 1,000 | 256,000 | 0 |
| store | `hostile::mangled_requests_store_no_wrong_bytes_and_do_not_stop_the_server` | 311 | 311,000 | 0 |
| tables | `a_shard_reads_back` | 325 | 13,000 | 0 |
| tables | `a_shard_s_head_needs_nothing_of_its_middle` | 331 | 13,240 | 0 |
| tables | `an_odd_row_in_a_skipped_page_is_blamed` | 344 | 88,064 | 0 |
| tables | `any_range_reads_back` | 407 | 104,192 | 0 |
| tables | `damage_never_panics` | 305 | 6,100,000 | 0 |
| tables | `pages_may_begin_within_a_row` | 314 | 80,384 | 0 |

## Other sources of chance

| Source | What was done |
|---|---|
| Hypothesis | Its three files are derandomized, unless a number of examples is asked for. That was not enough: it also draws the constants of whichever of our modules are loaded, so one more import changed its examples. `tests/conftest.py` turns that off. |
| `random` and NumPy in tests, and the promise check's seeds | A search found all seeded, but for the subnets of Ray clusters, which is mended. |
| The samples and salts of `verify`, and placement | The 208 tests of `test_verify.py`, `test_verify_{radius,kept,float64}.py` and `test_placement.py` were repeated for 3 s each: 8,762 runs, 2 to 300 of each, and no failure. |
| The date | Only the tests of the nightly script read it. They failed at midnight, which is mended. |
| The order of Rust's hash maps | The scheduler's declarations were read: they serve look-ups. Tests with fixed seeds were not repeated. |
| Python's hash order, and a cluster's own choices of names, peers and pauses | Not repeated: they touch nearly every test, and one run of those takes over 20 minutes. |

## Tests of clusters

Each ran on two cores, beside another cluster or a build. The fault seeds and most of `tests/cluster` and `tests/lake` were not repeated.

| Test | Runs | Failures | Cause |
|---|---:|---:|---|
| The rack that is lost in the last round, before the fix | 17 | 4 | [A slow node spent the room for the loss](../bugs/slow-node-spent-the-room-for-a-loss.md). |
| The same, after it | 32 | 0 | They ended at 1.59 to 1.73, for a limit of 1.8. One run had the cores to itself. |
| The same before the fix, with three clusters on the two cores | 3 | 3 | The job did not reach its last round within the test's 120 s. That load was not tried again. |
| `test_spent_batches.py` | 10 | 0 | It holds [the likely cause of fault seed 5000000002](../bugs/spent-batch-called-lost.md). |
| The same, once a crippled node may spend the room | 19 | 1 | [Lost work was begun again under a lost head](../bugs/redo-began-under-a-lost-head.md). |
| The same after that fix, with two clusters on the two cores | 9 | 0 | The aim was 30, but the whole suite then began on the same cores. |
| The same, with one or two clusters on those two cores beside the whole suite | 6 | 5 | The machine's load was 700 to 1,000. Twice `up` got no worker, and twice the job did not reach its last round in 120 s. One job ended at 2.25: after the change of head, the node that had rebuilt the region got no worker for over 50 s, so the region was built a third time. None of this is mended. |
| The same, on four cores beside the whole suite and other clusters | 10 | 0 | |
| `test_doomed_workers.py` | 11 | 0 | |
| The retry in `test_resume.py` | 8 | 0 | Its one earlier failure has [two likely causes](../bugs/retry-seemed-to-get-further.md), both mended. A further reading found no third. |
| `test_ray_notice.py` | 6 | 1 | The test holds `match` for seconds, so those tasks are late. The node that stays fell idle just before a leaving node's receipt arrived, and rightly ran a duplicate, which the test forbids. |
| The same with `job.judge_speed`, on four crowded cores | 22 | 0 | It now forbids a repeat before the first `match` too. |
| `test_everywhere.py`, in the whole suite at a load near 1,000 | 1 | 1 | A node of the stock Ray did not register within its fixed 30 s. All nodes shared the test's session, and so one share of the processor. Each now has its own. That this is enough was not shown. |

Reading found the weakness of `test_ray_notice.py` in other tests, none of which had been seen to fail by it. They now switch off verdicts on speed too:
the shared cluster of `test_resume.py`, the tests of scouts and of segments in `test_stealing.py`, and the first test of `test_ray_resume.py`. Each passed one run.
Tests that hold a job to its own limit on replication keep those verdicts, since the limit must hold on crowded cores too.

The store's `no_scribbling_reads_as_other_data` had failed with the seeds 59, 200, 218 and 653. Their inputs are now a test of their own, which fails with the old rule for later formats.

## A stall beside a resumed job on Ray

`test_each_driver_goes_on_where_the_last_was_killed` failed once in a whole run of the tests, at a load of 750 on a machine that lost a sixth of its time to its host. The job was exact, and ended at 4.45 for a forecast of 1.52.
One worker stalled for over a second in `measure`, and was taken for silent. Just after it was back, another worker's `shrink` failed while it fetched its inputs. We did not find that error's text.
The schedule then ran the task on another node, which copied the region's index and lists. [The cause](../bugs/stale-verdict-accused-a-link.md) is mended.

## Whole runs of the tests

| Run | Outcome |
|---|---|
| On `a10d0195`, beside other work, at a load of 500 to 800 | Failed. Two files were called `test_watch.py`, a page did not build, and one Ray node missed its 30 s to start. The first two are mended, and each such node now has a session of its own. |
| With the sweep, from a fresh clone | Failed, by the stall above, and by the two files, which were renamed while it ran. All else passed. The test of the stall then passed 6 of 6. |
| On `086f1ea4`, beside other work, at a load of 350 to 680 | Stopped at 99% of the clusters' tests. Four failed, all because the new rule for counters refused their data. None failed by chance. |
| With the night and the shorter start, from a fresh clone | Failed twice. `test_silent_holder.py` imported a module that had gone; once ported, it showed that the new one waited twice for a silent holder, which is mended. And in `test_partners.py` a node answered two pings after SIGSTOP had been sent: on crowded cores the signal waits for one thread, while the others run. The test now waits until the node has stopped. Each file's changed tests then passed ten runs. |
