# A day was listed from jobs that were not its own

**Found by** testers of ba6d3ef2.

**How it showed.** A fraud that began on a missed day and went on the next was on no list. A caught-up day's evidence had neighbours without cards. A job that was run by hand gave the list an expired day. After a change of `k`, every night exited with 4.

**Cause.** A missed day was listed from the latest night's window, where its rows had neighbours of later days. A job was kept though it had expired days or other frozen cards, and nothing replaced one of another `k`.

**Fix.** A day that is due gets its own two jobs, with the present settings. One is kept only if its options and batches are all equal. One that is running with other options is waited for, and then replaced.

**Test.** `test_each_list_is_a_fresh_nights_and_is_published_once` and `test_a_job_that_has_an_expired_day_makes_no_list` in `tests/cluster/night/test_own_lists.py`.

**Cost.** Each missed day costs a main job and its check, where it cost only the second job. By count of points, a first night of 30 feeds is about 15 nights' work.
