# Ids, masks and repeated features of data in memory were passed over

**How it showed.** Each with no error, from `kestrel.knn` or `Client.ingest`.

- `frame.set_index("id")["vector"]`, a pandas series, had its rows numbered from 0, so the result named other cards.
- So had a matrix with `keep=frame`, and the frame's `id` was dropped. Any other evenly spaced index of that frame was dropped too.
- The Arrow table of a frame whose index `id` ran from 0 was ingested under numbers near 2^62, though its frame and its file were not.
- A masked array was searched with whatever lay under its mask, such as -999.
- `vector_column=["x", "x", "y"]` had two dimensions in a table, and three in its file.

**Cause.** [The index of a frame](pandas-index.md) was looked for only where a frame held the points. `np.asarray` drops a mask, and the features were gathered by name.

**Fix.** A series with a named index is read as a frame, and a frame of kept columns has its index too. A kept `id` that differs from the ids is refused, as is a masked value or id.
Features are gathered in a list, and two columns of one name get a message in place of a `KeyError`.

**Test.** `test_a_series_of_vectors_keeps_the_ids_of_its_index` and the three tests after it; `test_a_pandas_index_from_zero_gives_the_same_ids_in_a_frame_and_in_its_table`.

**Cost.** A dataset that an earlier release made from `keep=frame` lacks the frame's index, if that was named and evenly spaced. It refuses such a frame with exit 3, and lists both sets of columns.
Give it `frame.reset_index(drop=True)`. Dropping the index for it would lose a column in silence again.
