# `status` vouched for the copies of orphans

**How it showed.** A batch was acknowledged after a backup, and the catalog was restored, which made it an orphan. Its two holders' disks were then emptied in turn, each after `status` had said
"every one is on two hosts". The batch was lost, and no alert fired.

**Cause.** `status` counts the copies of what the catalog lists. An orphan is not listed, and is not repaired until it is adopted. The manual said so, but `status` spoke of every file.

**Fix.** While there are orphans, `status` speaks only for the catalog's files, says that an orphan may have one copy, and tells the operator to adopt them before stopping a host.
The metric `kestrel_orphans` counts them, and is among the alerts. They are not added to `short_of_copies`: that number falls by itself, and operators wait for it before they adopt.

**Test.** `test_status_does_not_vouch_for_the_copies_of_orphans`, in `tests/data/test_silent_holders.py`. It fails without the fix.

**Cost.** None. Orphans are still not repaired, so one survives the loss of one host, and no more, until it is adopted.
