"""Where the catalog lives in etcd.

Files belong to *folders*. A folder's name is used once, by one upload or one job under one spec, and
it only ever moves forward:

    open (writing/F exists)  ->  sealed (manifests/F exists)  ->  dead (discarded/F exists)

One that is closed without being sealed is dead too. A folder that the catalog has never heard of, or that has lost
its manifest without being discarded, is not dead but an *orphan*: see `orphans`.

    format                      see `format`; and `migration`, the lock of the node that raises it
    known/FOLDER                kept for ever; once it is sealed, the keys that record what it is
    writing/FOLDER              who may still add files; put before the first byte is stored
    suspended/FOLDER            its job has stopped and may be resumed, and anybody may close it; see `suspension`
    manifests/FOLDER            the durable files and where they were first put; never changes
    news/NODE/                  the last folder that was sealed with files on this node, and its manifest; see `own_manifests`
    news//                      the last folder that was sealed without such news for each of its holders, and perhaps its manifest
    sealed/FOLDER               the nodes keep it, though its manifest and its records should go missing
    discarded/FOLDER            kept for ever: it is to be deleted
    copies/FOLDER/FILE          where one file is now, if repair has moved it
    datasets/DATASET            the ring slots that dropped batches had; its revision guards `admission`
    batches/DATASET/BATCH       an acknowledged batch
    contents/DATASET/DIGEST     the name of the batch that holds these very points, or these keys and vectors in any order
    summaries/DATASET           what an ingest needs to know of all the batches up to some revision; see `summary`
    recent/DATASET/FOLDER       a copy of the record of a batch that the summary may lack
    dropping/DATASET/NAMES      a drop of the batches whose names have this fingerprint has begun, and has not ended
    dropped/DATASET/FOLDER      a dropped batch, for as long as a pin needs it
    pins/DATASET/JOB            a snapshot: the batches that were live when this key was created, their fingerprint, and the job's k;
                                once the job has committed, the folders that hold its kept columns
    pins/DATASET//FOLDER        the folders that hold the kept columns of a result that is an orphan
    results/JOB                 a committed job; readers look at nothing else of it
    reports/JOB                 its _report.json
    draining/NODE               the node is to hand over its files
    orphans/FOLDER/NODE         how much of an orphan that node holds
    strays/FOLDER               kept for ever: a node had the folder while `known/FOLDER` did not exist
    labels/FOLDER               the records that an orphan had, as a node saved them
    twins/FOLDER                the folder of the batch that stands for this orphan, or nothing; see `twins`
    adopted/DATASET             written whenever a batch of the dataset is adopted
    unheard/NODE                the node has not reported its orphans since the catalog was restored;
                                its host, or nothing once a person has written it off
    removed/FOLDER              a node saw it dropped or deleted, which a restore has undone; see `removals`
    last-removal                written with each drop, and whenever a job stops or a folder is given up
    set-back                    when a node last found the user's own etcd restored; see `witness`
    generations/NUMBER          kept for ever: the revision at which this catalog became that generation; see `generations`
"""

from kestrel.cluster import membership

KNOWN = "known/"
WRITING = "writing/"
SUSPENDED = "suspended/"
MANIFESTS = "manifests/"
SEALED = "sealed/"
DISCARDED = "discarded/"
COPIES = "copies/"
DATASETS = "datasets/"
BATCHES = "batches/"
CONTENTS = "contents/"
DROPPED = "dropped/"
PINS = "pins/"
RESULTS = "results/"
REPORTS = "reports/"
DRAINING = membership.DRAINING
ORPHANS = "orphans/"
STRAYS = "strays/"
LABELS = "labels/"
TWINS = "twins/"
ADOPTED = "adopted/"
UNHEARD = "unheard/"
REMOVED = "removed/"
LAST_REMOVAL = "last-removal"
SET_BACK = "set-back"
GENERATIONS = "generations/"
#: `kestrel.cluster.catalog.records` describes these.
JOBS = "jobs/"
#: Begins the name of each folder that holds a list for `--without`. It is never sealed: see `jobs/stored_list.py`.
LIST = "list"


def known(folder: str) -> str:
    """The key that shows that the catalog has heard of a folder."""
    return KNOWN + folder


def orphan(folder: str, node: str = "") -> str:
    """The key of a node's share of an orphan; without `node`, the prefix of all shares."""
    return f"{ORPHANS}{folder}/{node}"


def stray(folder: str) -> str:
    """The key that shows that a folder was on a disk before the catalog had heard of it."""
    return STRAYS + folder


def label(folder: str) -> str:
    """The key of the records that an orphan had."""
    return LABELS + folder


def twin(folder: str) -> str:
    """The key that names the batch whose drop is the drop of this orphan too."""
    return TWINS + folder


def removed(folder: str) -> str:
    """The key that shows that a restore has undone the drop or the deletion of a folder."""
    return REMOVED + folder


def adopted(dataset: str) -> str:
    """The key whose revision tells when the dataset last gained a batch by adoption."""
    return ADOPTED + dataset


def unheard(node: str) -> str:
    """The key that stands until a node reports its orphans after a restore."""
    return UNHEARD + node


def writing(folder: str) -> str:
    """The key that keeps a folder open."""
    return WRITING + folder


def suspended(folder: str) -> str:
    """The key that marks an open folder as that of a job which is not running."""
    return SUSPENDED + folder


def manifest(folder: str) -> str:
    """The key that seals a folder, and lists its durable files."""
    return MANIFESTS + folder


def news(node: str = "") -> str:
    """The key that tells a node of a manifest; without `node`, the one that tells all. Neither is a prefix of another."""
    return f"news/{node}/"


def sealed(folder: str) -> str:
    """The key that keeps a folder's files, even if its manifest should go missing."""
    return SEALED + folder


def discarded(folder: str) -> str:
    """The tombstone of a folder that was sealed, or was an orphan."""
    return DISCARDED + folder


def copies(folder: str, file: str = "") -> str:
    """The key of where repair has moved a file; without `file`, the prefix for the folder."""
    return f"{COPIES}{folder}/{file}"


def dataset(name: str) -> str:
    """The key of what a dataset's batches share."""
    return DATASETS + name


def batch(dataset: str, name: str = "") -> str:
    """The key of an acknowledged batch; without `name`, the prefix for the dataset."""
    return f"{BATCHES}{dataset}/{name}"


def content(dataset: str, digest: str = "") -> str:
    """The key that finds a batch by its points; without `digest`, the prefix for the dataset."""
    return f"{CONTENTS}{dataset}/{digest}"


def summary(dataset: str) -> str:
    """The key of the sum of a dataset's batches."""
    return f"summaries/{dataset}"


def recent(dataset: str, folder: str = "") -> str:
    """The key of a batch that the summary may lack; without `folder`, the prefix for the dataset."""
    return f"recent/{dataset}/{folder}"


def dropping(dataset: str, fingerprint: str = "") -> str:
    """The key of a drop that is under way; without `fingerprint`, the prefix for the dataset."""
    return f"dropping/{dataset}/{fingerprint}"


def dropped(dataset: str, folder: str = "") -> str:
    """The key of a dropped batch that a pin may need; without `folder`, the prefix for the dataset."""
    return f"{DROPPED}{dataset}/{folder}"


def pin(dataset: str, job: str = "") -> str:
    """The key of a job's snapshot; without `job`, the prefix for the dataset."""
    return f"{PINS}{dataset}/{job}"


def orphan_pin(dataset: str, folder: str) -> str:
    """No job's name has a slash."""
    return pin(dataset, f"/{folder}")


def result(job: str) -> str:
    """The key that exists once a job has committed."""
    return RESULTS + job


def report(job: str) -> str:
    """The key of a committed job's report."""
    return REPORTS + job


def draining(node: str) -> str:
    """The key that tells a node to hand over its files."""
    return DRAINING + node
