# A damaged report was believed

**How it showed.** With one digit of `_report.json` flipped, every reader and `verify` exited with 0. In `duplicate_groups`, such a digit names another card.

**Cause.** The report held the checksums of the rows, and none of itself.

**Fix.** Its last line, `report_checksum`, is the XXH3-128 of the bytes before it. Readers refuse a mismatch with exit 12, and a run of the same job mends the result.
A report without that line is read unchecked: an earlier release's, or one that a JSON tool has laid out anew. Damage to the line alone leaves the rest true.

**Test.** `test_every_reader_refuses_a_damaged_result` and `test_the_same_job_mends_a_damaged_result`, with "a flipped digit in the report".

**Cost.** The file has one more field, and two lines. A report that is edited in place is refused until the field is taken out.
