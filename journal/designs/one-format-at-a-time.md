# One format runs at a time

## The problem

Releases ran beside each other during an upgrade, and each promised to pass over what it did not know. That failed three times over in `ba6d3ef2`:
[an older client let a second model in, or jumped the order of batches](../bugs/older-client-broke-a-newer-cluster.md), and a restore on an old host ran beside upgraded members.
Nor could a format keep anybody out. With the catalog's format set to a later one, `ingest`, `run`, `delete`, `drop`, `backup` and `restore` of 0.4 and 0.5 all exited with 0. Only a joining node read it.

## The rule

An upgrade stops every host. After it, nothing of another format writes.

| Who | What stops it |
|---|---|
| This release, on a later catalog or backup | Every transaction compares the revision of the key `format`, and reads the key again if that has changed |
| An earlier client, on Kestrel's own etcd | etcd admits only certificates of an authority whose key follows from the token and the format |
| An earlier `ingest`, on any etcd | The stores refuse its wire version |
| An earlier host, or its `restore` | Hosts answer only a request that names their format, and believe only such a reply. The others count as silent |
| An earlier node, on the user's etcd | The migration waits until none is a member, and it then refuses the format |

## How to keep out a client that reads no format

Each was argued from the code of 0.4 and 0.5. The last was built, and run against both.

| Option | Why it lost or won |
|---|---|
| `rotate`, and a `cluster.toml` of format 2 | It works on the user's etcd too, but only with that etcd's credential revoked. Every host and client needs a new folder, and a stored cluster no longer simply starts |
| Move the catalog's keys | Pins and the order of batches rest on the revisions at which keys were created |
| Make the old fence fail, by moving the keys of restores | Their revisions matter too. The old client would say that etcd is damaged, and advise a restore |
| Move etcd's port for clients | Firewalls would have to change |
| Have etcd demand a name in the certificate | A folder that was issued cannot sign a new one |
| **Derive the clients' authority from the token** | No step for the operator, and the next format gets another key by itself |

The comparison is by revision, since the client has no comparison of values. It costs each process one refused transaction and one read, at its first request.

## What it costs, and what stays open

- An upgrade is an outage, and readers of the earlier release stop working too.
- The token alone now opens etcd's port for clients, where it took a certificate. It could already delete every file.
- On the user's etcd, an earlier client can still submit, cancel and delete jobs, and drop batches, as this release would. It cannot ingest. Only revoking its credential for that etcd stops it.
- An earlier release that is started again on upgraded folders runs its own etcd. Its nodes refuse to join, but its clients could drop a batch.
- An earlier `restore` still works on a machine that has every control host, since it reads the notes of silent hosts from their disks. The result is an ordinary restore, which this release then migrates.

It deleted the nodes' and the coordinator's `task_format`, and the tests of two releases in one job. Records still keep fields that they do not know, which nothing needs now.
