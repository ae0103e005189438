# After a change of `model`, the old feeds were ingested under the new name

**Found by** testers of ba6d3ef2.

**How it showed.** The refusal advised another dataset. That one's first night took the window's old feeds, and compared two encoders with exit 0.

**Cause.** The night stamps its `model` on whatever it ingests. The manual said that this refuses another encoder's feed, which nothing in a feed can show.

**Fix.** The advice names a new folder of feeds too. A feed that another dataset holds as another model is refused. The manual says what the key does.

**Test.** `test_the_feeds_of_one_model_do_not_pass_for_the_next_ones` in `tests/cluster/night/test_own_lists.py`.

**Cost.** One read of the catalog for each dataset and new feed.
