# A stranger who took a host's folder in `/tmp` could have any process killed, or get a key

**How it showed.** After `kestrel down`, any local user could make `/tmp/kestrel-ID-HOST` again, with a record that named any process. The next `down`, or an `up` that failed, killed it with its group.
If `/tmp` was cleaned under a running host and a stranger took the name, the host wrote its records, logs and TLS keys through the links that were there. etcd admits such a key.

**Cause.** The folder's owner was checked only when a host or a node started.

**Fix.** `ProcessRegistry.folder` checks the owner at each use. A record in another user's folder counts only if its process is that user's, so root can still stop another's cluster.
Between the check of an absent folder and the write there is still a moment. Where local users are not trusted, set `run_dir` to a folder that only Kestrel's user can write.

**Test.** `tests/cluster/host/test_run_folder.py`, which needs root.

**Cost.** One `lstat` for each use.
