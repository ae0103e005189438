# A reader's unread downloads stopped every job

**How it showed.** A holder of the read-only token opened 300 downloads on each node and read none. No job ended, and `status` showed nothing wrong.

**Cause.** A download keeps its share of the store's bytes for sending until they have left. All callers drew on one budget, with no limit on time.

**Fix.** Callers with the read-only token have their own budget and their own threads, so nothing that they ask for makes a job wait. While that budget is used up, a connection that has left a
step unread for five seconds is closed, which lets the other readers in. A slow reader on a quiet store is left alone. Answers to other calls draw on the same budget.
Requests take memory too, so once readers have sent 64 MiB on their open connections, the one that has sent the most must connect again.

**Test.** `test_a_reader_who_never_reads_its_downloads_stalls_nobody` and `test_a_reader_cannot_fill_the_memory_with_requests` in `tests/test_store.py`.

**Cost.** A store may hold 128 MiB more for sending. A reader who keeps opening new connections can still slow other readers.
