# A small job waited for ever on one stuck `fsync`

**How it showed.** A job of one region stood at 99% for as long as one holder's `fsync` hung, beside two idle hosts.

**Cause.** A confirmation was late only by comparison with twice as many that had ended, and two holders never make that many.

**Fix.** With too few to compare with, a confirmation or a copy is late after 10 s, and its files are copied elsewhere. If more than a fifth of the hosts are late together they are more likely busy, and get `stall_seconds` more. The late one is not cancelled, so a slow disk that finishes first still counts.

**Test.** `a_job_of_one_region_goes_round_a_holder_whose_fsync_never_returns`.
