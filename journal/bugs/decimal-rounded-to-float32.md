# A kept decimal was rounded, and lossless casts were refused

**Found by.** An independent check of inputs. Another check found that float16 could not be widened.

**How it showed.** After a batch with float32, a decimal 19.99 came back as 19.989999771118164. The integer 20 was refused after a decimal,
and so were columns of nulls and other kinds of list. An export failed if float16 had been followed by float32.

**Cause.** A cast counted as lossless if casting back gave the value, but a cast to a decimal rounds. Arrow also refuses some casts and
comparisons by their types alone, which passed for a loss.

**Fix.** `exact_cast` in `io/drift.py` goes between floats and decimals by way of float64 and its shortest digits, and round Arrow's
refusals by way of wider types.

**Test.** `tests/local/test_exact_cast.py`.

**Cost.** A float32 19.99 is no longer taken for the decimal.
