# A link planted at the stage's name had its target emptied

**How it showed.** Whoever could write beside `OUT` linked `.OUT.partial` to a folder of the user's. `knn` deleted all that was in it, and
exited with 0.

**Cause.** The name was predictable, and whatever it led to was taken for a killed run's leftovers.

**Fix.** A leftover is opened without following links, and is removed only if it is this user's, holds a stage's mark, and is not locked. A
run writes through its descriptor, so a link that replaces its stage later leads it nowhere.

**Test.** `test_what_is_planted_under_a_stages_name_is_left_alone` and `test_a_link_put_in_the_place_of_a_stage_is_not_followed`.
