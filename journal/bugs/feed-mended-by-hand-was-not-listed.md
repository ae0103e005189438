# No night listed a feed that was mended by hand

**Found by** an independent check of the operator's tools.

**How it showed.** After exit 4, the operator dropped a batch and ingested its feed, as the message advises. The next night searched it, and its worst card was in no list.

**Cause.** The script marked a day as unlisted only if it found no batch of that day before its own ingest.

**Fix.** It notes the folders from which each list was made, and lists a day again if that has another. That covers a host's late slice too.

**What did not work.** Marking what the script itself had changed, which was the first fix. An independent check broke the second twice. A night that was killed just after its list left no note. And mending an older feed uncovered rows of a later day that had been left out as its repeats. So the note is begun before the list, and counts those rows, which `batches --job` gives. A count that falls by expiry alone lists nothing, since those rows were listed under their first day. A third check found that a rerun of the mended day forgot the dropped batch before any later night had seen it gone.

**Test.** `tests/cluster/night/test_nightly.py`.

**Cost.** A list that an earlier script made is taken to cover the batches that are there at the first night.
