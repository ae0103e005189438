"""What a user would already have: a Ray cluster, started with plain `ray start`, and an S3 server.

As root, each Ray node gets network, mount and PID namespaces of its own, as a pod would, and can reach only the
other nodes and the S3 server. Otherwise the nodes share this machine's, and cannot be broken.
"""

import contextlib
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3

from tests.files import find_files
from tests.ports import PORTS, free_port

BIN = Path(sys.executable).parent
BUCKET = "lake"
#: Only a hang takes this long, even on two slow cores.
PATIENCE_SECONDS = 300
KESTREL = [sys.executable, "-m", "kestrel"]
#: For a test of what a short `--wait` does once the job runs. Ray may take long to start the keeper and the workers.
PATIENT_AT_THE_START = f"""import dataclasses, sys
from kestrel import cli
from kestrel.ray import head, keeper, pool

connect, wait = head._connect, pool.Pool.wait_for_workers

def wait_for_workers(self, resources, *more):
    wait(self, dataclasses.replace(resources, wait_seconds={PATIENCE_SECONDS}), *more)
    keeper._FIRST_CALL_SECONDS = 30

head._connect = lambda address, _: connect(address, {PATIENCE_SECONDS})
keeper._FIRST_CALL_SECONDS, pool.Pool.wait_for_workers = {PATIENCE_SECONDS}, wait_for_workers
sys.exit(cli.main())
"""
KESTREL_PATIENT_AT_THE_START = [sys.executable, "-c", PATIENT_AT_THE_START]


def can_isolate() -> bool:
    command = ["unshare", "--net", "--mount", "--pid", "--fork", "true"]
    return (
        bool(shutil.which("ip")) and subprocess.run(command, check=False, capture_output=True).returncode == 0
    )


def wait_for(what: str, probe: Callable[[], object]):
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (found := probe()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return found


def is_listening(address: str, port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex((address, port)) == 0


def descendants(pid: int) -> list[int]:
    children = []
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                children += map(int, (thread / "children").read_text().split())
    return children + [each for child in children for each in descendants(child)]


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class S3Server:
    """The Versity gateway over a folder, which `make` installs. Its conditional writes are atomic."""

    def __init__(self, folder: Path, address: str = "127.0.0.1", *options: str):
        (folder / BUCKET).mkdir(parents=True, exist_ok=True)
        self.folder, self._place, self._options = folder, (address, free_port()), options
        self.env = {
            "AWS_ENDPOINT_URL": "http://{}:{}".format(*self._place),
            "AWS_ACCESS_KEY_ID": "kestrel",
            "AWS_SECRET_ACCESS_KEY": "not-a-secret",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_EC2_METADATA_DISABLED": "true",
            "NO_PROXY": "*",
            "no_proxy": "*",
        }
        self.start()

    def start(self) -> None:
        keys = ["--access", self.env["AWS_ACCESS_KEY_ID"], "--secret", self.env["AWS_SECRET_ACCESS_KEY"]]
        options = [*keys, "--port", "{}:{}".format(*self._place), "--quiet", *self._options]
        self.process = subprocess.Popen(
            ["setpriv", "--pdeathsig=KILL", BIN / "versitygw", *options, "posix", self.folder],
            stdout=subprocess.DEVNULL,
        )
        wait_for("the S3 server", lambda: is_listening(*self._place))

    def stop(self) -> None:
        self.process.kill()
        self.process.wait()

    def bucket(self):
        """As another client than Kestrel's sees it."""
        keys = (self.env[f"AWS_{name}"] for name in ("ACCESS_KEY_ID", "SECRET_ACCESS_KEY"))
        session = boto3.Session(*keys, region_name="us-east-1")
        config = boto3.session.Config(proxies={})
        return session.resource("s3", endpoint_url=self.env["AWS_ENDPOINT_URL"], config=config).Bucket(BUCKET)

    def upload(self, folder: Path, prefix: str) -> str:
        """Copies a folder's files, and returns their URL."""
        bucket = self.bucket()
        for path in filter(Path.is_file, folder.rglob("*")):
            bucket.put_object(Key=f"{prefix}/{path.relative_to(folder)}", Body=path.read_bytes())
        return f"s3://{BUCKET}/{prefix}"

    def names(self, url: str) -> set[str]:
        prefix = url.removeprefix(f"s3://{BUCKET}/") + "/"
        return {each.key.removeprefix(prefix) for each in self.bucket().objects.filter(Prefix=prefix)}

    def remove(self, url: str, names: set[str] | None = None) -> None:
        """Deletes these objects under a prefix, or all of them."""
        bucket, prefix = self.bucket(), url.removeprefix(f"s3://{BUCKET}/")
        for name in self.names(url) if names is None else names:
            bucket.Object(f"{prefix}/{name}").delete()


class Machine:
    """A place to run commands, all of which end with it."""

    def __init__(self, is_isolated: bool):
        self.address, self.temporary, self._enter, self._holder = "127.0.0.1", "/mnt", [], None
        self._ray: subprocess.Popen | None = None
        if not is_isolated:
            self.temporary = tempfile.mkdtemp(
                prefix="ray-", dir="/tmp"
            )  # Short, for the sake of Unix sockets.
            return
        # The first process lasts until its input ends, so the machine cannot outlive its maker.
        script = "mount -t tmpfs disk /mnt; mount -t tmpfs shm /dev/shm; ip link set lo up; echo; read _ || :"
        command = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "sh", "-ec", script]
        self._holder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self._holder.stdout.readline()
        self.pid = descendants(self._holder.pid)[0]
        self._enter = ["nsenter", f"--target={self.pid}", "--net", "--mount", "--pid"]

    def popen(self, command: list, env: dict, **options) -> subprocess.Popen:
        env = {name: value for name, value in env.items() if value is not None} | {"TMPDIR": self.temporary}
        return subprocess.Popen([*self._enter, *map(str, command)], env=env, text=True, **options)

    def ip(self, *commands: str) -> None:
        subprocess.run([*self._enter, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)

    def start_ray(self, options: list, env: dict, log: Path) -> None:
        common = ["--block", "--disable-usage-stats", f"--object-store-memory={80 << 20}"]
        common += [f"--node-ip-address={self.address}"] if self._holder else []
        with open(log, "w") as file:
            command = [sys.executable, BIN / "ray", "start", *options, *common]
            self._ray = self.popen(
                command, env, stdout=file, stderr=file, start_new_session=bool(self._holder)
            )
        # Ray gives a node only 30 s to start, however crowded the machine is.
        self.set_niceness(-10)
        wait_for("Ray", lambda: "--block" in log.read_text() or self._ray.poll() is not None)
        assert self._ray.poll() is None, log.read_text()
        self.set_niceness(0)

    def set_niceness(self, niceness: int) -> None:
        """Of Ray's whole session, since Linux shares the processor between sessions first."""
        if self._holder:
            with contextlib.suppress(OSError):
                Path(f"/proc/{self._ray.pid}/autogroup").write_text(str(niceness))

    def processes(self, title: str = "") -> list[int]:
        """Those of Ray's here whose command line starts so."""

        def has_title(pid: int) -> bool:
            with contextlib.suppress(OSError):
                return Path(f"/proc/{pid}/cmdline").read_text().startswith(title)

        return list(filter(has_title, descendants(self._ray.pid)))

    def scratch(self) -> list[Path]:
        return find_files(Path(f"/proc/{self.pid}/root{self.temporary}"), "kestrel-*")

    def destroy(self) -> None:
        if self._holder:
            # `nsenter` stops itself when its child is paused, and must go on to reap that child.
            send([self._ray.pid] if self._ray and self._ray.poll() is None else [], signal.SIGCONT)
            if self._holder.poll() is None:
                self._holder.communicate()
        elif self._ray:
            family = descendants(self._ray.pid)
            self._ray.kill()
            send(family, signal.SIGKILL)
            shutil.rmtree(self.temporary, ignore_errors=True)
        if self._ray:
            self._ray.wait()


class Sandbox(contextlib.ExitStack):
    """A head without CPUs, on which commands run, and `nodes` with `cpus` each. Use it in a `with`."""

    def __init__(self, folder: Path, nodes: int = 3, cpus: int = 1, env: dict | None = None):
        super().__init__()
        self.folder, self._cpus, self.is_isolated, self._made = folder, cpus, can_isolate(), 0
        self.failpoints, self.nodes = folder / "failpoints", []
        self.failpoints.mkdir(parents=True)
        # This machine has a route to every sandbox, so no two may share a subnet. Ports are handed out in turn.
        turn = PORTS.index(free_port())
        self._subnet = f"10.{202 + turn // 256}.{turn % 256}"
        try:
            self._start(nodes, env or {})
        except BaseException:
            self.close()
            raise

    def _start(self, nodes: int, env: dict) -> None:
        self.head, self.own_address = self._machine(), "127.0.0.1"
        if self.is_isolated:
            self.head.address, self.own_address = f"{self._subnet}.1", f"{self._subnet}.254"
            self.head.ip(
                "link add lan type bridge", f"addr add {self.head.address}/24 dev lan", "link set lan up"
            )
            self._plug(None, self.own_address)
        self.s3 = S3Server(self.folder / "s3", self.own_address)
        self.callback(lambda: self.s3.stop())
        port = free_port()
        self.address = f"{self.head.address}:{port}"
        self.env = os.environ | self.s3.env | {"KESTREL_FAILPOINTS": str(self.failpoints)} | env
        self.env |= {"RAY_ADDRESS": self.address, "RAY_TMPDIR": self.head.temporary}
        self.env |= {"RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN": secrets.token_hex(32)}
        head = ["--head", f"--port={port}", "--num-cpus=0", "--include-dashboard=false"]
        self.head.start_ray(head, self.env, self.folder / "head.log")
        # Nodes that share a network choose their ports badly if they start at once.
        with ThreadPoolExecutor(nodes if self.is_isolated and nodes else 1) as pool:
            list(pool.map(self._join, [self._new_node() for _ in range(nodes)]))

    def _machine(self) -> Machine:
        machine = Machine(self.is_isolated)
        self.callback(machine.destroy)
        return machine

    def _plug(self, machine: Machine | None, address: str) -> None:
        """Links a machine, or with None this process's own network, to the bridge on the head."""
        link, port = f"k{self.head.pid}", f"port{address.rpartition('.')[2]}"
        self.head.ip(f"link add {port} type veth peer name {link}", f"link set {port} master lan up")
        enter = ["nsenter", f"--target={self.head.pid}", "--net"]
        target = machine.pid if machine else os.getpid()
        subprocess.run([*enter, "ip", "link", "set", link, "netns", str(target)], check=True)
        enter = ["nsenter", f"--target={target}", "--net"]
        setup = f"addr add {address}/24 dev {link}\nlink set {link} up"
        subprocess.run([*enter, "ip", "-batch", "-"], input=setup, text=True, check=True)

    def _new_node(self) -> Machine:
        node, self._made = self._machine(), self._made + 1
        if self.is_isolated:
            node.address = f"{self._subnet}.{1 + self._made}"
            self._plug(node, node.address)
        self.nodes.append(node)
        return node

    def _join(self, node: Machine, env: dict | None = None) -> None:
        options = [f"--address={self.address}", f"--num-cpus={self._cpus}", f"--memory={self._cpus << 30}"]
        node.start_ray(options, self.env | (env or {}), self.folder / f"node-{id(node)}.log")

    def add_node(self, env: dict | None = None) -> Machine:
        """A variable that `env` sets to None is left out."""
        node = self._new_node()
        self._join(node, env)
        return node

    def remove_node(self, node: Machine) -> None:
        self.nodes.remove(node)
        node.destroy()

    @contextlib.contextmanager
    def cut_off(self, address: str):
        """Silently drops all that is sent to or from a node, or the S3 server at `own_address`."""
        port = f"port{address.rpartition('.')[2]}"
        self.head.ip(f"link set {port} nomaster")
        try:
            yield
        finally:
            self.head.ip(f"link set {port} master lan")

    def workers(self) -> list[int]:
        """The processes of Kestrel's actors."""
        return [pid for node in self.nodes for pid in node.processes("ray::JobWorker")]

    def popen(
        self, *arguments, env: dict | None = None, program: list = KESTREL, **options
    ) -> subprocess.Popen:
        """Starts `kestrel ARGUMENTS` on the head."""
        options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE} | options
        return self.head.popen([*program, *arguments], self.env | (env or {}), **options)

    def run(self, *arguments, check: bool = True, **options) -> subprocess.CompletedProcess:
        return finish(self.popen(*arguments, **options), check)

    def hold(self, failpoint: str) -> None:
        """The first process to reach the failpoint will wait there until `release`."""
        (self.failpoints / failpoint).touch()

    def is_held(self, failpoint: str) -> bool:
        return any(self.failpoints.glob(f"{failpoint}.*"))

    def hold_all(self, failpoint: str) -> None:
        """Every process that reaches the failpoint will wait there until `release`."""
        (self.folder / "armed").write_text("always hold")
        (self.folder / "armed").rename(self.failpoints / failpoint)

    @contextlib.contextmanager
    def ignoring_speed(self):
        """Jobs take no node for slow and no task for late, so that neither a hold nor a crowded core repeats a task."""
        (self.folder / "armed").write_text("always error")
        armed = (self.folder / "armed").rename(self.failpoints / "job.judge_speed")
        try:
            yield
        finally:
            armed.unlink()

    def wait_until_held(self, failpoint: str, others: tuple[Path, ...] = ()) -> Path:
        """Waits for a process, beside the `others`, to be held there. Removing the file returned lets it go on."""
        return wait_for(failpoint, lambda: set(self.failpoints.glob(f"{failpoint}.*")) - set(others)).pop()

    def release(self) -> None:
        while paths := [path for path in self.failpoints.iterdir() if path.name != "job.judge_speed"]:
            for path in paths:
                path.unlink(missing_ok=True)


def finish(process: subprocess.Popen, check: bool = True) -> subprocess.CompletedProcess:
    output, errors = process.communicate(timeout=PATIENCE_SECONDS)
    assert not check or process.returncode == 0, f"exit {process.returncode}: {errors}"
    return subprocess.CompletedProcess(process.args, process.returncode, output, errors)
