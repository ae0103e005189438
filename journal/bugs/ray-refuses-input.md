# Ray refused input that one process takes

**How it showed.** Integer features beyond 2^53 were refused even with `--round-float64`, as was a `.npy` file under another name.

**Cause.** Workers read through the code for arrays in memory, which did not know that rounding was allowed, and chose a reader by the extension alone.

**Fix.** That code rounds such integers once if it may, or if nothing is lost. A file of an unknown extension is known by its first bytes.

**Test.** `test_workers_read_whatever_one_process_reads`.
