# Which edit counts when a folder is issued again?

**The problem.** Racks and copies are changed in each host's `cluster.toml`. `issue` copies the administrator's file over it, at every rotation and after `add-host`.
A host could not tell that from an edit, so three copies became two. [The record of the hosts](topology.md) does not help, since all the files agree on the old rule.

**The choice.** A three-way merge on each host (`cluster/proposal.py`). `issue` leaves a note among the secrets, with a random name and the rule that it wrote. A node remembers
its last file, its last note and what it proposed. A new note counts only where it differs from the last, and the file only where it differs from what was issued or last seen.
A host of release 0.5 has no earlier note, so its first issue only adds copies, or racks where it has none.

Only that was built. The others lost on argument.

| Option | Why not |
|---|---|
| `issue` asks the cluster for its rule | A full rotation needs every host stopped. |
| A file that names no copies or racks says nothing | It does not help where the administrator's file names older racks, and it breaks the documented way to remove them. |
| An issued file never changes the rule | A host that was moved to another rack in the administrator's file would go on counting in the old one. |
| A stamp in `cluster.toml` | An edit from 2 to 3 and back would look like the issued file. And earlier clients refuse a key that they do not know. |
| The host refuses to start | A rotation would leave the whole cluster down. |

**What it costs.** A host's file may say less than what counts, and its nodes log that. To have the file count as it stands, delete `secrets/issue.json`.
A file that is copied over a host's by hand, with the same hosts and without its folder, is an edit.

## What a second reader found

Racks were removed in every file, later put back in every file, and issued again. That issue equalled the last one, so it was no change, and the cluster went on without racks: 2 of 20 acknowledged batches lay in one rack.
A host cannot tell that from an old file that is issued over its own edit. So the stricter reading wins: it never has fewer copies than its file, nor no racks where its file names some.
To lower the rule for good, the administrator's file must be edited too.

A third reader moved a host to a rack of its own, and back: 4 of 24 batches then lay in one rack. So the file's racks also win where they only join the host's, and leave enough for the copies.
A move between two racks that both stay has no reading that is safe either way, short of joining them. That is a known issue, and worse than 0.5, where the file always counted.
