# A retry answered from a batch that had been dropped

**How it showed.** A night's feed was wrong. The operator cancelled the job, dropped the batch, ingested the mended feed under the same name, and repeated the night's commands.
All exited with 0, `verify` passed, and `outliers` named the wrong feed's card. The report listed the batch by its name, which was also the mended one's.

**Cause.** A stopped job keeps its pin, so that a retry reads the same points. That was promised and checked, and every list was exact for those points.
But the same command then has two meanings, "finish that job" and "answer for the dataset", and after a drop they have different answers.

**Fix.** `run` refuses, with exit 4, to retry a job whose pin holds a dropped batch. It names the batch and both ways on: `delete` the job, or pass `--same-batches` (`datasets.check_retry`).
The pin is compared with the records of dropped batches, which are known by their folders, so a new batch of the same name hides nothing.
The transaction that queues the job requires that no such record was written since the check. If one was, the check is made again, so the drop of a batch that the job never had only costs a second try.

| Option | Why not |
|---|---|
| Warn | The nightly script would still exit with 0 over the wrong card. |
| Take the live batches at a retry | A scheduler that retries last week's job, after the window has moved on, would get other points under the same id, and no word of it. |
| Refuse only if a live batch has taken the name | A wrong feed can be dropped for good, or mended under another name. |
| Refuse to drop a batch that a stopped job pins | One forgotten job would stop the nightly drop, and fill the disks. |
| Compare the dataset's key, which every drop writes | The last drop deletes that key, and a comparison of revisions does not see a deletion. |

**The nightly script** deletes the day's job before `run` if it has failed or was cancelled. To delete it on exit 4 would be shorter, but 4 also means a committed job with other options, or an orphan.
A fresh start also takes in a feed that came late, which a retry would leave out.

That alone was too little. With the job queued, running or committed, the same drop and the same repeat still wrote the wrong feed's report, with exit 0, and a feed is most often found wrong after its night.
So the script keeps the listing of the batches beside the report, and deletes the job in any state if the listing has changed. It names the folders, which are never used twice.
To delete the job at every run would be shorter, but a repeat for a failed backup would then compute it all again. The listing says nothing of a job that someone submits by hand under the day's id.

**Test.** `tests/cluster/jobs/test_retry.py`, and the last two tests of `test_nightly.py`. The promise check drops batches all the time, and holds each retry to the job's first batches,
so its client now always passes `--same-batches`. Its seeds draw what they drew.

**What stays.** A job that is queued, running or committed is not retried, so the same command follows it or returns it, whatever has been dropped since. To leave the batch out, delete the job.
