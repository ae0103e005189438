# A full disk or a kill left part of the list of outliers

**How it showed.** `outliers --output cards.csv` failed, but left a CSV that read as a shorter list, in the place of any earlier one. Its last row could end within a card's number, and so name another.
A program that watched the folder could read the same while the command ran. `report` did likewise.

**Cause.** The file was written in place, row by row. Only the folders of `knn` and `export` were [staged](shared-stage.md).

**Fix.** `core.files.write_for_user` writes a hidden draft with the earlier file's owner and rights, syncs it, and renames it.
A link, a device, a file with several names and one that cannot be replaced are written in place, and emptied if that fails. A kill can still cut those short.
Links are left to the kernel, which may refuse one that a stranger has planted.

**Test.** `test_a_list_that_cannot_be_written_whole_is_not_left_in_part`.

**Cost.** The text is held in memory, and one `fsync`. A kill can leave the draft, `.kestrel-*`.
