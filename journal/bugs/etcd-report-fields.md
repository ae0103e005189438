# An upgraded host broke the others' supervisors

**How it showed.** During a rolling upgrade, older hosts could no longer start their members of etcd.

**Cause.** A host's report is a list of fields, and a longer one raised a `TypeError` in its reader.

**Fix.** A reader passes over fields that it does not know. A writer leaves out those at the end that have their defaults, so even releases from before restores were fenced can read it, as long as the catalog was never restored.

**Test.** `test_the_report_of_a_later_release_is_read`, in `tests/cluster/etcd/test_half_alive.py`. Releases before `08b52fe` no longer run beside this one.
