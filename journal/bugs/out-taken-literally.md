# An `OUT` with `~`, `%20` or a URL inside went elsewhere than it said

**How it showed.** With exit 0, `~/out` from Python or in quotes made `./~/out`, and `file:///my%20out`, as `Path.as_uri` writes it, made `/my%20out`.
` s3://lake/out` with a space before it, or a URL that was joined to a folder, made local folders too.

**Cause.** [Unknown URLs](url-became-folder.md) were looked for only at the very start of the name, and missing parents are made.

**Fix.** `store.destination` refuses those with exit 3. A folder that is really called `~` can be named `./~`.

**Test.** `test_a_name_that_was_meant_otherwise_is_not_made_a_folder`.

**Cost.** None.
