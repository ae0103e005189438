"""Points in and results out: arrays, files, tables and buckets, and the columns kept beside the points."""
