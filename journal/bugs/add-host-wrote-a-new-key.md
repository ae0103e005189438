# `add-host` wrote a file that `08b52fe` cannot read

**Found by** an independent check of the operator's tools. It is mended in part.

**How it showed.** A fourth host was added during an upgrade. A host or a reader of `08b52fe` that was given the new file exited with 3.

**Cause.** `add-host` always wrote the new host's `copyset`, and that release refuses a key that it does not know.

**Fix.** The key is left out if no copyset splits, and the file's order gives every host the same copyset without it. That is always so up to seven hosts.

**What is left.** In a larger cluster the key often says something. Hosts without one are dealt out to a quarter as many copysets, so every fourth added host would move most others to new ones.
Old and new files would then lie in different copysets, and more pairs of lost hosts would lose data. We weighed three ways to do without the key, and built none:

| Way | Why not |
|---|---|
| Keep it in a comment, or in a second file | That is a second format, only for the sake of an old program. |
| Keep it only in the catalog | `add-host` works on a folder, without a cluster, and the catalog learns its hosts from the files. |
| Derive every copyset as if the hosts had been added one by one | It would move the hosts of the clusters that `91b70f1` laid out, which is the harm that the key prevents. |

**Test.** `test_add_host_names_no_copyset_that_the_order_of_the_file_gives` in `tests/cluster/repair/test_growth.py`.
`test_a_file_that_gains_an_eighth_host_has_only_keys_that_08b52fe_reads` in `tests/known/test_hosts.py` is expected to fail.

**Cost.** None.
