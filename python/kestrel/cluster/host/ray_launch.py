"""The command lines of Ray's two servers.

`ray start` adds two Python agents and a log monitor to each host, which cost more than the raylet and a worker
together. Kestrel needs none of them, so it starts the two binaries itself. Their flags
are not a public interface, which is why a managed cluster needs one version of Ray.
"""

from __future__ import annotations

import base64
import importlib.metadata
import importlib.util
import json
import math
import os
import re
import shlex
import shutil
import sys
from pathlib import Path

from kestrel.cluster.config import Config
from kestrel.cluster.errors import ConfigError
from kestrel.cluster.processes import ProcessRegistry, as_flags
from kestrel.core.system import Process

RAY_VERSION = "2.61"
NAMESPACE_PREFIX = "kestrel-"
#: Points never pass through Ray, and a task's description is small.
OBJECT_STORE_BYTES = 80 << 20
#: A raylet insists on two agents that live as long as it does. This one reads the raylet's pipe to its end.
NO_AGENT = "sh -c 'exec cat'"
NO_PORT = -1
#: A worker that dies before it has registered counts as starting until `worker_register_timeout_seconds` have
#: passed. So the raylet's limit must be out of reach: the launcher already starts one for each node at a time.
STARTING_WORKERS_MAX = 10_000

#: The head hands these to every raylet and worker.
SYSTEM_CONFIG = {
    # A worker joins its node's process group, which Ray must not kill when the worker ends.
    "process_group_cleanup_enabled": False,
    "worker_niceness": 0,
    "memory_monitor_refresh_ms": 0,
    "enable_worker_prestart": False,
    "prestart_worker_first_driver": False,
    "idle_worker_killing_time_threshold_ms": 30_000,
    "worker_register_timeout_seconds": 300,
    # A raylet tries its own object store before that listens, and would then sleep for a second.
    "raylet_client_connect_timeout_milliseconds": 20,
    "raylet_client_num_connect_attempts": 3000,
    "max_direct_call_object_size": 8 << 20,
    "task_rpc_inlined_bytes_limit": 32 << 20,
    "automatic_object_spilling_enabled": False,
    # No telemetry, and few threads and timers: a machine may run hundreds of these processes.
    "enable_metrics_collection": False,
    "enable_open_telemetry": False,
    "enable_ray_event": False,
    "enable_timeline": False,
    "event_stats": False,
    "event_log_reporter_enabled": False,
    "task_events_report_interval_ms": 0,
    "debug_dump_period_milliseconds": 0,
    "raylet_report_resources_period_milliseconds": 1000,
    "raylet_check_gc_period_milliseconds": 5000,
    "ray_syncer_message_refresh_interval_ms": 600_000,
    "object_manager_timer_freq_ms": 2000,
    "local_fs_monitor_interval_ms": 10_000,
    "num_server_call_thread": 1,
    "core_worker_num_server_call_thread": 1,
    "object_manager_rpc_threads_num": 1,
    "gcs_server_rpc_server_thread_num": 2,
    "gcs_server_rpc_client_thread_num": 2,
    "worker_num_grpc_internal_threads": 1,
}


def sized_config(config: Config) -> dict[str, int]:
    """The settings that grow with the cluster, so that a head on one core can keep up with every raylet."""
    scale = config.period_scale
    times = {
        # Leases in etcd find dead nodes. Ray's own verdict is final and costly, so it may be slow.
        "health_check_initial_delay_ms": 10_000,
        "health_check_period_ms": 2000,
        "health_check_timeout_ms": 3000,
        "raylet_liveness_self_check_interval_ms": 3000,
        "grpc_client_keepalive_time_ms": 5000,
        "grpc_client_keepalive_timeout_ms": 10_000,
        "gcs_pull_resource_loads_period_milliseconds": 30_000,
    }
    # Until a dead raylet has failed this many checks, its successor on the host may be given no worker.
    counts = {"health_check_failure_threshold": max(2, math.ceil(5 / scale))}
    if scale > 1:
        times |= {
            "grpc_keepalive_time_ms": 10_000,
            "grpc_keepalive_timeout_ms": 20_000,
            # gRPC also takes this as the time for a handshake, and begins another when it is up.
            "gcs_grpc_min_reconnect_backoff_ms": 5000,
            "gcs_rpc_server_connect_timeout_s": 10,
            # Otherwise each change of one raylet's resources is a message to every other.
            "gcs_resource_broadcast_max_batch_delay_ms": 500,
        }
        counts["gcs_resource_broadcast_max_batch_size"] = 2 * len(config.hosts)
    return counts | {name: round(time * scale) for name, time in times.items()}


#: A shell may have these for the user's own Ray. They would decide whom Kestrel's lets in, and where it keeps its state.
_OF_ANOTHER_RAY = re.compile(r"RAY_(AUTH_|USE_TLS|TLS_|ADDRESS|REDIS_|ENABLE_K8S_TOKEN_AUTH)")


def environment(registry: ProcessRegistry) -> dict[str, str]:
    """What every process of Ray on this host needs. It names the token's file, and never holds the token."""
    settings, secrets = registry.config.settings, registry.config.secrets
    common = dict.fromkeys(() if settings.ray_address else filter(_OF_ANOTHER_RAY.match, os.environ), "") | {
        "RAY_USAGE_STATS_ENABLED": "0",
        "OPENBLAS_NUM_THREADS": "1",
        "RAY_BACKEND_LOG_LEVEL": "warning",
    }
    token = secrets.folder / ("ray-token" if settings.ray_address else "token")
    if token.exists():
        common |= {"RAY_AUTH_MODE": "token", "RAY_AUTH_TOKEN_PATH": str(token), "RAY_AUTH_TOKEN": ""}
    if registry.host.ip == "127.0.0.1":  # Or Ray swaps it for the machine's outward address.
        common["RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER"] = "0"
    if settings.ray_address:
        return common
    if settings.ray_tls:
        names = ("RAY_TLS_CA_CERT", "RAY_TLS_SERVER_CERT", "RAY_TLS_SERVER_KEY")
        common |= {"RAY_USE_TLS": "1", **dict(zip(names, registry.certificate_files("ray"), strict=True))}
    threads = {f"RAY_{name}": str(value) for name, value in SYSTEM_CONFIG.items() if "thread" in name}
    # A process needs some of these to reach the head, which hands it the rest.
    sized = {
        f"RAY_{name}": str(value) for name, value in sized_config(registry.config).items() if "gcs_" in name
    }
    return common | threads | sized | {"RAY_num_grpc_internal_threads": "1"}


def host_resource(host: str) -> str:
    """The custom resource that only this host's raylet offers, which pins an actor to the host."""
    return f"kestrel-host-{host}"


def session_name(epoch: int) -> str:
    """Ray's name for the session of the head that was elected at revision `epoch`."""
    return f"session_{epoch}"


def require_version(config: Config) -> None:
    """Raises `ConfigError` if this cluster is to start a Ray whose flags may be other than those below."""
    found = importlib.metadata.version("ray")
    if not config.settings.ray_address and not found.startswith(f"{RAY_VERSION}."):
        raise ConfigError(
            f"a managed cluster needs Ray {RAY_VERSION}, not {found}: install kestrel-knn[cluster]"
        )


def _package() -> Path:
    """Found without importing it, which takes half a second."""
    return Path(importlib.util.find_spec("ray").origin).parent


def _fresh_folder(path: Path, epoch: int) -> Path:
    shutil.rmtree(path, ignore_errors=True)
    session = path / session_name(epoch)
    # Not with `parents`, which would make the host's own folder again, open to all, if it has just been removed.
    for folder in (path, session, session / "logs"):
        folder.mkdir(exist_ok=True)
    return session


def start_head(registry: ProcessRegistry, epoch: int, env: dict[str, str]) -> Process:
    """Starts Ray's control server, in a session of its own so that busy workers cannot starve it."""
    session = _fresh_folder(registry.create().folder / "head", epoch)
    commit = re.search(r'commit = "(\w+)"', (_package() / "_version.py").read_text())[1]
    options = {
        "log_dir": session / "logs",
        "config_list": base64.b64encode(
            json.dumps(SYSTEM_CONFIG | sized_config(registry.config)).encode()
        ).decode(),
        "gcs_server_port": registry.host.head_port,
        "node-ip-address": registry.host.ip,
        "session-name": session.name,
        "session-dir": session,
        "ray-commit": commit,
        "node-id": os.urandom(28).hex(),
        "stdout_filepath": session / "logs" / "gcs_server.out",
    }
    command = [str(_package() / "core/src/ray/gcs/gcs_server"), *as_flags(options)]
    return registry.start("head", command, env, start_new_session=True)


def start_raylet(registry: ProcessRegistry, epoch: int, head: dict, env: dict[str, str]) -> Process:
    """Starts a raylet that joins `head`, with room for a worker for each node of the host."""
    host, nodes = registry.host, len(registry.config.nodes_on(registry.host.name))
    session = _fresh_folder(registry.create().folder / "ray", epoch)
    raylet_socket, store_socket = session.parent / "raylet", session.parent / "store"
    shared = {"gcs-address": head["address"], "session-name": session.name, "cluster-id": head["cluster_id"]}
    worker_options = {
        **shared,
        "node-ip-address": host.ip,
        "node-manager-port": "RAY_NODE_MANAGER_PORT_PLACEHOLDER",
        "object-store-name": store_socket,
        "raylet-name": raylet_socket,
        "temp-dir": session.parent,
        "redis-address": "",
        "metrics-agent-port": NO_PORT,
        "runtime-env-agent-port": 0,
        "webui": "",
    }
    scripts = [
        str(_package() / "_private/workers" / name) for name in ("setup_worker.py", "default_worker.py")
    ]
    worker = [sys.executable, *scripts, *as_flags(worker_options), "RAY_WORKER_DYNAMIC_OPTION_PLACEHOLDER"]
    options = {
        **shared,
        "node_id": os.urandom(28).hex(),
        "node_ip_address": host.ip,
        "node-name": host.name,
        "node_manager_port": host.raylet_port,
        "object_manager_port": host.object_port,
        "min_worker_port": host.worker_ports[0],
        "max_worker_port": host.worker_ports[1],
        "raylet_socket_name": raylet_socket,
        "store_socket_name": store_socket,
        "static_resource_list": f"CPU,{nodes},object_store_memory,{OBJECT_STORE_BYTES},{host_resource(host.name)},1",
        "maximum_startup_concurrency": STARTING_WORKERS_MAX,
        "num_prestart_python_workers": 0,
        "python_worker_command": shlex.join(worker),
        "dashboard_agent_command": NO_AGENT,
        "runtime_env_agent_command": NO_AGENT,
        "metrics-agent-port": NO_PORT,
        "metrics_export_port": NO_PORT,
        "dashboard_agent_listen_port": NO_PORT,
        "runtime_env_agent_port": 1,
        "temp_dir": session.parent,
        "session_dir": session,
        "resource_dir": session,
        "log_dir": session / "logs",
        "stdout_filepath": session / "logs" / "raylet.out",
        "object_store_memory": OBJECT_STORE_BYTES,
        "plasma_directory": "/dev/shm",
        "fallback_directory": session,
    }
    return registry.start("raylet", [str(_package() / "core/src/ray/raylet/raylet"), *as_flags(options)], env)
