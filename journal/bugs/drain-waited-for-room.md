# `drain` waited for ever, in silence, if no node would take a file

**How it showed.** Every copy of a file failed, as it does when the other disks are full. `drain` never returned, and outside a terminal printed nothing.

**Cause.** It only watched the catalog, and had no limit.

**Fix.** It exits with 7 and names a file, once the number of files to move has not fallen for ten times `stall_seconds`. The node stays marked,
and the nodes keep trying. The wait for jobs and ingests that are under way has no limit, as before.

**Test.** `test_a_drain_ends_if_no_node_will_take_a_file`, in `tests/cluster/repair/test_maintenance.py`.

**Cost.** If the nodes spend ten minutes on other repairs alone, `drain` must be repeated.
