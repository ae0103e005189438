# A paused process that still ran, and a seat that went to the first worker

Both showed as a test that failed once, in a run of all the tests on crowded cores.

## SIGSTOP returns before the process has stopped

The kernel hands the signal to one thread, and the others run on until that one gets a core. A node that had been "paused" so answered two more pings, and failed a test of repair.
Several other tests had the same gap. So had the product: `kestrel restore` from a member's own disk pauses that member, and then reads its database. No damaged restore was seen, since the reader takes a while to start.

`core.system.pausing` now waits until every thread has stopped, or for 10 s, since a thread that waits for a stuck disk cannot. The restore uses it, and it replaces five helpers of the tests.
`tests/local/test_pausing.py` fails without the wait. Tests that only go on to wait for a consequence still send the bare signal.

## The head's host may win the first election

A worker beside Ray's head waits 3 s before it stands for coordinator. At the start of eight hosts on crowded cores the workers took about a minute to come, and the head's won all the same, which `test_racks.py` forbade.

| Option | Verdict |
|---|---|
| A longer wait | It delays every takeover in which no other host can stand, and is still a race. |
| An idle coordinator beside the head gives way once another host has a worker | It would make the rule hold always. Not built: a coordinator would then change without a fault, which many tests and operators do not expect. |
| The test empties the seat once all workers are up, and asserts the same of that election | Chosen. It passed ten runs. |

So after a slow start one host may have both roles. Its loss then costs two takeovers, and no data.

## How much crowding a test bears

A host of a test cluster takes about 15% of a core at rest: etcd 7, the node 5 and the supervisor 3. Five workers of pytest on four cores had 24 hosts up, so nothing was left for Ray's workers to start with,
and `kestrel up` timed out, as [idle-cost](../designs/idle-cost.md#why-it-ends-in-collapse) tells. With three workers, the tests that had failed so all passed.

## A queue that outlasts a client

The promise check calls a command hung after 180 s, and counts its time in the queue. Seed 2000731408 [failed so](../measurements/second-reading-of-the-sweep-and-the-night.md) at a load of over 300. In that record every one of those jobs committed later.
On four cores of its own it passed in 391 s. Its slowest run took 101 s, so the margin is under two.
Seed 12000000002 failed likewise while it shared four cores with another seed, a build and other tests, and passed in 234 s on a later commit with four to itself. The limit is unchanged.

Seeds 11000000002, 11000000003, 11000000007, 11000000010, 11000000020 and 11000001004, whose jobs have queries, passed, two at a time on four cores.
