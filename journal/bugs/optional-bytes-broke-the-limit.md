# Spare copies took an undisturbed job over its limit, and an overrun had no bound

**How it showed.** With no fault, a job that was forecast at 1.42 ended at 2.04, of which 0.45 was spare copies that should have stopped at 0.05. Once a job had to end over its limit, it copied whatever saved time.

**Cause.** The cap was tested against the copies that had finished, and all the tasks of a stage start together. A limit that was out of reach gave infinite room.

**Fix.** The most that an attempt may copy counts as spent until it reports, and comes out of both the cap and the budget's room. A limit that is out of reach gives way to a fixed allowance of 0.35.

**Test.** `spare_copies_keep_to_their_share_though_a_whole_stage_starts_at_once` and `a_job_that_must_pass_its_limit_spends_only_a_little_more_and_says_so`.

**Cost.** Fewer files have a spare copy, so a recovery in a job of small regions may repeat more stages.
