# A token that was all zero bytes admitted anyone who guessed so

**How it showed.** With a `read-token` of 64 zero bytes, as a power cut can leave a file that was just copied, a host's HTTPS port answered a request that offered 64 zero bytes.

**Cause.** Only [an empty file](empty-token.md) was refused.

**Fix.** `Secrets.read` takes a file of zeros for an empty one.

**Test.** `test_a_token_that_a_power_cut_has_zeroed_is_refused`.

**Cost.** None.
