# A list that was replaced could gain readers, or fail where it had been written

**How it showed.** `outliers --output` and `report` gave an existing file the default access list of its folder, and so readers that it had not had, and dropped its other attributes.
On a file system that does not implement `rename`, as some that mount a bucket, they exited with 1.

**Cause.** [The draft](list-left-in-part.md) inherits from its folder, and only an access list that the earlier file had was copied. `ENOSYS` was not among the reasons to write in place.

**Fix.** The draft gets exactly the earlier file's extended attributes. If it cannot, or a call is not implemented, the file is written in place.

**Test.** `test_a_list_that_is_replaced_gains_no_reader_and_keeps_its_attributes`, `test_a_list_is_written_to_a_file_system_that_cannot_rename`.

**Cost.** None.
