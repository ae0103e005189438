# Files that were joined or cut were read in part

**Found by.** An independent check of inputs; the cut stream and the Parquet were leads.

**How it showed.** Of two Arrow streams, Arrow files or Parquet files that `cat` had joined, one was read. A stream that was cut between
batches passed.

**Cause.** Arrow stops at the first end of a stream, or at the file's. The last file's footer describes the first one's pages, which decode
if they are as long.

**Fix.** A stream must end with its mark, at the file's end. The other two are refused if one file's closing magic number meets the next
one's opening. In Parquet, only the bytes that the footer leaves over are searched. Refusing all such bytes was rejected, since writers put
indexes there. Python's reader does not show where an index lies, so it searched too far, and `verify` refused a sound file with the text
`PAR1PAR1`. A footer must now end at the seam.

**Test.** `test_arrow_files_that_were_joined_or_cut` in `tests/local/test_misread_input.py`, and `test_parquet_files_that_were_joined`
and the test of a false seam beside it.

**Cost.** Arrow's format allows a stream without the mark, and Kestrel no longer does. An Arrow file is read once more.
