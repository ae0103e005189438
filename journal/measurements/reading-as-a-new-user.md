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
