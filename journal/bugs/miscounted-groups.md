# Groups of near-duplicates were miscounted

**How it showed.** A bot of 364,243 points that replayed 1,000 vectors was reported as 296,213, and 116 groups as 200. With 1,000 unrelated vectors that were each repeated about 500 times, even the largest group's count was wrong.

**Cause.** Each task passed on only its 200 largest parts, 200 more that continued elsewhere, and 256 joins of each, before the parts were joined. But a small part may belong to a large group.
A segment's part also looked whole when more copies of its lowest id's vector had stayed in their shards.

**Fix.** A task drops only whole groups, and only behind 200 other whole ones, which come before them in the report too. Every part that may continue is passed on with all its joins, and every shard's count of excess copies goes to its vector's home.

**Test.** `test_hundreds_of_repeated_vectors_are_counted_whole` holds the report against the connected components of the job's own lists. `test_regions_change_no_bit_of_a_score_and_no_group` now compares all groups, not the first twenty.

**Cost.** At first all those parts went to the coordinator, which [could have killed it](groups-outgrew-the-coordinator.md).
