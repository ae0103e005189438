# A remake let go of the batch that an adopted result held

**Found by** a reading of [the fix for adopted results](adopted-result-lost-its-batch.md).

**How it showed.** Once the result had been made again, its batch was collected, and `verify` exited with 5.

**Cause.** Every commit without kept columns deleted the job's pin.

**Fix.** A remake leaves the pin as it is.

**Test.** `test_an_adopted_result_holds_its_batch_through_a_remake` in `tests/cluster/restore/test_second_copies.py`.

**Cost.** The batch stays until the job is deleted.
