# A paused head of the user's Ray hung a job, if Ray used TLS

**Found by** reading the code, for calls to Ray without a deadline.

**How it showed.** The driver took a server that accepts connections and says nothing for a head that answers.

**Cause.** With TLS the probe ended at the connection, which the kernel accepts for a paused process. A call to a head that greets but never answers had no deadline either.

**Fix.** The probe begins a handshake, and waits for any reply. A head also counts as lost once one call has waited for two minutes.

**Test.** `test_a_server_that_only_accepts_is_no_head` in `tests/lake/test_head_probe.py`. The two minutes have none.

**Cost.** A head that leaves one call unanswered for two minutes now counts as lost, even if it would have answered.
