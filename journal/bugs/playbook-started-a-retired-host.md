# The playbook started a retired control host

**Found by** an independent check of the playbook.

**How it showed.** One of the first five hosts was retired, and taken out of the inventory. Every later run then exited with 4, since that host was unreachable. Had it answered, Kestrel would have been started on it.

**Cause.** The playbook made a group of the first five hosts of `cluster.toml`, which never loses a host. Ansible's `add_host` adds one that the inventory lacks.

**Fix.** The group has only those of the five that are in the inventory. The sixth does not move up, since it is no control host to Kestrel.

**Test.** `test_a_control_host_that_has_left_the_inventory_is_not_started` in `tests/test_playbook.py` runs the first play with Ansible itself.

**Cost.** `make test` needs the Ansible that `make lint` installs.
