# Two ingests at once could add the same rows in two orders

**How it showed.** Three ways past [the check of the order](reordered-rows-without-ids.md).

- Two ingests of the same rows without integer ids, in two orders, were both acknowledged if neither had ended when the other began.
- A batch of an earlier release was refused when it was sent again, if its rows were also a later batch in another order.
- A pandas series that an earlier release had numbered was added a second time, now [with its ids](ids-and-masks-lost-in-memory.md).

**Cause.** The batches were looked at once, before the upload, and the first that was alike decided. Rows with ids were not compared at all.

**Fix.** They are looked at again just before the record, which is written only if no batch has been added since. A batch with the very same digest comes first.
A series is refused with exit 4 if a batch has its vectors under their rows' numbers.

**Test.** `test_the_same_rows_in_two_orders_are_not_both_added_by_ingests_at_once`, and the two tests after it.

**Cost.** One more listing of the batches, and another try at the record for each batch that lands in between. A series is read once more if a batch has its size. Other rows with integer ids pay nothing.
