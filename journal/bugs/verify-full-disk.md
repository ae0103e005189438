# One full disk ended `verify` with exit 1

**How it showed.** One `ENOSPC` gave "the verification broke down", and one unreachable node gave exit 7. The nightly script then listed no cards.

**Cause.** Any error in a worker ended the verification, and a join that began again used the same nodes.

**Fix.** An error is a strike against its host, and the share goes to a host that has none. A temporary file that cannot be read is a strike against both its reader and its holder. Once every host has a strike, one works alone. A piece that fails six times ends `verify` with its own exit code.

**Test.** `test_verify_goes_round_a_full_disk_and_names_it_when_all_are_full`, in `tests/cluster/verify/test_verify_faults.py`.
