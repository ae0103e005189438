# One probe could cut every region into segments

**How it showed.** Among some twenty plans for the full load, one had 37 segments in each region, and a forecast of 2.17 in place of 1.84.

**Cause.** A probe whose list ended in a group of near-duplicates had 717 tied pairs. It was one of about ten in its region, so the region seemed to need 1.3 times the memory, and segments hardly lessen that need.

**Fix.** A region's two probes with the most tied pairs do not count for it, as was already so for reverse pairs. They still count in the job's mean, with which each region's is pooled.
In ten further plans the largest such need was 0.67 of the memory.

**Test.** `one_probe_among_ties_does_not_speak_for_its_region_but_several_do`.
