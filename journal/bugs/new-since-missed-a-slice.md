# `--new-since` compared named slices only with their namesakes

**Found by** an independent check of the fixes.

**How it showed.** One day had slices `h1` to `h3`, and the next only `h1` and `h2`. With those two named one by one, the earlier day's `h3` was not compared, and its top card was listed as new.

**Cause.** The names may mean those slices, or the whole day, and the manual did not say which.

**What did not work.** We took them for the whole day whenever they were all that the day had. The next check then asked about a day's first slice, before any other had come. It got a wrong list, and another one once the second slice was there. That is the commoner question, so the change was undone. A refusal would stop it every morning.

Then the manual only said that named slices stand for their namesakes. A third check named two slices, of which one had a namesake, and the other was passed over in silence.

**Fix.** Namesakes stand in only if every named slice has one. Otherwise the whole day does, if all of the later day was asked for or the namesakes are all of the earlier one. Anything else is refused.
A day's only batch, if it is named `DAY`, is the whole day, so yesterday's `DAY.late` is compared too.

The same mistake was beside it. Stand-ins were sought for each batch and not for each `--batch`, so `2026-03-*` was compared with March and the last of February. A pattern that matches anything in the earlier result now means just that.

That fix let a slice with a `*` pass without a namesake, and the next check got the same wrong list from `DAY.eu*` and `DAY.us*`. A pattern that matches a batch now counts like a name, and the model is run with both.

**Test.** `test_every_choice_of_slices_is_compared_as_the_manual_says` in `tests/local/test_comparisons.py` holds all choices among four slices against a plain model. The table above it has the other forms.

**Cost.** A part of a day in which only some slices have namesakes is refused. Names cannot show whether more slices of a day will come: a first slice without a namesake, or a first batch named `DAY`, is compared as the whole day.
Nor can they tell the first case above from a question about a day's first two slices, so it keeps its namesakes, as the manual says.
