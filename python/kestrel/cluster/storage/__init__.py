"""The way of batches and results to the disks and back: placement, ingest and reading."""
