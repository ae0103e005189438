# The scrub read the page cache, and never saw a disk decay

**How it showed.** Each of three nodes had an ext4 disk on a loop device, with default settings. A bit of one copy was flipped in its disk's image, beneath the file system, and many rounds of the scrub later a bit of the other.
`status` said that every file was on two hosts, and a repeated `ingest` acknowledged the batch again. After a remount both copies were corrupt, and the batch was lost.

**Cause.** Every check of a stored copy was an ordinary read, which the kernel answers from memory if it can. A node's data often fits in its memory, and the scrub itself kept it there.
The tests missed this because they flipped bits with a write, which changes the cache too.

**Fix.** `Folder::verify` reads the disk (`crates/store/src/uncached.rs`). That one call serves the scrub, repair before it gives up a copy, `drain`, a repeated `ingest`, and the adoption and discarding of orphans.
Two other checks now read the disk too: of a node's labels, and of a file that a writer finds under its own file's name and keeps in place of it.
Readers still use the cache, and check every byte that they get. So does the check of a file that has never been synced, which looks for a tear by a power cut.

## How to reach the disk

Sixteen files of 16 MiB on ext4, checked by one thread, five times. The machine's disk was shared with other work.

| | Ordinary read | Evict, then read | `O_DIRECT` |
|---|---|---|---|
| MiB that came from the disk, if the files were cached | 0 | 256 | 258 |
| The same, if another process had them mapped | 0 | **0** | 258 |
| MiB left in the cache, if they were cached | 256 | 256, read again | 256, untouched |
| MiB put in the cache, if they were not | 256 | 256 | **0** |
| MiB/s, on eight cold files, alternately | | 384, 438, 836, 877, 1,020 | 494, 745, 797, 828, 901 |
| CPU seconds for each GiB, in those runs | | 0.30 to 1.64 | 0.33 to 0.49 |

From the cache a check had run at 4,000 MiB/s. In one series, while other work stalled the disk for long enough to time etcd out, direct reads fell to between 10 and 90 MiB/s. Eviction was not measured in that spell.

Eviction is one call, and saves the batch above. But it is only advice: the kernel keeps pages that are mapped, locked or dirty, and does not say so. Kestrel maps no file, but a backup tool or a person with PyArrow may.
It also goes on filling a running job's cache with files that nobody wants. Direct reads have neither fault, and write dirty pages out first.

`O_DIRECT` alone is not enough either. tmpfs refused it before Linux 6.6, and ext4 with `data=journal` accepts the flag and reads the cache.
So a file is read directly where `statx` promises that this works, as Linux 6.1 and later do for ext4 and XFS, and otherwise its pages are evicted. On tmpfs that does nothing, rightly, since the pages are the copy.

**What stays.** Where eviction is used, a mapped file is still read from memory. Neither way passes a cache that is not the kernel's, such as ZFS's, a controller's or a hypervisor's.
A copy that is bad on the disk and good in the cache is replaced from the other host, and not from the cache. That would help only if both copies decayed within one round.

**Cost.** The scrub now really reads `scrub_mib_per_second` from each node's disk, and a sixteenth of that while a job or an ingest writes there. Nodes that share a disk add up.
At first a small store was read whole in every pass: an idle node with 8.2 MB read 141 MB in 30 s. A round now lasts at least eight passes, and that node reads 17 MB.
A store of 128 MiB or more is still read at the full rate. A file also costs at least 128 KiB of the budget, or a pass could make several direct reads of each of thousands of tiny files.

## Getting round

Each round was shuffled, and forgotten at a restart. A node that restarted more often than a round takes had no bound on any file's wait, and never read a file that cost more than one stay's budget.
Even without restarts, a file could come first in one round and last in the next. And nothing could say how old the oldest check was.

A round now goes in the order of names, and pays for a file after it has read it. A bookmark in the node's folder holds the last name, and when this round and the last whole one began (`cluster/repair/scrub.py`).
`status` gives the time since the last whole round began, which no copy's last check is older than. It is a bound, and runs between one round and two. A disk without a bookmark starts from the age of its oldest file.

| Option | Why not |
|---|---|
| A time for each file, in a table | The age would be exact, but the table grows with the files, and would be written at each pass. |
| Stamp each file's time of change | The order would hang on the clock, and backups would copy every file again. |
| Keep the bookmark in etcd | Every idle node would write to etcd every two seconds. The bookmark also belongs to the disk, and should go back with it. |

The age travels in the inventory that `status` already asks for, so it costs no request.

**Test.** `tests/cluster/repair/test_decay.py` decays an ext4 image beneath the cache, with and without `data=journal`, and with the file mapped. It also restarts a node after each file.
`test_status_knows_of_every_flipped_bit_that_is_older_than_the_oldest_scrub`, in `tests/cluster/repair/test_silent_holders.py`, holds `status` to its figure.
It replaces a test that wanted a flipped bit known at once, [which cannot be had](status-counted-vanished-files.md).
