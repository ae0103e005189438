# An integer card with a remark was taken for a title

**Found by** an independent check of the lists.

**How it showed.** A file of `--exclude` had `4711 stolen`, and then a list with its header. Card 4711 was listed. With cards as text it was refused.

**Cause.** Only columns of text were asked for the parts of such a line. Others refuse text that they cannot hold, but not above a header.

**Fix.** For any other column, and for `id`, a title is refused if some point has one of its parts. The next check got `4711.00 stolen`, `4711-stolen` and `stolen,4711` past that, so the parts are now all the numbers in the line, but for those of a date. A line in quotes is still taken for a title. That change at first applied to every column but text, and the last check got a UUID past it (`test_nor_is_a_uuid`).

**Test.** `test_nor_is_a_number_with_a_remark_taken_for_a_title` in `tests/local/test_comparisons.py`.

**Cost.** A look-up for each number in a title. `Top 100` is refused if a card, or under `--exclude id` a point, has the number 100.
