# `verify` passed neighbours that were no ids, and broke down on other malformed columns

**How it showed.** A result that listed the neighbour 41.5 was verified, as were lists in a narrower type than the ids, and negative neighbours
that wrap around to unsigned ids. A null or negative id, text in place of numbers, a column twice, or a report
without `k` gave exit 1, and a missing column exit 3. Right distances that had been widened to float64 were refused, for their scores.

**Cause.** The columns were cast to the expected types before anything looked at them.

**Fix.** Their types are checked first, and a cast must change no value. Each of these faults gives exit 12.

**Test.** `test_a_malformed_column_is_caught` and the three tests after it, in `tests/test_verify.py`.

**Cost.** A pass over each batch's ids and neighbours, and two more reads of each file's footer.

**The report.** One that lacked `scores` had its scores left unchecked, and an unknown `metric` was taken for Euclidean. Both now give 12. The tests are
`test_a_wrong_score_is_not_hidden_by_a_report_that_lacks_its_scoring` and the one after it. `dim` and `id_type` are still not compared: the rows are judged by the input itself.

**Names that are not UTF-8.** A right result in such a folder was called damaged, since its footers were opened by a name that Arrow cannot encode, both here and by every reader of results.
They are now opened by the name's bytes. The test is `test_a_result_in_a_folder_whose_name_is_not_utf8_passes`.

**More ways to hide a wrong score,** in a report without checksums, were a `scores` that was empty, null or false, and the loss of `duplicate_groups`, which passed for a report from before the present scores.
A first guard looked for a newer field beside the groups. Real reports mostly omit that field, so it did next to nothing, and its test passed only by adding the field.
Now the rows decide: files with a `score`, even without its `reason`, need a report that names one of the present scorings, and such a report needs its groups. Earlier scorings had other names and another column, and still pass.
A report that is just `{}` passed for none at all, and now gives exit 12. The cost is that a column of the user's own cannot be called `score` in a result without scores.
The tests are `test_a_wrong_score_is_not_hidden_by_a_report_that_is_damaged_otherwise` and the three after it.

**A report whose `kept` was null or a number** gave exit 1. Every reader now calls it damaged, with 12. The test is `test_a_report_whose_kept_columns_are_no_names_is_caught`.
