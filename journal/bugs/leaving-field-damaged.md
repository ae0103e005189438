# A damaged name of the field `leaving` was read as an empty list

**How it showed.** A record of a file's copies that has no checksum, as an earlier release wrote it, was decoded without complaint if the name `leaving` was damaged. A node that was unlinking its copy could then be given a new one.

**Cause.** The field has a default, and an unknown name passes for a later release's.

**Fix.** Every release writes the field, so `Copies.decode` calls a record without it damaged.

**Test.** `test_a_record_that_has_lost_the_name_of_a_field_is_called_damaged`.

**Cost.** None.
