"""Looking after the catalog: `kestrel backup`, `restore`, `orphans` and `etcd`."""

import argparse
import dataclasses
import json
import signal
import sys
from pathlib import Path

from kestrel.cli.arguments import add_cluster_command, add_cluster_option, connect
from kestrel.cli.table import print_table
from kestrel.core import units
from kestrel.errors import AccessDeniedError, ConflictError, InputError, KestrelError


def register(commands) -> None:
    """Adds `backup`, `restore`, `orphans` and `etcd` to the commands."""
    parser = add_cluster_command(
        commands,
        "backup",
        _backup,
        "save the catalog to a file",
        "Saves a snapshot of etcd: the records of batches and jobs, but not their files. Keep it off the cluster.",
    )
    parser.add_argument("file", metavar="FILE", type=Path, help="replaced if it exists")

    parser = add_cluster_command(
        commands,
        "restore",
        _restore,
        "go back to a saved catalog",
        "Run it on one of the first five hosts, as the user of `kestrel host`. Nothing is deleted: the hosts move "
        "their consensus data aside, and batches and results newer than the backup become `kestrel orphans`.",
    )
    add = parser.add_argument
    add("source", metavar="FILE", type=Path, help="a backup; or a member's data folder, HOST_DIR/etcd/data")
    add("--without", nargs="+", help=argparse.SUPPRESS)
    add("--overwrite", action="store_true", help="even though etcd is working")
    add("--name", metavar="HOST", help="this host (default: the one whose address is this machine's)")

    parser = add_cluster_command(
        commands,
        "orphans",
        _orphans,
        "list, adopt or discard files that the catalog has never heard of",
        "`adopt` makes a folder the batch or the committed job that it was; name batches oldest first. `discard` deletes it for good. "
        "`copy FOLDER OUT` writes its Parquet files to a local folder. `write-off HOST...` lets jobs run after a "
        "restore without waiting for those hosts, whose orphans they may then leave out.",
    )
    choices = ["list", "adopt", "discard", "copy", "write-off"]
    parser.add_argument("action", nargs="?", choices=choices, default="list")
    parser.add_argument("folders", nargs="*", metavar="FOLDER")
    parser.add_argument(
        "--all", action="store_true", help="every orphan; for adopt, every one that is known to be wanted"
    )
    parser.add_argument(
        "--as-dropped",
        action="store_true",
        help="adopt a batch only for the results whose kept columns lie in it",
    )
    parser.add_argument(
        "--with-equal-rows",
        action="store_true",
        help="adopt a batch although it shares vectors with another, and one of them has no ids",
    )
    parser.add_argument(
        "--by-position",
        action="store_true",
        help="confirm that a batch without names has the dataset's features, in the same order",
    )
    parser.add_argument(
        "--last-copy", action="store_true", help="discard it even though there is no other copy"
    )
    parser.add_argument("--json", action="store_true")

    etcd = commands.add_parser("etcd", help="found the cluster's etcd, or change its members")
    actions = etcd.add_subparsers(title="commands", metavar="COMMAND", required=True)
    add_cluster_command(actions, "found", _found, "once, on the first host of a new cluster")
    parser = add_cluster_command(
        actions, "replace", _replace, "move a member to another of the first five hosts"
    )
    parser.add_argument("old", metavar="OLD", help="the host to leave, up or not")
    parser.add_argument("new", metavar="NEW", help="the host to join, which must be up")
    parser = add_cluster_command(actions, "add", _replace, "add a member, while there are fewer than three")
    parser.add_argument("new", metavar="NEW", help="the host to join, which must be up")
    parser.set_defaults(old=None)
    parser = actions.add_parser("write-off")  # Listed nowhere, since it only refuses.
    add_cluster_option(parser)
    parser.add_argument("hosts", nargs="*")
    parser.set_defaults(run=_refuse_to_go_without)
    parser = add_cluster_command(
        actions,
        "vouch",
        _vouch,
        "let members that have restarted go on without the hosts that they wait for",
        "Your word that the disks of these hosts are no old copies, and that no restore has replaced their catalog. "
        "It holds for the hosts that are running now, until each restarts. If it is false, writes can be lost.",
    )
    parser.add_argument("hosts", nargs="+", metavar="HOST")
    parser = actions.add_parser("ctl", help="run etcdctl against all members, with the cluster's credential")
    add_cluster_option(parser)
    parser.add_argument("arguments", nargs=argparse.REMAINDER, metavar="ARGUMENT")
    parser.set_defaults(run=_ctl)


def _config(arguments: argparse.Namespace):
    """Of a cluster that runs its own etcd, with the full credential."""
    from kestrel.cluster.config import Config

    config = Config.load(arguments.cluster)
    if config.settings.etcd_endpoints:
        raise InputError("this cluster uses your own etcd: look after it with etcd's own tools")
    if config.secrets.read_only:
        raise AccessDeniedError("this credential can only read: use the cluster's full secrets")
    return config


def _this_host(config) -> str:
    """Where all hosts share this machine, the first."""
    from kestrel.cluster.host.supervisor import this_host

    is_local = all(host.is_on_loopback for host in config.control_hosts)
    return config.control_hosts[0].name if is_local else this_host(config)


def _clean_up_on_signals() -> None:
    """Lets the command remove its drafts and its copy of the credential, and wake a member that it has paused."""
    for number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) == signal.SIG_DFL:
            signal.signal(number, lambda got, _: sys.exit(128 + got))


def _backup(arguments: argparse.Namespace) -> None:
    from kestrel.cluster.restore.backup import backup

    _clean_up_on_signals()
    backup(_config(arguments), arguments.file.absolute())
    print(f"Saved the catalog to {arguments.file} ({units.format_bytes(arguments.file.stat().st_size)}).")


def _restore(arguments: argparse.Namespace) -> None:
    from kestrel.cluster.restore.backup import restore

    if arguments.without:
        _refuse_to_go_without(arguments)
    config = _config(arguments)
    host = arguments.name or _this_host(config)
    _clean_up_on_signals()
    is_live = restore(config, host, arguments.source, arguments.overwrite)
    print("The catalog is restored." if is_live else "The catalog is restored once you start the hosts.")
    print("When all nodes are up, `kestrel orphans` lists the batches and results that are newer.")


def _found(arguments: argparse.Namespace) -> None:
    from kestrel.cluster.etcd.disk import ask_hosts
    from kestrel.cluster.etcd.members import wait_for_voters
    from kestrel.cluster.restore.generation import found

    config = _config(arguments)
    _clean_up_on_signals()
    hosts = found(config, _this_host(config))
    if len(ask_hosts(config, hosts)) < len(hosts):
        print(f"etcd is founded. Its members will be {', '.join(hosts)}, once all of them are started.")
        return
    # Until they have all joined, the catalog is on fewer disks than its operator would think.
    wait_for_voters(config, hosts)
    print(f"etcd is founded. Its members are {', '.join(hosts)}.")


def _replace(arguments: argparse.Namespace) -> None:
    from kestrel.cluster import etcd, topology
    from kestrel.cluster.etcd.members import replace

    config = _config(arguments)
    replace(topology.whole(config, etcd.connect(config)), arguments.old, arguments.new)
    print(f"{arguments.new} is a member of etcd, and votes.")


def _refuse_to_go_without(_: argparse.Namespace) -> None:
    from kestrel.cluster.etcd.cold_start import START_EVERY_SEAT

    raise InputError(
        f"0.6 has neither `restore --without` nor `etcd write-off`. Before a restore, {START_EVERY_SEAT}. "
        "To retire a host, `kestrel drain` is enough"
    )


def _vouch(arguments: argparse.Namespace) -> None:
    from kestrel.cluster.etcd.vouching import vouch

    vouch(_config(arguments), arguments.hosts)
    print(f"The disks of {', '.join(arguments.hosts)} count as current, until those hosts restart.")


def _ctl(arguments: argparse.Namespace) -> int:
    from kestrel.cluster import etcd, topology
    from kestrel.cluster.etcd import ctl as etcd_ctl
    from kestrel.cluster.etcd import members as etcd_members

    config = _config(arguments)
    catalog = etcd.connect(config)
    if not etcd_members.members(config, catalog).keys() <= config.hosts.keys():
        # Only then, since this command must work while etcd refuses reads.
        config = topology.whole(config, catalog)
    hosts = [host for host in etcd_members.members(config, catalog) if host in config.hosts]
    return min(1, abs(etcd_ctl.etcdctl(config, hosts, arguments.arguments).returncode))


def _orphans(arguments: argparse.Namespace) -> None:
    from kestrel.cluster.restore import orphans

    config, etcd = connect(arguments)
    action, names = arguments.action, arguments.folders
    if action == "copy":
        if len(names) != 2:
            raise InputError("give one orphan and a new local folder: kestrel orphans copy FOLDER OUT")
        count = orphans.copy(config, etcd, orphan := orphans.describe(etcd, names[0]), Path(names[1]))
        print(f"Wrote {units.format_count(count, 'file')} to {names[1]}.")
        if not orphan.owner:
            print("It has no label, so nothing says whether that is all of it.")
        elif options := orphans.ingest_options(etcd, orphan):
            print(f"To ingest it as it was, give `{options}`.")
        return
    if action == "write-off":
        _write_off(config, etcd, names)
        return
    if action != "list" and bool(names) == arguments.all:
        raise InputError(f"name the folders to {action}, or pass --all")
    if arguments.as_dropped and not names:
        raise InputError("name the batches to adopt as dropped")
    if action == "adopt":
        choices = orphans.Choices(
            bool(names), arguments.as_dropped, arguments.with_equal_rows, arguments.by_position
        )
        _adopt(config, etcd, names, choices)
        return
    chosen = [orphans.describe(etcd, name) for name in names or orphans.folders(etcd)]
    if action == "list":
        _list(chosen, arguments.json)
    else:
        _discard(config, etcd, chosen, arguments.last_copy)


def _write_off(config, etcd, hosts: list[str]) -> None:
    from kestrel.cluster.restore import orphans

    if not hosts:
        raise InputError("name the hosts that will not come back: kestrel orphans write-off HOST...")
    for host in hosts:
        orphans.write_off(config, etcd, host)
        print(f"Jobs no longer wait for {host}. If it returns, its orphans are listed as usual.")


def _discard(config, etcd, chosen: list, even_last: bool) -> None:
    """Discards all of them, or none."""
    from kestrel.cluster.restore import completeness, orphans

    for orphan in chosen:
        completeness.confirm_orphan(etcd, orphan.folder)
    losses = {orphan.folder: orphans.loss(config, etcd, orphan) for orphan in chosen}
    last = [f"{folder} is the last copy of {loss}" for folder, loss in losses.items() if loss]
    if last and not even_last:
        raise ConflictError(
            f"{'; '.join(last)}. Nothing was discarded: adopt it, or pass --last-copy to lose it"
        )
    for orphan in chosen:
        orphans.discard(etcd, orphan)
        loss = losses[orphan.folder]
        print(f"Discarded {orphan.folder}, {f'the last copy of {loss}' if loss else 'a second copy'}.")


def _adopt(config, etcd, names: list[str], choices) -> None:
    """One that cannot be adopted holds up only those that would take its place in the order."""
    from kestrel.cluster.catalog import keys
    from kestrel.cluster.restore import adoption_order, completeness, orphans

    for name in (name for name in names if not etcd.get(keys.manifest(name))):
        orphans.describe(etcd, name)  # A mistyped name adopts nothing.
    failures, missed = [], set()
    steps = list(adoption_order.as_named(etcd, names)) if names else adoption_order.steps(etcd)
    for folder, doubt, ahead_of, after, has_label in steps:
        if not has_label:
            print(
                f"Left {folder}: it has no label. Save its rows with `kestrel orphans copy`, or discard it."
            )
            continue
        if doubt:
            print(f"Left {folder}: {doubt}. Name it to adopt it, or discard it with --last-copy.")
            continue
        try:
            for earlier in missed.intersection(after):
                raise ConflictError(f"{folder} was named after {earlier}, and waits for it")
            print(orphans.adopt(config, etcd, folder, choices._replace(ahead_of=ahead_of)))
        except KestrelError as error:
            failures.append(error)
            missed.add(folder)
    for folder, question in () if names else completeness.revived(etcd):
        print(f"Left {folder}: {question}.")
    if failures:
        raise type(failures[0])("; ".join(map(str, failures)))


def _list(chosen: list, as_json: bool) -> None:
    rows = [
        {
            "folder": orphan.folder,
            "size": units.format_bytes(orphan.bytes),
            "nodes": str(len(orphan.nodes)),
            "was": orphan.owner or "(no label: most likely never finished)",
        }
        for orphan in chosen
    ]
    if as_json:
        print(json.dumps([dataclasses.asdict(orphan) for orphan in chosen], indent=2))
    elif rows:
        print_table(rows)
    else:
        print("No node that is up has a file that the catalog does not know.")
