# Files of a folder were left out without a word

**How it showed.** Hive's `000000_0`, pandas' `.parquet.gzip` and a link to a volume that was not mounted were skipped. The job exited with 0, and `verify` passed it.

**Cause.** The engine, the code for buckets and globs, and `verify` each listed folders for themselves, and each kept only the extensions that it knew.

**Fix.** `io/lake/listing.py` is the one lister, and the engine is given files alone. A file of an unknown name is read if it is Parquet under a name that writers use, and passed over if it is empty or a document. Anything else is refused by name. Parquet called `.bak` or `.tmp` is refused and not read, since it may repeat another file.

**Test.** `tests/lake/test_listing.py`.

**Cost.** A folder that also holds CSV or the like now needs a glob. Each file of an unknown name costs one small read.
