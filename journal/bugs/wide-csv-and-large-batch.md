# A wide CSV took the cube of its columns, and one Arrow batch twice its size

**Found by** a tester of ba6d3ef2.

**How it showed.** A CSV of 2,000 rows and 3,072 features had not begun its search after 120 s. An Arrow file of one batch of 390 MB peaked at twice that under `--memory 300MiB`.

**Cause.** The search for counters opened the Parquet copy once for each feature, and so parsed the footer of all of them each time. An Arrow batch was read whole, and joined in a second copy.

**Fix.** Features are read four million values at a time, and a wide CSV has larger blocks. An Arrow file is copied to the temporary folder and mapped from there, and its batches are written in slices of 8 MiB. On shared cores the CSV now takes 17 s in all, and the Arrow file peaks at 224 MiB. A batch that is compressed is still expanded whole.

**What did not work.** Mapping the user's file was dropped on paper. Its reads would escape the hashes of its blocks, and a file that is cut meanwhile ends the process.

**Test.** `test_a_wide_csv_is_not_opened_for_each_column`, and `test_an_arrow_file_of_one_batch_is_copied_in_pieces` in `tests/local/test_saved_files.py`.

**Cost.** An Arrow file needs its own size in the temporary folder while it is converted.
