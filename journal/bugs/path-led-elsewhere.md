# Some paths led to other files than they name

**How it showed.** All with exit 0.

- With a link `current -> releases/new`, `knn IN current/../out` wrote `releases/out`, and `outliers current/../out` listed the cards of `./out`.
  As an input, `current/../cards` was `releases/cards` in one process, but `./cards` on Ray, in a glob, or if it was a table.
- Beside a Delta table `cards`, a folder `cards@v0` was read in one process, and the table's version 0 on Ray.
- On Ray, an empty path, as from a variable that is not set, was the current folder.

**Cause.** `store.locate` cancelled `..` against the name before it, as `os.path.abspath` does. Only the path of an `OUT` that was being written was resolved as the kernel does.
The others are names with two readings, of which each reader chose its own.

**Fix.** `store.locate` follows links up to the last `..`, if that leads to another folder, and refuses an empty path. A name that is both a folder and a table's version is refused.

**Test.** `test_two_dots_after_a_link_lead_where_they_do_for_the_shell`, and the two tests after it.

**Cost.** One more listing for a name that ends in a version.
