# A lost Ray head ended the driver with exit 1, and left its rows

**How it showed.** A minute after the head died, the driver ended with Ray's message, and uncommitted rows stayed in `OUT`.

**Cause.** Ray ends the process from within, so none of Kestrel's code ran.

**Fix.** The driver asks the head every second. After 30 s of silence it deletes its files and exits with 7, and waits for no call that
needs the head.

**Test.** `test_a_lost_head_ends_the_job_and_leaves_nothing`.

**Cost.** A head that comes back after 30 to 60 s used to be survived. A program that called `ray.init` itself is still ended by Ray, after
it has had the error.
