# A feed's manifest was taken for rows

**Found by** an independent check of the clients and the night.

**How it showed.** A `manifest.json` gave each file's name, rows and total amount. Every feed was refused, though `91b70f1` read them.

**Cause.** A record with two numbers, one of them a fraction, counted as a row that would be left out.

**Fix.** A record that names one of the input's files is passed over before the text is judged. JSON with the input's own columns is still refused. So is a record with a list of numbers, since the next check hid rows in one.

**What did not work.** To pass over any short text that names an input would lose rows that follow a comment such as `# after part-0.parquet`.

**Test.** `test_a_manifest_of_the_feeds_files_is_not_taken_for_rows` in `tests/local/test_misread_input.py`.

**Cost.** None. A manifest whose entries nest other records may still be refused, and the message says how to leave it out.
