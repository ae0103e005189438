"""A job on a Ray cluster that the user already has, from a lake to a lake. See docs/ray.md.

The schedule, its driver, the failure detector and the worker are those of a managed cluster. What differs is
around them: `io.shards` stands in for ingest, `pool` for membership, and `io.lake.manifest` for etcd's commit.
"""
