# A Ray worker's scratch outlived its node's reboot

**How it showed.** After a power cut or a reboot, several times the node's share of the input stayed in its temporary folder for good.

**Cause.** Only a shell beside the worker removed it.

**Fix.** Each worker holds a lock in its folder, and a new worker removes the folders of its user whose locks are free.

**Test.** `test_the_scratch_of_a_node_that_went_down_is_swept`.

**Cost.** The root is now called `kestrel-ray-<run>`. What earlier releases left has no lock, and is not swept.
