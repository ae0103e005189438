"""`kestrel night`: a day's feed in, and its most unusual cards out. `run.py` has the steps, and docs/nightly.md the rules."""
