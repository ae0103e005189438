# The layout of the Python package

**The problem.** The package had 26 files in its root and circles among its imports, some hidden inside functions or behind a module's
name in a string. `import kestrel.ray.job` loaded 24 modules of the managed cluster, because the driver, the failure detector and the
worker that both kinds of cluster use lived there. Its parts had names of our own, and 243 public items had no docstring.

## What we chose

- **Layers, held by `import-linter`.** Its contracts are in `pyproject.toml`, and see imports inside functions too. The lists are exhaustive,
  so a new module must be given a place. `ray/` and `cluster/` share a layer, so neither imports the other.
- **`runtime/` has what they share.** The failure detector asks for its members through two small protocols, which etcd's membership and Ray's pool both meet.
- **`errors.py` stays in the root,** since `kestrel.errors` is public and the bindings raise its classes by that name.
- **Stored names stay.** The etcd keys `etcd/roster`, `auditor` and `audits/` are as they were, and a `cluster.toml` with `upkeep_seconds` is still read.

| Was | Is now |
|---|---|
| roster, post | failure detector, live node; for etcd, the desired members |
| keeper, watchman, placer | host supervisor, liveness probe, actor launcher |
| site | process registry |
| upkeep, collection | maintenance, garbage collection |
| auditor | verifier |

## What we tried to delete

We expected thousands of lines, and were wrong: the package grew, by its docstrings and longer names. `vulture` found nothing unused but
what libraries call back, and `pylint` no four lines that are repeated. Two functions that synced a folder became one.

**`ray start --block` cannot replace `ray_launch.py`** at the sizes that we run on one machine. This is one host joining a head, with Ray 2.61, no log monitor and the same
settings for threads. Each ran three times, on 32 cores at a load of about 40.

| For each host | Seconds to join | Processes | Threads | Private MiB |
|---|---|---|---|---|
| `ray start --block` | 1.1 to 1.6 | 4 | 64 or 65 | 153 |
| `ray_launch.py` | 0.03 to 0.05 | 3 | 23 | 6 |

The difference is two Python agents and the command itself, and is more than a node's store and worker together ([ray-and-etcd](ray-and-etcd.md)).
On a machine of its own a host could afford it. For 256 hosts on one machine it would be 37 GiB, by multiplication. `ray start` also refused to join a head under
the setting that keeps Ray on loopback. So the 200 lines stay, and with them the pinned version.

**Columns have one way in, and vectors still have two.** Every path reads keys and kept columns through `KeptColumns.of_pinned` and
`ParquetRows`, which also knows a table's names, its deleted rows and its folders' values. The second reader of kept columns is gone, and pinning no longer
needs to be told of columns. But `knn` and `ingest` still decode vectors with the engine's reader (`io/source.py`), after copying remote files, and Ray's workers
with PyArrow (`io/shards.py`), which therefore has its own headers of matrices and its own copy of the rule for ids. To make those
one, the engine's reader would have to read ranges from a bucket and skip deleted rows. `tests/lake/test_everywhere.py` holds the two to the same answers.

**`verify/` keeps its own readers and its own brute force** on purpose: a bug in the engine's must not hide itself.
