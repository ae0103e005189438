# An option that was given twice kept only its last value

**How it showed.** `outliers --batch monday --batch tuesday` listed only Tuesday's points, with exit 0, and so left out Monday's fraud. `--where` and `--keep` beside it did add up, which invited the mistake.

**Cause.** That is argparse's default, and every option that named no action had it: `restore --without`, `--etcd`, `--k`, `--job` and the generators' `--only` among them. `--set` added up, but kept the last of two values for one name.

**Fix.** `core/command_line.py` replaces the default action, so a new option is safe without a thought. One that takes several values adds up. Any other refuses a second value that differs from the first; an equal one loses nothing, and is allowed.
`--batch` of `outliers` and `report`, and `--etcd`, became lists, and `batch=` takes a list in Python. A batch that is named twice counts once.

**Why not otherwise.** Mending `--batch` alone would leave the next option to be found the same way. Scanning the words of the line for repeats would miss abbreviations such as `--metr`.
Comparing the stored value with the default would miss a first value that equals the default, so the parser records which options it has seen.

**Test.** `tests/local/test_repeated_options.py` walks every option of every command. 95 of its 105 cases failed before the fix.

**Cost.** A script can no longer override an option by appending it. Four helpers in our own tests did.

`--set ray_address=...` also replaced the value of `--ray` without a word, and `--set etcd_endpoints=...` that of `--etcd`. Those options now pass through the same check as `--set`.
