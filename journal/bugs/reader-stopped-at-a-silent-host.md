# A reader never got past a silent first host

**How it showed.** While the first host was frozen or without power, `status` with the read-only credential exited with 7, "no host answers", in four tries of four. The other hosts were well.

**Cause.** That credential reads the catalog through the control hosts, in their order. One try waits four seconds, and `status` has a patience of three, so it gave up before it asked a second host.

**Fix.** A reader gives up only once it has tried every control host.

**Test.** `test_the_read_only_credential_gets_a_status_while_the_first_host_is_silent`, in `tests/cluster/repair/test_silent_holders.py`. It fails without the fix.

**Cost.** If all five control hosts are silent, a reader says so after 20 seconds.
