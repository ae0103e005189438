"""The finer rules of each command, which its help gives after the description. The manual has the usual cases."""

NOTES: dict[str, str] = {
    "knn": """
        With --queries, the result has a row for each query. If the two inputs' ids differ in type, it has the
        narrowest type that holds both.

        --radius goes by the distance in float64, so a listed float32 may lie just short of the true one. The rows
        keep the order of the input.

        With --ray, a driver that follows a killed one must have the same input, output, options and version of
        Kestrel. Only --wait may differ.
    """,
    "ingest": """
        With --first-id, a row's number depends on its place in the feed. So drop a batch before you send a version
        of it with rows added or removed.

        Parquet without rows, and a folder that is empty or not mounted, add no batch and exit with 0. They exit with
        4 if a batch has that name. A path that does not exist is always an error.

        A kept column of integers takes no float so large that its writer may have rounded it: from 2^53 on, or
        from 2^24 in float32.
    """,
    "run": """
        The nodes look for repeated ids in the job's first minute. Beyond about 130 million points on nodes of 4 GiB,
        a few repeats may be found only minutes later. The error names up to 1,000. With --on-repeat first, the
        report lists the first 20,000 as `repeats`.

        --since and --until also take the batches whose names begin with no date. Other days for the same id exit
        with 4.

        While a replacement ID@again runs, `run` for ID waits for it, and `delete` removes both. If it has stopped,
        only --afresh resumes it, and `run` otherwise succeeds with the old result.

        In the report of a resumed job, `cpu_seconds` is that of the last run, and `cpu_seconds_resumed` that of the
        earlier ones. All other figures cover every run, without the time between them.
    """,
    "drain": """
        It counts another copy of a file only once that has been read from its disk. A node that is down cannot say
        which files it has, so draining it reads all of the cluster's, and takes longer.

        It exits with 7, and names a file, if files stay short of copies for stall_seconds, or if none has moved for
        ten times as long. If a job's limit on replication has no room for a hand-over, the node works on until
        there is room, or the job ends.
    """,
    "export": """
        Joining kept columns needs room in the temporary folder: about twice their size, and 32 bytes for each point.

        Kestrel's own readers take only a whole result, and not a --slice. A lost result that is made again keeps its
        layout, unless Kestrel was upgraded or the cluster has changed much. One that `run --afresh` replaces gets
        another.
    """,
    "verify": """
        To check an export against its feeds, give them as they were ingested. If the batches had keys or --first-id,
        or the job left out repeats, give one file or folder for each batch, oldest or lowest first id first. An
        export does not say which rows `run --without` left out, so verify such a job itself.

        For a search of float64 in memory, save its report as _report.json beside the rows. Without a report, the
        files' own values are tried first, and then the rounded ones. A result of --radius is checked with the input
        in memory, and every pair must be listed from both ends.

        The check of groups holds about 50 bytes for each near-duplicate. If that passes a quarter of a node's
        memory, it is left out with a note, and --here makes it. Groups that a release before 0.5 found are not
        checked.
    """,
    "outliers": """
        For --where, write a value as it is listed: bytes in hexadecimal, and a null as nothing. A null passes only
        the test !=. Text is ordered by its bytes, and never against a number. A value that no selected point has is
        refused if it resembles another, as Londn does London. Put it in quotes if you mean it: "city = 'Londn'".

        The file for --exclude is UTF-8, with no title above its header and no second header. A value that matches
        nothing is refused if it resembles or contains one that would be listed, as c7 and C7-stolen do C7. The
        apostrophe that Kestrel puts before a formula may stay.

        --new-since compares the values of --by, or else ids or keys. If the earlier result lacks the batch of
        --batch, its newest day stands in: the whole day for a whole day, and for some slices, those with the same
        names after the dot. Its newest batch stands in for a new part of a day that it has begun.
    """,
    "groups": """
        Of equally large groups, the one with the lower id comes first. --by alone counts the values of every group.
        --members without --by holds the group's rows in memory. The report lists the groups as `duplicate_groups`.
    """,
    "explain": """
        In CSV, `point` is the id that a row explains, and `rank` is 0 for that point itself. A value that the result
        does not have exits with 5.
    """,
    "score": """
        It takes up to 1,048,576 / k new points, and a job with the default score or k-distance, and without queries.
        A point that the job already has finds itself, at distance zero. The job's batches must still be stored, as
        they are if it keeps columns.

        For a folder, other --points than its own are refused. Give them as you would to `verify`.
    """,
    "night": """
        It runs expire, ingest --if-changed, run --since --until --afresh --on-repeat first, verify, outliers and
        backup. A feed whose files have the same names, sizes and times is not read again. A day that is too old,
        lies beyond tomorrow, or has no feed, batch or job exits with 3, and nothing changes.

        A usual day's rows are the median of the earlier days that were not short, without repeats.

        A card of the view `past` gets the score that the view `window` has at its place. The further cards of rings
        get up to a tenth of the list. With no earlier day, there is only the view `window`.
    """,
    "node": """
        Runs one node, and starts the rest of its host if need be. Run all of a machine's nodes as one user, since
        each also serves a job's files from the others' folders.
    """,
    "restore": """
        This host and two others become the members of etcd: the former members if they answer, and otherwise hosts
        in different racks that have 70 MB free and are not drained. Commands that are under way exit with 7.

        It needs every control host that is not retired, and the backup's members. If none of their disks is left to tell who was retired, it
        needs those too. After restoring a backup from before a host was retired, drain it again.

        A batch that the backup lists but whose files are gone cannot be mended: drop it, and ingest its feed again.
        Once `status` is well, you may remove `HOST_DIR/etcd/aside-*`. Such a folder can be restored like a backup.
    """,
    "orphans": """
        A batch is adopted if `ingest` would take it, and gets back its place among the others. A result with kept
        columns can be read only once its batches are adopted too.

        `adopt --all` leaves a batch or result that a node saw removed, a result whose commit no disk shows, two
        results of one job, batches of release 0.3 or earlier whose order it cannot prove, and a batch that may share
        rows with one that has no ids. If no surviving disk saw a removal, it adopts the orphan, and you must remove
        that again.

        If the catalog has another batch or job of that name, the orphan replaces one that is lost, damaged, failed
        or cancelled. It is left for you to discard if the catalog's is whole and the same. Otherwise `adopt` refuses
        until you drop or delete the catalog's.

        An orphan that was never finished may not be repaired in full, so copy or discard it soon. `copy` exits with
        10 if it finds that files are missing, or with 7 while a node that may have them is down.

        If you drop a batch of which an orphan is a second copy, the orphan usually counts as dropped too, and stops
        no job. If it does still stop jobs, discard it, since `adopt --all` would bring its points back.
    """,
}
