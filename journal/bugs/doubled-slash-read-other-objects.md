# A doubled slash read other objects than it named

**Found by** testers of ba6d3ef2.

**How it showed.** With objects under both `feeds//day/` and `feeds/day/`, the first name read the second's.

**Cause.** [Slashes are folded on purpose](doubled-slash.md), and nothing looked whether the name as typed exists.

**Fix.** An input's URL with a doubled slash is refused if the folder before it has a nameless one. The store's library cannot address such objects, so they cannot be read.

**Test.** `test_objects_with_a_doubled_slash_are_not_taken_for_those_with_one` in `tests/cluster/storage/test_s3.py`.

**Cost.** One listing, for such a URL alone. A credential that may not list that folder goes without the check.
