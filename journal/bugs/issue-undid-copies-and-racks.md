# Issuing folders again undid a change of copies or racks

**Found by** testers of `ba6d3ef2`.

**How it showed.** The hosts' files were edited to three copies. A rotation of the readers' token issued every folder again, and the nodes deleted each third copy.

**Cause.** `issue` copies the administrator's file, which nobody had edited, and a node took any change in its file for the operator's wish.

**Fix.** A host takes from an issued file only what has changed since the last issue. See [the design](../designs/issued-files.md).

**Test.** `tests/cluster/host/test_issued_files.py`.

**Cost.** An issued folder has one more file, and a node's file `topology` three more fields. One of release 0.5 is read as it is.
