# A list of values has a strict form, and a near miss is refused

## The problem

`--exclude` read titles, remarks, second headers and joined files, and trimmed both sides. Each guess had a counter-example:

| The file | What happened |
|---|---|
| `4711 stolen` above a header | It passed for a title, and the card was listed |
| `Frozen on 30 March, 2026` above a second header | It passed for a row, and card 2026 was left out |
| `4003`, for the card `00004003` | Nothing matched, and nothing was said |
| `'C1003',` | Likewise |
| A card that ends in U+202F, byte for byte | The two sides were trimmed of different spaces, and the card was listed |

## The decision

1. A file has one value on each line, or is a CSV whose first line is its only header, or is Parquet. Anything else is refused with its line.
2. A value matches to the letter. A column that is not text parses it, or refuses it.
3. A value that no selected point has is refused if its canonical form, or that of one of its parts, is that of a point which would be listed.
   The form never matches anything, so a mistake in it costs a refusal, and never a card.
4. The commands say how many values matched.

## The options

| Option | Verdict |
|---|---|
| More guesses | Several rounds of them had made 256 lines and three marker classes, and the table above |
| Match by the canonical form | It drops `007` with `7`, and `aB` with `Ab`, where those are different cards |
| Only warn if nothing matched | The night still exits with 0. And half a list may have lost its zeros |
| Compare the forms of every row | Not built. At an estimated 2 µs a value, 1.2 billion rows take most of an hour on the client. The nodes would need the same Unicode rules in Rust |
| **Compare the forms of the rows that would be listed** | Chosen. No other miss can change the answer, and those rows are at hand. Only the few suspects are then looked up, on the nodes |

The price of the last is that a misspelt value passes on a night on which its card would not have been listed. The count shows it.

"No point has it" goes by the selected batches, and not the whole window. If today's feed begins to pad its cards, `C7` still matches
yesterday's rows, and today's `C7  ` would be listed.

A word without digits counts as a part only if no listed value has a space. Otherwise `Shell Shop`, in a list of merchants, would be refused beside `Shell`.

Two values of one format whose digits are only grouped otherwise, such as `10.1.11.1` and `10.11.1.1`, do not resemble each other.
At first they did, and a sound list of addresses was refused: a blocked value usually has no point.

## What it costs

`outliers --by` on a folder of 2M points, with a million values of which 329,548 match. Single runs on busy cores, in CPU seconds:

| Column | Before | Now, with the count and the check | Peak memory |
|---|---|---|---|
| Integers | 114 | 8.7 | 2.4 GiB → 0.7 |
| Text | 78 | 10.8 | 2.4 GiB → 0.7 |

Both gave the same list.

The earlier code cast each value by itself. Arrow also hashed all values again for each piece of a result, so exclusions are now applied once, to the gathered leaders.
On a cluster the count takes one scan of the selected batches' column for each 131,072 values, and the nodes send only the rows that match.
Columns other than integers, text, bytes and UUIDs are fetched whole for it, as for `--where`. **Not measured:** any of this on a large cluster.

## Remarks, titles and values to select

Splitting an entry at spaces missed `AB 12 stolen` and `C7-stolen`, and more separators would miss others. So every run of an entry's words and numbers is looked up among the listed values.
An entry in a format that the column has is exempt, or `Shell Shop` and `10.1.1.7` would be refused beside `Shell` and `7`. A title that holds no listed value leaves nothing out, and so needs no rule.

A value of `--where a=VALUE` that no point has is compared with the column's first 262,144 distinct values, by the same forms, and for words of five letters or more by one slip of the hand.
Refusing every absent value lost: a card that did nothing today is a sound question. A regular expression over the whole column would have to fetch all of it.

## What is not caught

A card of 16 digits whose last a spreadsheet has turned into 0, if it is written without an exponent. It may as well be another card.
