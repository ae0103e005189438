# One member's damage to a record without a checksum failed a command, or was believed

**How it showed.** One bit was flipped in a record that an earlier release wrote, in a report, or in a revision.

| Damage | What followed |
|---|---|
| A batch's folder, or the revision that created its record, in one member of three | Listings exited with 7. |
| A batch's count of points, in one member of three | `datasets` gave 180 for 100. |
| A report, in one member of three | Every reader of the result exited with 1. |
| The name of a field, the number of the format, or a manifest's list of files | Commands exited with 1, and called it a bug or a newer format. |

**Cause.** Only a record that [failed its checksum](records-without-checksums.md), or was no longer JSON, was read from another member or called damaged.

**Fix.** The first time that a process reads a record without a checksum, it asks every member at once, and takes the text that two of them have (`cluster/etcd/unchecked.py`). If no two agree, it keeps what it read.
A listing whose records do not add up, and a report that cannot be unpacked, are read from another member.

Where there is no other member, damage gives exit 7. That covers any field that is needed and missing in such a record, a format other than 1 without a checksum, and whatever cannot be unpacked.

**Test.** In `tests/cluster/etcd/test_one_damaged_member.py`: the two that begin `test_a_listing_succeeds`, and the last three. The very last flips a bit in the name of every field of seven records, and runs commands on each.

**Cost.** One more read on each member, when a process first meets such a record, and 2 to 5 s if only one answers. A new catalog has none.
With the read-only credential, records that do not add up still fail a listing, since its host chooses the member. With one member, a damaged value that contradicts nothing is still shown.

**Since then** this fix has become part of the catalog's migration: see [one-format](../designs/one-format.md).
