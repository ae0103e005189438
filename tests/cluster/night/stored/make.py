"""Runs some nights with one release, and packs their feeds and reports beside this file for `test_stored_reports.py`.

    python tests/cluster/night/stored/make.py PATH/TO/THAT/RELEASES/kestrel CLUSTER_FILE NAME

The window has three days. The third day gets a late list, and the fifth night is killed just before its list appears.
`folders.json` has the folder of each batch that is live by then. Make one for each release, and never make an old one again.
"""

import json
import os
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

CONFIG = 'dataset = "cards"\nfeeds = "feeds"\nreports = "reports"\nkeep = ["card_id"]\nby = "card_id"\ndays = 3\ntop = 5\n'


def main(program: str, cluster: str, name: str, root: Path) -> None:
    def kestrel(*arguments: str, **environment: str) -> subprocess.CompletedProcess:
        environment = os.environ | {"KESTREL_CLUSTER": cluster} | environment
        return subprocess.run(
            [program, *arguments],
            cwd=root,
            env=environment,
            check=False,
            capture_output=True,
            start_new_session=True,
        )

    def deliver(number: int, count: int) -> None:
        vectors = np.random.default_rng([number, count]).standard_normal((count, 4), np.float32)
        ids = 1000 * number + np.arange(count)
        (feed := root / f"feeds/2024-03-0{number}").mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table({"id": ids, "vector": list(vectors), "card_id": ids}), feed / "part.parquet")

    (root / "night.toml").write_text(CONFIG)
    for number in range(1, 5):
        if number == 4:
            kestrel("drop", "cards", "2024-03-03").check_returncode()
            deliver(3, 40)
        deliver(number, 30)
        kestrel("night", f"2024-03-0{number}").check_returncode()
    deliver(5, 30)
    (failpoints := root / "failpoints").mkdir()
    (failpoints / "night.before_list").write_text("crash")
    assert kestrel("night", "2024-03-05", KESTREL_FAILPOINTS=str(failpoints)).returncode < 0
    batches = json.loads(kestrel("batches", "cards", "--json").stdout)
    (root / "folders.json").write_text(json.dumps({batch["name"]: batch["folder"] for batch in batches}))
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.xz"), "w:xz") as archive:
        for each in ("feeds", "reports", "folders.json"):
            archive.add(root / each, each)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(*sys.argv[1:], Path(folder))
