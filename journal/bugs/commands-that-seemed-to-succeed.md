# Three commands exited with 0 and left something undone

**Found by** a reading, as leads.

**How it showed.** `run --afresh --detach` queued a job that a coordinator of `91b70f1` takes for a remake, and drops. A remake that had stopped kept its pin and its alert after the result could be read again. `up --cores` with the file's own number left `confine` off.

**Cause.** Nothing asked which release coordinates. Only a result that was still lost made `run` look at its remake. `up` compared the number, but not the setting that the option implies.

**Fix.** `--afresh` exits with 7 beside such a coordinator. A `run` that reads the result back removes its stopped remake. `up` exits with 4.

**Test.** `test_afresh_is_not_queued_for_a_coordinator_that_would_drop_it`, `test_a_remake_that_has_stopped_is_forgotten_once_the_result_can_be_read_again` and `test_up_does_not_pretend_to_hold_nodes_to_the_cores_that_their_file_only_names`.

**Cost.** One more read when a replacement is queued.
