"""Inputs and results that lie in an object store or on a shared disk. See docs/ray.md.

Each module imports only from those before it: `aws`, `store`, `logs`, `checkpoints`, `iceberg_io`, `tables`, `pinning`, `manifest`, `copies`.
"""
