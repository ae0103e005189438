# `etcd replace` with its hosts swapped reported success

**Found by** testers of ba6d3ef2.

**How it showed.** `etcd replace NEW OLD` exited with 0 and moved nothing. Once `OLD` was stopped, etcd had two voters.

**Cause.** Any first host that was no member, beside a second that was one, passed for the repeat of a finished move.

**Fix.** It is a repeat only if the catalog's note of the last move names those hosts, or the first has yet to leave. Otherwise the command exits with 3.

**Test.** `test_a_member_moves_only_when_told_to_and_its_host_keeps_the_data`.

**Cost.** A move can no longer be repeated after a later one.
