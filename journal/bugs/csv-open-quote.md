# An open quote in a CSV swallowed the rows below it

**Found by.** An independent check of inputs.

**How it showed.** One cell `"Big Al` left 41 rows of 100, with exit 0.

**Cause.** Arrow takes the end of the file for a closing quote.

**Fix.** Python's strict `csv` reader splits the text, and its errors name the line. Two stray quotes make valid CSV, so a cell of several
lines is also refused if those lines, read as rows, have a number or a gap under every feature. The strict reader refuses a space after a closing
quote, which ordinary files have, so a record that it refuses is respelt and read once more.

The first fix also refused `"Big" Al`, which a file with tabs and no quoting may hold. That is now kept as it is written.

An independent check of the readers found four flaws in the first fix:

- It asked whether a record's last line had numbers just where the record had. An optional number that was empty in one of the two rows
  defeated that, and 60 rows of 100 were lost with exit 0. Now only the features count, and every line of the cell is looked at.
- The same rule refused any line break in the first column, whose last line always has that form.
- Spark's `"Cafe \"Roma\""`, and `"Roma", the cafe` among tabs, were refused.
- Each line with a quote before a space was respelt, by patterns that began by looking behind. 300 MB took 18 s in place of 2.8.

Counting the separators in a cell's lines would have been simpler, but would refuse addresses and prose. What remains is valid CSV that no
rule can tell from an address: two stray quotes on neighbouring lines, where the hidden row is also cut short or has text for a feature.

**What a last check found.** The repair for Spark's quotes lost rows itself. A strict reader takes the `\""` of `"Pizza 12\""` for a doubled quote, and reads on. When it failed, the record was read again from its first line, and the other lines were thrown away: 21 rows of 1,000 were left, with exit 0. Those lines now go back to the input. An address whose first line ends in a number was also refused, though it had too few separators to hide a row. `test_no_row_is_lost_below_a_cell_with_odd_quotes` has both.

**Test.** `test_two_stray_quotes_hide_no_rows` in `tests/local/test_misread_input.py`, and the two tests after it;
`test_doubtful_csv_is_refused_with_its_cause` in `tests/local/test_ordinary_input.py`.

**Cost.** Reading takes up to twice as long: see `journal/designs/reading-input.md`.
