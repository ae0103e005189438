# An etcd that could not start was taken for a bad disk

**How it showed.** etcd 3.7 was installed on one host. It no longer has `--experimental-corrupt-check-time`, and exited at once. Within 30 s the supervisor had
removed the healthy member and set its data aside, and then it could not join again. `status` said only that the member was not well.

**Cause.** Any two failed starts in a row counted as a broken disk: a rejected flag, a busy port, or two kills.

**What etcd says when it fails.** We spoiled the files of a small member in ten ways, under 3.4.23, 3.5.16 and 3.7.5.

| Fault | etcd's last words |
|---|---|
| The database is garbage, missing, cut short or overwritten | A panic with one of four messages, or a memory fault |
| The log is empty, or its head is overwritten | "cannot use none as id", a nil pointer, or an error of the package `wal` |
| Bytes within the log are changed | A fatal error of `walpb` or `proto` |
| A busy port | A fatal error, "discovery failed", as for a changed log |
| Data of a later version | A fatal error, "invalid downgrade" |

**Options.**

| Option | Verdict |
|---|---|
| Rename the flag, and no more. | The next renamed flag costs a member again. |
| List the messages of damage. | A nil pointer names no cause, and the messages differ between versions. |
| List the harmless messages. | An unforeseen one would cost a member, which is the bug. |
| Try the program on an empty folder with the member's own ports. | It would also find a busy port, but clients could reach an empty catalog. |
| Never replace a member that fails to start. | Safe, but a damaged disk would then wait for a person, as it did not before. |
| Ask for three kinds of evidence together. | Chosen. |

**Fix.** A voter that fails to start is replaced only if all of these hold (`cluster/etcd/diagnosis.py`):

1. Twice in a row it panicked, or named its log or database, and not for a refusal of the system such as a full disk.
2. Its version is the one that the other members have reached. Another may crash on sound data.
3. The same program elects itself on an empty folder beside the data, on ports that nobody knows.

Anything else is tried again, at least every 16 s, and `status` quotes it. Before any change of members, even for an empty disk, the program must take
our flags, the ports must be free, and the version must be no older than the cluster's. `etcd FLAGS --version` checks the flags in 20 ms.

**Wrong guesses.** The old rule had also been mending a second case: a disk of a member that has since been replaced on the same host. etcd then exits without a crash.
The supervisor now compares the id in the log with the one that the others list. And our first pattern missed 8 of 144 failures from random overwrites, since Go's
protobuf may put a no-break space after `proto:`.

**Test.** `tests/cluster/etcd/test_etcd_program.py`.

**Cost.** While versions are mixed, a damaged member on the newer one waits for a person, or for the upgrade to end. So does damage that etcd reports in words that we have not seen.
