# A sweeper's mark brought back a large file, or left its parts in the bucket

**How it showed.** A losing run deleted its file of over 32 MiB just as the winner finished [branding it](bug-sweeper-deleted-commit.md), and the file came back.
If the winner was then killed, readers that list the folder saw those rows twice. If the file went a little earlier, the brand was given up, and its parts stayed in the bucket, unlisted and paid for.

**Cause.** A large file was written again by an upload in parts. `obstore` can neither put a condition on the request that completes one, nor abort one that its writer has begun.

**Fix.** A file of any size is written again as a small one was: in one request, with `If-Match`. A request that fails leaves nothing, even if the sweeper is killed.
S3 does take `If-Match` when an upload in parts is completed, and so does the tests' gateway. But that would need a second client with settings of its own, and would help neither GCS nor Azure.

**Test.** `test_a_file_that_its_owner_deletes_as_its_brand_is_completed_stays_away` deletes the file from a relay in front of the store.
`test_a_file_that_its_owner_deletes_while_it_is_being_branded_stays_away` now also looks for unfinished uploads. Both failed for 33 MiB.

**Cost.** The driver holds the smallest of a rival's files in memory: for one of 600 MiB, its peak rose by 590 MiB. The request may take a minute, and a second more for each 2 MiB.
If the file has over 2 GiB, or the link is slower than that, the rival's rows stay, and the command names one of them and says what to do
(`test_a_file_that_is_too_large_to_brand_is_left_in_place_and_named`). To delete them unmarked would risk a result.
