# Where a job's list of values lies, and how a job finds a near miss

## The problem

`run --without` kept its values in the job's record. Two million hashed cards are 64 MB of entropy, which every write of that record sent to etcd again,
and which every follower, `status` and backup read. Beyond 64 MiB it [stopped the cluster](../bugs/long-list-stopped-the-cluster.md).

## Where the list lies

These were argued from the code. Only the last was built.

| Option | For | Against |
|---|---|---|
| A key of its own in etcd | As safe as the catalog, and written once | Two jobs a night put 130 MB into etcd's quota and into its backups |
| A sealed folder, like a batch | Repair, notice and the scrub look after it | A third kind of label and of orphan. A restore would bring back manifests whose files are rightly gone, and call that a loss |
| A file in the job's own folder | No new folder | A job that starts again, or whose suspended folder is cleared for room, gets a new folder with no client at hand |
| **An open folder of its own** | Nothing else need know of it | Nothing repairs it |

The list is needed only while its job is queued or running, since the command that runs a stopped job again must give the same values. So it can be replaced, and repair is not worth its special cases.
It gets five hosts instead. If all five are lost, the job fails, and says that the same command stores the list again.

The folder is opened under the client's lease, and the transaction that queues the job takes the lease off. No record but an active job's names a list, which `Job.put` sees to.
The coordinator closes each such folder that has no lease and that no record names. That state cannot be left, so the check needs no care for time. `drain` does not wait for these folders.

The file holds the very bytes whose digest is in the job's options, as 0.5 computed it. So a job of 0.5 is still the same job. A record of 0.5 that holds its values is read as it is, until that run ends.

## Near misses

`--exclude` compares the values with the few thousand cards that it is about to list. A job would have to compare them with every card, and cannot bring a hundred million to its coordinator.

| Option | Why it lost or won |
|---|---|
| Trim and fold the values, and match those | It would leave out rows that the user did not name: `7` and `007` can both be cards |
| Learn the column's formats from a sample, and rewrite each value in those | It misses the rare format, which is where a slip is likeliest |
| Have the nodes hash each card without any of its zeros | For consecutive numbers of eight digits, about ten cards share each hash |
| **Have the nodes hash each card without marks, case, accents and leading zeros** | Unrelated cards hardly ever share a hash, so the scan that finds the matches can find the look-alikes too |

A remark beside a card, or a last digit of 0, changes that hash. For those the coordinator guesses at the card, and adds the guesses to the scan. It does so for 8,192 values of each kind, those of the rarest lengths first.

A job must be slower to refuse than `--exclude` is, or an old frozen card would stop every night. So a part of a value counts only if it has a digit and stands apart, or beside a word: `A1011-2` is not taken for `A1011`.
And zeroed numbers count only if a hundredth of them have a twin. Among 100 million random numbers of 16 digits, a list of two million would otherwise meet one by chance on about one night in five (an estimate).

That was not slow enough. A tester gave 200 frozen cards without rows to three ordinary ways of numbering, and each was refused: `A48-2` beside the account `A482`, serial numbers of 16 digits, and serial numbers in base 62.
Where cards are dense, nearly every absent one has a twin. So a suspect is now held against a sample of the column, which is fetched only then. It passes if it has the marks, the length and the letter cases of some card there,
or if it ends in 0 and the sample has two cards that differ only in their last digit.

No twin is sought for zeroed numbers of over 16 digits, or in decimals. Such a list is refused if most of its long numbers are zeroed, and none of those matches.

What a job lets pass, `--exclude` and the night still refuse if that card would be listed.
