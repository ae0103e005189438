# A feed that was read from a copy could change unseen, and `--reject-to` could blame a good row

All of these were found by reading, but for the path in the list, which random feeds showed.

| What happened | Cause | Fix |
|---|---|---|
| A CSV or Arrow file grew during `ingest`, which exited with 0 and stored a part of it. | Only its Parquet copy was watched. | A copy carries a check of its original, which runs wherever the engine checks its own files. |
| A feed with a bad row changed during `ingest --reject-to`. The command exited with 4, but had added the batch, so later jobs read it. | The original was looked at only after the record. | The same check. The command exits with 3, and adds nothing. |
| A row was left out as a repeat, though no other had its key. | Keys were compared by their hashes. Among 40 million keys, two share one about once in 20,000 feeds, and whoever chooses the keys can make them. | Where hashes are equal, the keys decide. |
| `--reject-to` refused a CSV feed whose features were not named, and any that had no bad row. | The sifting looked for a column `vector`, and the copy was converted a second time. | The sifted copy keeps the features, and no copy is converted. |
| The list of rejects named a temporary file, if the feed was CSV, a table or in a bucket. | It named the copy. | It names the original. |

**Tests.** `tests/cluster/storage/test_rejects.py` and `tests/local/test_converted_input.py`.
`test_a_file_that_arrives_during_the_ingest_is_noticed_by_the_next` expected the exit 4. It now expects exit 3, and that the next ingest stores every row.

**Cost.** A few more calls of `stat` for each file.
