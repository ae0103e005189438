# The scripts of the known bugs

Each known bug has a script that stages it on the real programs. They ran on four cores, which a full run of the test suite shared for most of the time.
A script that cannot stage its case has not passed.

| Scripts | Commit | Pass as they are | Show their bug | Stopped by a new rule | Not staged under the load | Not run |
|---|---|---|---|---|---|---|
| 31 of the bugs that were open at 99d274fb | 25859b80, with the change that became a10d0195 and 55cd3118 | 29 | 0 | 2 | 0 | 0 |
| 147 of the bugs that were mended before it | a10d0195 | 105 | 0 | 2 | 9 | 31 |

`own_etcd_refuses_compaction_unseen` needs etcd 3.6.18, and ran with it on a10d0195. Some scripts pass by a refusal that names the cause, as those of feeds without ids do.

The script of the [repair window](../designs/repair-window.md) ran once on a10d0195, with 16 hosts, a lease of 60 s, and two losses 17 s apart. Repair ended 3.4 s after the first loss, and no shard was lost.

## Stopped by a new rule

An adapted copy of each passes on a10d0195.

| Script | Why it cannot run as it is | Its copy |
|---|---|---|
| `two_catalogs_after_a_restore_with_a_longer_file`, `two_catalogs_after_an_interrupted_replace` | Their first restore is refused without a [write-off](../designs/write-offs.md). | It gives a false write-off for the first restore, and demands that the second is refused and changes nothing. |
| `replacing_the_only_member_blocks_etcd_add` | Its restore leaves out two control hosts too. The original was not run. | It writes them off first. |
| `adoption_adds_points_twice` | Its table has [no ids](../designs/declared-identity.md). | It gives `--first-id 0`, and runs with `--on-repeat first` if the job fails for repeats. |

## Without a verdict

These say nothing of their bugs, and have yet to run on quiet cores.

**Not staged.** With a load average of 300 to 970, a cluster or Ray did not start or answer within the script's limit. The load is the likely cause, but that is not shown: `failing_disk_of_an_added_host_raises_no_alert`, `far_outliers_are_sent_to_regions_that_they_miss`, `far_outliers_take_a_calm_job_over_2x`, `grown_cluster_never_forms_copysets`, `host_added_to_the_larger_rack_stays_empty`, `job_commits_by_the_rule_that_it_began_with`, `late_loss_of_a_rack_takes_a_job_over_2x`, `lost_name_of_one_host_stops_the_whole_cluster`, `paused_keeper_hangs_the_job`.
These were not staged at first for that reason, and passed once the load had fallen: `lost_head_aborts_the_driver`.

**Not run, or stopped, for lack of time:** `add_host_writes_a_file_that_the_earlier_release_refuses`, `earlier_result_is_not_made_again_for_a_false_reason`, `last_copy_is_handed_to_a_leaving_host`, `many_batches_outgrow_a_commit_on_stock_etcd`, `member_that_runs_through_a_rotation_keeps_the_cluster_down`, `member_with_a_new_address_cannot_be_replaced`, `mended_feed_loses_to_its_replay`, `missing_value_codes_take_a_calm_job_over_2x`, `naming_racks_moves_safe_files_into_one_rack`, `notice_leaves_with_the_only_good_copy`, `old_authority_key_stops_hosts_after_a_rotation`, `one_broken_link_costs_two_hosts`, `one_hung_task_stalls_a_small_job_for_minutes`, `one_undeletable_file_stops_a_node`, `own_etcd_certificate_is_taken_for_an_outage`, `power_cut_leaves_bytes_out_of_the_report`, `power_cut_takes_a_job_over_2x`, `reader_is_told_that_a_mended_result_was_deleted`, `renamed_rack_takes_both_copies`, `reordered_columns_cannot_be_adopted`, `restore_forgets_added_hosts`, `run_vouches_for_a_lost_result`, `second_afresh_deletes_the_current_result`, `short_pause_pays_for_a_region_twice`, `slices_overlap_after_a_remake`, `slices_sent_together_mix_kept_types`, `slices_with_keys_are_acknowledged_one_by_one`, `stock_etcd_fills_with_history`, `two_late_losses_take_a_job_over_2x`, `urgent_remake_waits_behind_a_normal_job`, `wider_kept_column_cannot_be_adopted`.
