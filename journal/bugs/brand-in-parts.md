# A sweeper's mark brought back a large file, or left its parts in the bucket

**How it showed.** A losing run deleted its file of over 32 MiB just as the winner finished [branding it](sweeper-deleted-commit.md), and the file came back.
If the winner was then killed, readers that list the folder saw those rows twice. If the file went a little earlier, the brand was given up, and its parts stayed in the bucket, unlisted and paid for.

**Cause.** A large file was written again by an upload in parts. `obstore` can neither put a condition on the request that completes one, nor abort one that its writer has begun.

**Fix.** A large file is written again as a small one was: in one request, with `If-Match`. A request that fails leaves nothing, even if the sweeper is killed.
S3 does take `If-Match` when an upload in parts is completed, and so does the tests' gateway. But that would need a second client with settings of its own, and would help neither GCS nor Azure.

**Test.** One deleted the file from a relay in front of the store, and another looked for unfinished uploads. Both failed for 33 MiB.

**Cost.** The driver holds the smallest of a rival's files in memory: for one of 600 MiB, its peak rose by 590 MiB. The request may take a minute, and a second more for each 2 MiB.

**Later.** At first there was no other way. A file of over 2 GiB, which a large `k` can give, could then never be branded, so every run exited with 0 beside the rival's rows.
One stalled request had that effect once for a file of over 60 MiB, since it outlasted the time for repeats. That was worse than the race, so such a file now goes in parts after all.
So does one that would take over a quarter of the driver's memory.

**Not covered.** For those files the race and the unfinished parts remain. The last case of the first test above showed the race, and was expected to fail.

**In the end** [a commit marker that stays](../designs/commit-marker.md) made the brand needless. No run writes another's rows now, and these tests went with it.
Today's test is `test_a_sweeper_cannot_bring_back_a_file_that_its_owner_deletes` in `tests/lake/test_commit.py`.
