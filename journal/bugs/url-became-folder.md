# A URL of an unknown kind became a local folder

**How it showed.** `kestrel knn IN gcs://lake/out` said that it had written there, and made `./gcs:/lake/out`. So did `hdfs://`, `wasbs://`
and `file://`.

**Cause.** Whatever was no bucket's URL was taken for a path.

**Fix.** `store.destination` serves `knn`, `knn --ray` and `export`. It takes `file:///` for its path, and refuses any other `scheme:/` with
exit 3.

**Test.** `test_an_unknown_url_is_not_taken_for_a_folder` and `test_a_file_url_names_its_path`.
