# A backup that was taken beside orphans lost their order

**Found by** an independent check of restores. A reading found the other cases.

**How it showed.** A batch was ingested and forgotten by a restore. A client of `91b70f1` ingested another. A backup was taken before the adoption, and restored. `adopt --all` put the older batch last, so `--on-repeat first` kept the wrong rows. So it did if the orphan was the one of `91b70f1`. And it put an orphan before any that `91b70f1` had adopted.

**Cause.** Every batch of a backup passed for older than every orphan, because the catalog knew only its last restore. Your own etcd had no generation until it was first set back, so one that was begun anew had lower ordinals than its predecessor.

**Fix.** The catalog keeps the revision at which each of its generations began (`catalog/generations.py`), and your own etcd is founded with one. That gives the exact place of every batch that `91b70f1` recorded. An orphan of that release belongs before the last restore that preceded its first report.
If its holders were down from one restore until the next backup, nothing proves its place. `adopt --all` then takes it only if the clients' clocks agree with the catalog, and otherwise leaves it, names the other batch, and says how to get either order.

**What did not work.** Two designs were rejected on paper. To give out the ordinals during the restore lets one garbled record stop it. To refuse whenever the clocks disagree, and keep no history, stops a plain adoption for one slow clock. A restore by `91b70f1` adds nothing to the history, so there the clocks are always asked.

**Test.** `tests/cluster/restore/test_order_of_orphans.py`, from `restored_twice` on, and `test_a_batch_of_an_etcd_that_was_begun_anew_follows_the_backups`.

**Cost.** One key for each restore, and one more range in each admission.

**Still open.** Among themselves, the orphans of `91b70f1` go by their clients' clocks. An independent reader agreed that their labels have no other order, but not that the guess is unavoidable: `adopt --all` could leave them all to be named. That would have an operator name 400 slices a day, by those same times, so it was not built.
