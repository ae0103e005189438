# The README named no known issue, and seven had no test

**Found by** an independent reading of the documents of `91b70f1`.

**How it showed.** The page of known issues said that none had lost data, and listed seven that had been seen but never staged again.

**Cause.** They had been seen in long runs and on other machines, and were noted in place of being reproduced.

**Fix and tests.** The README now names [the known issues](../../docs/known-issues.md), and each row there names its test or says why it has none. Of the seven:

| What had been seen | Where it is told now |
|---|---|
| Waiting hosts overloaded a new etcd | [ingest-overloaded-etcd](ingest-overloaded-etcd.md) |
| Ingests starved etcd, and a deposed head launched workers | [starved-etcd-deposed-the-head](starved-etcd-deposed-the-head.md) |
| A half-connected host was given lost regions | [broken-link-cost-both-ends](broken-link-cost-both-ends.md) |
| `up` gave up on an overloaded machine | [slow-start-never-ended](slow-start-never-ended.md) |
| Two jobs with parts passed their limit after one fault | [limit-under-faults](../measurements/limit-under-faults.md) has the search for such faults. No entry traces these two runs to a cause. |
