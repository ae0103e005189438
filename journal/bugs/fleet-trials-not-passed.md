# Five trials of racks, notice and uneven machines had failed or not been run

**Found by** an independent reading of [their entry](../measurements/lost-racks-and-hosts.md#smaller-trials-on-four-shared-cores).

**Cause.** Smaller tests had taken their place, and not all had the trials' bounds.

**Fix and tests.** [Do the tests bite?](../measurements/do-the-tests-bite.md#the-trials-of-racks-notice-and-uneven-machines) has each trial's outcome, and its test.

**What is left.** Hosts at half speed and thousands of regions are [known issues](../../docs/known-issues.md#a-job-fails-or-waits).

**Cost.** Not measured by itself.
