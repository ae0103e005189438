# A CSV's decimal mark was guessed from the wrong evidence

**Found by.** An independent check of inputs; `1.250` among semicolons was a lead.

**How it showed.** `1,250` became 1.25 if an unused column held `3,4`. `[1,5 2,25]` became four values. `1.250` among semicolons became
1.25.

**Cause.** Any column of the first block proved decimal commas for all. A point was always decimal, and a comma in a vector always a
separator.

**Fix.** Only features prove the mark, anywhere in the file. Without proof, a point is taken only where it cannot well separate thousands. A
vector with both spaces and commas between digits is refused.

**Test.** `test_doubtful_csv_is_refused_with_its_cause` in `tests/local/test_ordinary_input.py`;
`test_only_features_decide_how_features_are_written` in `tests/local/test_misread_input.py`.

**Cost.** A file with semicolons in which every fraction has three decimals and lies from 1 to 1,000 is refused.
