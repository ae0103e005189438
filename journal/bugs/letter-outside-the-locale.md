# A letter that the locale lacks crashed `outliers`

**Found by** an independent check of the clients and connectors.

**How it showed.** With a locale that is not UTF-8, a kept `Bäckerei` ended the list with `UnicodeEncodeError` and exit 1.

**Cause.** Standard output used the locale's encoding, and only bytes of paths had a way round it.

**Fix.** Every command prints in UTF-8 whatever the locale cannot encode.

**What did not work.** Escapes such as `\xe4` were weighed. A list with them would not match its merchant when given to `--exclude`.

**Test.** `test_outliers_prints_a_letter_that_the_locale_lacks` in `tests/lake/test_unusual_requests.py`.

**Cost.** Under a locale such as Latin-1, one list can mix two encodings.
