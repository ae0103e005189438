"""Uses an S3 server that only one of AWS's settings names. `test_endpoints.py` runs it, where only loopback exists."""

import ctypes
import os
import socket
import sys
from pathlib import Path

import kestrel
import pyarrow.parquet as pq
import ray
from deltalake import write_deltalake
from kestrel import cli
from pyiceberg.catalog.memory import InMemoryCatalog

from .sandbox import S3Server
from .test_lakes import rows

REGION = "bank-1"
KEYS = {"AWS_ACCESS_KEY_ID": "kestrel", "AWS_SECRET_ACCESS_KEY": "not-a-secret"}
PROFILE = f"aws_access_key_id = kestrel\naws_secret_access_key = not-a-secret\nregion = {REGION}\n"
#: A port on which nothing listens, for a setting that another must override.
NOWHERE = "http://127.0.0.1:1"
#: A name such as Docker Compose gives a service. boto3 takes no host with an underscore.
HOST = "private_store"
#: The variables and the configuration file of each way to name the server, whose URL stands for `{}`.
SETTINGS = {
    "AWS_ENDPOINT_URL": (KEYS | {"AWS_ENDPOINT_URL": "{}", "AWS_DEFAULT_REGION": REGION}, ""),
    "AWS_ENDPOINT_URL_S3": (
        KEYS | {"AWS_ENDPOINT_URL_S3": "{}/", "AWS_ENDPOINT_URL": NOWHERE, "AWS_REGION": REGION},
        "",
    ),
    "AWS_ENDPOINT": (
        KEYS | {"AWS_ENDPOINT": "{}"},
        f"[default]\nregion = {REGION}\nendpoint_url = {NOWHERE}",
    ),
    "profile": ({"AWS_PROFILE": "bank"}, f"[profile bank]\n{PROFILE}endpoint_url = {{}}"),
    "an empty AWS_PROFILE": (
        {"AWS_PROFILE": "", "AWS_DEFAULT_PROFILE": ""},
        f"[default]\n{PROFILE}endpoint_url = {{}}",
    ),
    "services": (
        {"AWS_ENDPOINT_URL_STS": NOWHERE},
        f"[default]\n{PROFILE}endpoint_url = {NOWHERE}\nservices = own\n[services own]\ns3 =\n  endpoint_url = {{}}",
    ),
    "the profile's s3 entry": (
        {"REQUESTS_CA_BUNDLE": ""},
        f"[default]\n{PROFILE}s3 =\n  endpoint_url = {{}}",
    ),
    "a variable that boto3 would not take": (
        KEYS
        | {"AWS_ENDPOINT_URL": f"http://{HOST}:{{port}}", "AWS_REGION": REGION}
        | {"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS": "true"},
        "",
    ),
}


def packets_for_elsewhere() -> int:
    """How often this network had no route for a packet, or no local name server to take one."""
    lines = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    counts = {
        names[0] + name: value
        for names, values in zip(lines[::2], lines[1::2], strict=True)
        for name, value in zip(names, values, strict=True)
    }
    return int(counts["Ip:OutNoRoutes"]) + int(counts["Udp:NoPorts"])


def write_inputs(server: S3Server) -> list[str]:
    """The same rows as a file, a Delta table and an Iceberg table."""
    pq.write_table(rows(0, 100), server.folder / "lake/cards.parquet")
    write_deltalake(server.folder / "lake/delta", rows(0, 100))
    given = {"s3.endpoint": server.env["AWS_ENDPOINT_URL"], "s3.region": REGION}
    given |= dict(zip(("s3.access-key-id", "s3.secret-access-key"), KEYS.values(), strict=True))
    catalog = InMemoryCatalog("lake", warehouse="s3://lake/warehouse", **given)
    catalog.create_namespace("bank")
    (table := catalog.create_table("bank.cards", rows(0, 1).schema)).append(rows(0, 100))
    return ["s3://lake/cards.parquet", "s3://lake/delta", table.metadata_location]


def main(setting: str, where: str) -> None:
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "this must have no way out"
    home = Path.home()
    server = S3Server(home / "s3", "127.0.0.1", "--region", REGION)
    inputs, digest = write_inputs(server), kestrel.knn(rows(0, 100), 3).report["digest"]
    if where == "ray":
        # Its workers have a credential, but none of the settings that the driver gets below.
        os.environ.update(KEYS)
        ray.init(num_cpus=1, include_dashboard=False, object_store_memory=80 << 20)
    (variables, config), url = SETTINGS[setting], server.env["AWS_ENDPOINT_URL"]
    port = url.rpartition(":")[2]
    os.environ.update({name: value.format(url, port=port) for name, value in variables.items()})
    (home / "config").write_text(config.format(url))
    os.environ["AWS_CONFIG_FILE"] = str(home / "config")
    if where == "ray":
        assert kestrel.knn_on_ray(inputs[1], "s3://lake/out", k=3).report["digest"] == digest
    else:
        before = packets_for_elsewhere()
        for each in inputs:
            assert kestrel.knn(each, 3).report["digest"] == digest
        assert cli.main(["knn", inputs[0], "s3://lake/out", "--k", "3"]) == 0
        assert packets_for_elsewhere() == before
        # A library that is handed a credential must not leave it where child processes inherit it.
        assert bool(ctypes.CDLL(None).getenv(b"AWS_SECRET_ACCESS_KEY")) == (KEYS.items() <= variables.items())
    assert (server.folder / "lake/out/_report.json").exists()


if __name__ == "__main__":
    main(*sys.argv[1:])
