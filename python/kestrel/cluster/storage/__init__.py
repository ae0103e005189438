"""The cluster's durable data: batches and committed results, from ingest to garbage collection."""
