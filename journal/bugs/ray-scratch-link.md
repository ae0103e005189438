# A stranger could make a Ray worker empty a private folder

**How it showed.** Another user of a node made the job's scratch folder again after a worker had died, with a link in it. The next worker
cleared the link's target of "drafts".

**Cause.** The folder's name was known, and it was used whoever had made it.

**Fix.** A worker uses the job's root only if it is no link, is its user's, and is closed to all others. Otherwise it makes one with a
random name. It reaches the root through a descriptor, and the shell that removes its folder stands in it (`ray/scratch.py`).

**Test.** `test_a_strangers_folder_is_not_taken_for_scratch`.

**Cost.** If the root is deleted under a live worker, that worker's tasks fail, where it used to make the root again.
