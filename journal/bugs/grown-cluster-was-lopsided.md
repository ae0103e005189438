# A cluster that had grown was lopsided

**Found by** an independent check of the operator's tools.

**How it showed.** Grown from five hosts to twelve, it had one copyset, so nearly any two lost hosts lost data. A host that was added to the larger of two racks stayed empty.

**Cause.** `add-host` only ever joined a copyset. And a node gave only what it held above its copyset's mean. Those nodes were all in the smaller rack, whose copies may not leave it.

**Fix.** A copyset splits at eight hosts, if both halves then span two racks. Nodes even out within their rack as well.

**What did not work.** A new copyset of only the added hosts was weighed. It would have nobody to get stored files from, and could lie in one rack. At first each host went by its own file, so a split did nothing until all had restarted. The record of hosts now has it.

**Test.** `tests/cluster/repair/test_growth.py`.

**Cost.** Twelve hosts that grew from five form two copysets of six, where `init` forms three of four. Stored files do not move to fit a split.
