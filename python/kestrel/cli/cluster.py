"""Starting and stopping machines: `up`, `down`, `init`, `add-host`, `issue`, `rotate`, `host` and `node`."""

import argparse
import json
import os
from pathlib import Path

from kestrel.cli.arguments import add_cluster_option, size
from kestrel.core import extras
from kestrel.errors import ConflictError

DEFAULT_NODES = 3
DEFAULT_MEMORY = 4 << 30


def register(commands) -> None:
    """Adds the commands that start and stop machines."""
    up = commands.add_parser("up", help="start a cluster on this machine, or whatever of it has stopped")
    up.add_argument("dir", metavar="DIR", type=Path, help="holds its settings, data and logs")
    up.add_argument("--nodes", type=_count, metavar="N", help=f"(default: as before, or {DEFAULT_NODES})")
    up.add_argument("--hosts", type=_count, metavar="H", help="simulated hosts (default: one for each node)")
    up.add_argument("--racks", type=_count, metavar="R", help="simulated racks, which take the hosts in turn")
    up.add_argument("--only", action="append", default=[], metavar="NODE", help="restart just this node")
    _add_layout_options(up, "an equal share, not enforced")
    up.set_defaults(run=_up)

    down = commands.add_parser("down", help="stop what `up` started, and keep its data")
    down.add_argument("dir", metavar="DIR", type=Path)
    down.set_defaults(run=_down)

    init = commands.add_parser(
        "init", help="write the settings and secrets of a cluster of separate machines"
    )
    add = init.add_argument
    add("dir", metavar="DIR", type=Path, help="where to write them")
    add(
        "--host",
        nargs="+",
        action="extend",
        required=True,
        metavar="[NAME=]ADDRESS[@RACK]",
        help="the machines",
    )
    add("--nodes-per-host", type=_count, default=1, metavar="N", help="(default: %(default)s)")
    add("--data-dir", type=Path, default="/var/lib/kestrel", metavar="PATH", help="(default: %(default)s)")
    add("--port", type=_count, default=7400, help="the first port on each machine (default: %(default)s)")
    _add_layout_options(init, "1, not enforced")
    init.set_defaults(run=_init)

    grow = commands.add_parser("add-host", help="add machines to the settings of a cluster")
    grow.add_argument("dir", metavar="DIR", type=Path, help="as given to `init`")
    grow.add_argument(
        "hosts", nargs="+", metavar="[NAME=]ADDRESS[@RACK]", help="each is set up like the last host"
    )
    grow.set_defaults(run=_add_host)

    issue = commands.add_parser(
        "issue",
        help="write the folder for one machine, without the authority's key",
        description="Writes the settings, the tokens and a certificate of the machine's own to OUT.",
    )
    issue.add_argument("dir", metavar="DIR", type=Path, help="as given to `init`")
    issue.add_argument("out", metavar="OUT", type=Path)
    issue.add_argument("--host", metavar="NAME", help="(default: a client that may ingest and run jobs)")
    issue.set_defaults(run=_issue)

    rotate = commands.add_parser(
        "rotate",
        help="replace the cluster's credentials",
        description="Writes a new certificate authority and new tokens to DIR. Stop every host first. Once "
        "they have their new folders and are started again, every port refuses the old credentials.",
    )
    rotate.add_argument("dir", metavar="DIR", type=Path, help="as given to `init` or `up`")
    rotate.add_argument(
        "--read-only", action="store_true", help="just the readers' token; hosts can then restart one by one"
    )
    rotate.set_defaults(run=_rotate)

    host = commands.add_parser("host", help="run one machine of a cluster, with all of its nodes")
    host.add_argument("--name", help="(default: the host whose address is this machine's)")
    host.add_argument("--no-nodes", action="store_true", help="leave the nodes to `kestrel node`")
    host.add_argument("--linger", action="store_true", help="with --no-nodes: stay after the last one leaves")
    add_cluster_option(host)
    host.set_defaults(run=_host)

    node = commands.add_parser("node", help="run one node of a cluster")
    node.add_argument(
        "--name", required=True, help="as in the cluster file, which gives its address and folder"
    )
    add_cluster_option(node)
    node.set_defaults(run=_node)


def _count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number from 1 up")
    return int(text)


def _add_layout_options(parser: argparse.ArgumentParser, default_cores: str) -> None:
    add = parser.add_argument_group("a new cluster").add_argument
    add("--cores", type=_count, metavar="C", help=f"hold each node to this many (default: {default_cores})")
    add(
        "--memory",
        type=size,
        metavar="SIZE",
        help="and its worker to this much (default: 4GiB, not enforced)",
    )
    add("--copies", type=_count, metavar="2|3", help="how many hosts keep each file (default: 2)")
    add(
        "--etcd",
        action="append",
        default=[],
        metavar="URL,...",
        help="use your own etcd instead of starting one",
    )
    add("--ray", metavar="ADDRESS", help="use your own Ray instead of starting one")
    add("--set", action="append", default=[], metavar="NAME=VALUE", help="any setting of cluster.toml")


def _layout(arguments: argparse.Namespace, cores: int):
    """The size of each node, and the settings that differ from their defaults."""
    from kestrel.cluster.host.layout import NodeSize, parse_settings

    settings = {
        "confine": bool(arguments.cores or arguments.memory),
        "etcd_endpoints": [url for urls in arguments.etcd for url in urls.split(",") if url],
        "ray_address": arguments.ray or "",
    }
    # These options are settings by other names, so `--set` may not give them a second value.
    named = [
        f"{name}={json.dumps(settings[name])}" for name in ("etcd_endpoints", "ray_address") if settings[name]
    ]
    named += [f"copies={arguments.copies}"] if arguments.copies else []
    node_size = NodeSize(arguments.cores or cores, arguments.memory or DEFAULT_MEMORY)
    return node_size, settings | parse_settings([*named, *arguments.set])


def _refuse_other_layout(arguments: argparse.Namespace, config) -> None:
    """A cluster that exists goes by its file, so an option that differs from that would do nothing."""
    from kestrel.cluster.host.layout import parse_settings

    settings = _layout(arguments, cores=1)[1]
    names = [
        *parse_settings(arguments.set),
        *filter(settings.get, ("etcd_endpoints", "ray_address", "confine")),
    ]
    given = [(config.settings, name, settings[name]) for name in names]
    for name in filter(vars(arguments).get, ("cores", "memory")):
        given += [(node, name, getattr(arguments, name)) for node in config.nodes.values()]
    for record, name, value in given:
        if (found := getattr(record, name)) != value:
            raise ConflictError(
                f"{arguments.dir} holds a cluster with {name} = {json.dumps(found)}: "
                f"leave that option out, or edit {config.path.name}"
            )


def _up(arguments: argparse.Namespace) -> None:
    extras.require("cluster", "`kestrel up`")
    from kestrel.cluster.config import Config
    from kestrel.cluster.host import layout, local
    from kestrel.cluster.restore import generation as etcd_generation

    if (arguments.dir / "cluster.toml").exists():
        config = Config.load(arguments.dir)
        nodes, hosts = len(config.nodes), len(config.hosts)
        if (arguments.nodes or nodes, arguments.hosts or hosts) != (nodes, hosts):
            remedy = "leave out --nodes and --hosts, or choose another folder"
            raise ConflictError(
                f"{arguments.dir} holds a cluster of {nodes} nodes on {hosts} hosts: {remedy}"
            )
        racks, copies = len(config.racks), config.settings.copies
        if (arguments.racks or racks, arguments.copies or copies) != (racks, copies):
            remedy = f"leave them out, or edit {config.path.name}"
            raise ConflictError(
                f"{arguments.dir} holds a cluster with --racks {racks} --copies {copies}: {remedy}"
            )
        _refuse_other_layout(arguments, config)
    else:
        nodes = arguments.nodes or arguments.hosts or DEFAULT_NODES
        node_size, settings = _layout(arguments, max(1, len(os.sched_getaffinity(0)) // nodes))
        config = layout.for_this_machine(
            arguments.dir, nodes, arguments.hosts or nodes, node_size, settings, arguments.racks or 1
        )
        if not config.settings.etcd_endpoints:
            etcd_generation.found(config, config.control_hosts[0].name)
    local.up(config, arguments.only)
    print(f"The cluster of {len(config.nodes)} nodes on {len(config.hosts)} hosts is up. To use it:")
    print(f"  export KESTREL_CLUSTER={config.path}")
    if len(config.hosts) == 1:
        print("With one host nothing can be stored twice, so ingest will refuse. Use --hosts 2 or more.")


def _down(arguments: argparse.Namespace) -> None:
    from kestrel.cluster.config import Config
    from kestrel.cluster.host import local

    local.down(Config.load(arguments.dir))


def _init(arguments: argparse.Namespace) -> None:
    from kestrel.cluster.host import layout

    hosts = [layout.Machine.parse(text) for text in arguments.host]
    node_size, settings = _layout(arguments, cores=1)
    machines = layout.Machines(hosts, arguments.nodes_per_host, arguments.port, arguments.data_dir.absolute())
    config = layout.for_machines(arguments.dir, machines, node_size, settings)
    last_port = max(host.worker_ports[1] for host in config.hosts.values())
    print(f"Wrote {config.path}: {len(config.nodes)} nodes, on ports {arguments.port} to {last_port}.")
    _say_how_to_start(config.path.parent)
    if not config.settings.etcd_endpoints:
        first = config.control_hosts[0].name
        print(f"Then, once, on {first}: kestrel etcd found --cluster OUT")
    print(f"Give those who may only read {config.path.parent / 'read-only'} alone.")


def _say_how_to_start(folder: Path) -> None:
    print(f"For each machine: kestrel issue {folder} OUT --host NAME")
    print("Copy OUT to it, and run there: kestrel host --cluster OUT")


def _add_host(arguments: argparse.Namespace) -> None:
    from kestrel.cluster.config import Config
    from kestrel.cluster.host import layout

    old = Config.load(arguments.dir)
    config = layout.add_hosts(old, [layout.Machine.parse(text) for text in arguments.hosts])
    print(f"Wrote {config.path}: {len(config.nodes)} nodes on {len(config.hosts)} hosts.")
    _say_how_to_start(config.path.parent)
    if config.control_hosts != old.control_hosts:
        print(
            "It is among the first five hosts, so issue the others their folders, and restart them one at a time."
        )
    if len(old.hosts) < 3 and not config.settings.etcd_endpoints:
        print("Then run `kestrel etcd add HOST` until etcd has three members, or it survives no loss of one.")


def _issue(arguments: argparse.Namespace) -> None:
    from kestrel.cluster.config import Config
    from kestrel.cluster.host import credentials

    credentials.issue(Config.load(arguments.dir), arguments.host, arguments.out)
    print(f"Wrote {arguments.out}, for {arguments.host or 'a client'}.")


def _rotate(arguments: argparse.Namespace) -> None:
    from kestrel.cluster.config import Config
    from kestrel.cluster.host import credentials

    config = Config.load(arguments.dir)
    credentials.rotate(config, read_only=arguments.read_only)
    print("Wrote new secrets. `kestrel issue` every machine its folder again, and start each host afresh:")
    print("the old credential works on any that has not been.")
    print(f"Give those who may only read {config.path.parent / 'read-only'} again.")
    if not arguments.read_only and (config.settings.etcd_endpoints or config.settings.ray_address):
        print("The credentials of your own etcd or Ray are unchanged: replace them yourself.")


def _host(arguments: argparse.Namespace) -> None:
    extras.require("cluster", "`kestrel host`")
    from kestrel.cluster.config import Config
    from kestrel.cluster.host.supervisor import HostSupervisor, this_host

    config = Config.load(arguments.cluster)
    host = arguments.name or this_host(config)
    HostSupervisor(config, host, not arguments.no_nodes, arguments.linger).run()


def _node(arguments: argparse.Namespace) -> None:
    extras.require("cluster", "`kestrel node`")
    from kestrel.cluster.config import Config
    from kestrel.cluster.node import NodeProcess

    NodeProcess(Config.load(arguments.cluster), arguments.name).run()
