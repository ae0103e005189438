# Reading the manual as a new user

Is the manual enough to operate Kestrel? The reader was a language model that had not seen the source. No person took part, and a person may stumble elsewhere.

It set up three hosts in three racks on loopback addresses, and ran the nightly script on three feeds of 20,000 rows, with only the script's paths changed.
One host got SIGTERM during the third job, which still committed and was verified. `outliers`, `groups`, `explain`, `score`, `export` and the example for DuckDB and Polars all worked with that host down.
So did a restore of the second night's backup. It did not try systemd, Ansible or a host that dies without notice, and did not view the HTML report.

| What stopped or misled it | What changed |
|---|---|
| Hosts that share a machine need `--name`. The error said so, but the page on installing did not. | That page has a rehearsal on one machine, and names `--data-dir`. |
| `etcd found` succeeded although every host had exited. | The page says so, and where to look. |
| An example used `cluster` without defining it. | It calls `kestrel.connect()`. |
| Promise 72, and the colliding vectors of 64, named no test of the project. | Both have one, and the page says what each checks. |

Those tests are `test_a_missing_or_wrong_credential_is_one_line` and `distinct_vectors_with_one_hash_are_not_planned_for_as_one`.

The model also explained the exchange and the scouts from the documents, and then compared that with the opening comments and code of `rule.rs`, `matching.rs` and `scouts.rs`.
Its outline was right, with three faults:

- It gave each side a strip of about half a radius. Any depths are exact, since queries cover what the strips leave. Half only saves bytes.
- It took every helper for a scout. In a job without optional stages, a helper copies the whole index.
- It missed that a scout of `match` filters by rank, and drops the sketches that have no candidate.

`ARCHITECTURE.md` already states the first two.

## The short manual, and `kestrel night`

Another model, which had seen only the README and `docs/` of `e16ab453`, rehearsed three hosts on loopback addresses, and later added three.
It ran three nights on `cardholders 20000`, stopped every host, deleted all of etcd's data, restored the backup of the *second* night, and ran the fourth before it adopted the orphans.
It changed only paths and the first port. Every command worked as the manual says, except as below, and no batch or result was lost. It did not try systemd or Ansible, and read the HTML page only as text.

| What stopped or misled it | What changed |
|---|---|
| No page said what a feed must hold, or what the list's columns mean. Pairs of equal scores looked like a fault. | `nightly.md` has both. |
| `explain`, as the manual gave it, showed a card of the view `past` with harmless rows of other days. | The page says which job to ask, and names `--batch`. |
| `day_amount` was 302.6799999999999, in the list and on the page. | A sum of floats is given to 13 digits. |
| For 28 s of catching up, the night said "about 0.00 s left". | A step that has outlasted its usual time shows no forecast. |
| `kestrel restore FILE` on a host said that no cluster is named. | The page sets `KESTREL_CLUSTER`, and the installation puts `kestrel` on the `PATH`. |
| The night before the adoption ingested the orphan's feed again, listed its own day, and exited with 4. The next gave the orphan's day a `.late` list, though it had gained no row. | The page says to adopt first, and what happens otherwise. The second list stays: a list knows its batches by their folders, and one list too many is the safe error. |

### What the rewrite had dropped

The model then read the manual of `2ea7419c` beside the new one. Nearly all that was gone is in a command's `--help` or in [the list of dropped rules](../designs/manual.md#what-the-manual-no-longer-spells-out). About fifteen facts went back, in a sentence each. These matter most:

- With three copies, the loss of two members of etcd still needs a restore.
- A night must wait for every host's slice.
- A restored catalog does not show newer batches until they are adopted.
- `etcd found` succeeds with no host running.
- Another program that lists a bucket sees files before the commit.

### Files as people save them

Six lists of cards were saved again in 228 ways, as spreadsheets and editors would, and given to `outliers --exclude`. They had integer or text cards, with or without a header. `night.toml` was saved in 28 ways, and loaded.

- **Nothing crashed, and no variant that kept its values gave another list.** One that wrapped a card in a terminal's colour codes matched nothing, and only the count showed it.
- **Nine ordinary forms were refused,** each with its line: spaces around a text card, decomposed accents, an exponent, and a second column without a header. [That is the design](../designs/strict-lists.md), and it stays.
- **`run --without` refuses no near miss.** It reads the same files, but with a space after each card it left out no row, and said "0 of 5 values matched". The manual had implied a refusal, and now says to read that note.
  A night did not even print the note, so a misspelt frozen card that was not listed stayed in the jobs unseen. It now gives the count, and `DAY.json` keeps it. It does not warn, since frozen cards leave the window in time.
