# A store of our own

## The problem

A job needs three things from storage: an all-to-all exchange in which one task writes a file and a
thousand others each read 20 kB of it; files that are fsynced on two hosts before anyone is told so; and
damage that is noticed. `crates/store` does these in about 2,800 lines.

| Option | Why not |
|---|---|
| Ray's object store | Objects die with their owner and with Ray's head, and committed results must be readable without Ray. One object for each pair of tasks is a million objects at 1,000 regions. |
| S3, HDFS, MinIO | Another cluster to run, and every scratch byte would cross the network twice. S3 is supported for input and export. |
| `object_store` on local disks | It would still need a server, checksums and two-copy writes: nearly all of the work. |
| **Arrow IPC files served over Arrow Flight** | Chosen. The format, the RPC layer and TLS are libraries. Ours are the index in the footer, the order of the syncs, and failure detection. |

These were weighed, not built.

## Decisions

**One format.** Parquet has nowhere to put a checksum of the whole file. A sidecar doubles the fsyncs and
can be torn from its file, extended attributes do not survive `cp -r`, and a checksum in the name makes
"same name, other bytes" a race. So a Parquet file is stored as an Arrow file of 512 KiB chunks. There is
one reader, one writer and one repair path, and a lookup verifies only the chunks that it touches. The
price: a `.parquet` inside a node's folder is not itself Parquet. `pyarrow.ipc.open_file` opens it, and
its one column is the Parquet file's bytes.

**No task waits for fsync.** On a disk that syncs 250 MB/s, a region's 55 MB of results would hold its
worker for a fifth of a second at best, twice. Both copies are written unsynced and sync in the
background, and the coordinator confirms each before the commit. The trap is that the worker and the server
are different processes, and a second `fsync` after a failed one reports success. The file's mode bits
record *fresh*, *in doubt* and *synced* (`sync.rs`); a file in doubt is verified and written again, and
a fresh one is verified first, since a power cut may have torn it.

**Silence, not deadlines.** A deadline cannot tell a paused peer from a long transfer or a slow disk, and
HTTP/2's keep-alive times a pong that may queue behind megabytes. A call fails when not one byte has
arrived on its connection for 4 s (1 s for a mirror), while pings go out every 250 ms. The time is counted
in short sleeps, so a caller that was itself paused blames no one. This was not enough for 256 nodes on 32
shared cores, where false alarms kept a job from finishing; the limits now stretch with the nodes to a core.
A node whose disk hangs is not silent, and [says so itself](../bugs/stuck-disk-hangs.md).

## What it costs

`taskset -c N cargo run --release -p kestrel-store --example throughput`, on a 32-core Xeon VM
under heavy load. Both ends run on the one core, so each figure is the sum of the two, TLS and kernel included.
The range is over five runs, with a load average of 40 to 1,100.

| CPU seconds for each GB | Best | Worst |
|---|---|---|
| Write a blob to the page cache | 0.45 | 0.92 |
| Read and verify local sections | 0.20 | 0.27 |
| Fetch sections from a peer (both ends) | 1.36 | 1.87 |
| Fetch a blob from a peer (both ends) | 1.49 | 2.49 |
| Copy a file to a peer (both ends, and its write) | 1.76 | 3.20 |

One node's share of a 1,000-node exchange of 20 kB sections (1,000 connections out and 1,000 in; one run)
took 0.15 CPU s, or 0.87 s with the handshakes, in 200 MB and 19 threads. The sockets carried 1.03 times the
counted bytes, or 1.12 with the handshakes.

On `cards` at 12.5M (8 one-core nodes), the store's own threads took 7 to 9% of the nodes' CPU.

On `cards` at 50M, every process of a 32-node cluster together (workers, stores, Ray, etcd; from `/proc`)
used 449 CPU s from submit to commit, against 287 s for `kestrel knn`: **1.57 times**, with the same digest.
That is one run of each at a load average near 150, and the cluster's includes 20 tasks run twice. The
report's `cpu_seconds` said 371: it counts tasks, and not the stores' threads, Ray or etcd.

## Two tasks on one core

`cards` at 12.5M on 8 one-core nodes, three runs each, alternately. The other variant is the same code with
`Turn::new` never taking the core.

| | Peak memory of a worker, MB | Task CPU s | Seconds |
|---|---|---|---|
| Taking turns | 531, 577, 543 | 58.8, 58.3, 61.2 | 13.6, 18.1, 14.5 |
| Left to the kernel | 749, 772, 745 | 57.9, 60.7, 53.7 | 18.1, 19.8, 10.5 |

We expected turns to save time. On this loaded machine no difference in time shows. They are kept because
they need 27% less memory, which is what limits a region's size on a 4 GiB node.

## Wrong guesses

- We expected the cipher to be the cost of a transfer. It was about 14% of it; copies (tonic, rustls,
  the kernel) and the kernel's zeroing of fresh pages were most of the rest. So we kept `ring` and did not take on
  `aws-lc`.
- A new connection cost 3.8 ms, which is 4 s for a node with 1,000 peers. We blamed the certificate's P-384
  key, changed it to P-256, and the profile still showed P-384: it was the key *exchange*. Putting X25519 first
  only added a retry to the handshake (2.8 ms), because the server ranks groups itself. Removing P-384 gave 0.87 ms.
- The first rule for sharing a core made a task wait for its turn before it could even ask for its
  input, which leaves the core idle during every other fetch. Now it fetches first (`worker/turn.rs`).
- Page faults were 4 to 8% of a job's CPU, so we let the allocator keep freed memory for 20 s instead of 4.
  That helped only a second job run straight after the first (6.5% in the first). Not kept.
