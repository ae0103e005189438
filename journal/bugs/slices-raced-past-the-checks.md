# Slices that were sent together mixed their types, or waited for each other

**Found by.** An independent check of storage.

**How it showed.** Two slices widened a decimal in different ways, and no export could read both. Slices with keys were acknowledged one at
a time.

**Cause.** Types were compared only before the upload. A batch with keys was recorded only if no other had been added meanwhile.

**Fix.** [One admission](../designs/one-admission.md), which is repeated only if a batch of a new shape, or with the same rows, has come.

**Test.** `test_of_two_slices_whose_types_no_one_type_holds_the_later_is_refused` and
`test_a_slice_with_keys_does_not_try_again_because_another_has_landed` in `tests/cluster/catalog/test_admission.py`.

**Cost.** Up to four more keys for a batch without integer ids.
