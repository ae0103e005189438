"""The playbook's first play, which runs only on the machine that runs Ansible, and chooses the hosts of the others."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]
ANSIBLE = ROOT / ".venv-deploy/bin/ansible-playbook"
NAME_THE_CONTROL_HOSTS = """
- hosts: kestrel_control
  gather_facts: false
  tags: [settings]
  tasks:
    - ansible.builtin.debug: {msg: "would start {{ inventory_hostname }}"}
"""


@pytest.mark.skipif(not ANSIBLE.exists(), reason="`make lint-deploy` installs Ansible")
def test_a_control_host_that_has_left_the_inventory_is_not_started(init, tmp_path):
    cluster, staying = init(6), [0, 2, 3, 4, 5]
    (inventory := tmp_path / "inventory.ini").write_text(
        "[kestrel]\n" + "".join(f"host{number} ansible_connection=local\n" for number in staying)
    )
    (probe := tmp_path / "probe.yml").write_text(NAME_THE_CONTROL_HOSTS)
    options = "--tags=settings", f"--inventory={inventory}", f"-ekestrel_authority_dir={cluster.dir}"
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    played = subprocess.run(
        [ANSIBLE, *options, ROOT / "deploy/ansible/cluster.yml", probe],
        env=os.environ | {"HOME": str(tmp_path), "LC_ALL": "C.UTF-8", "PATH": path},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        check=False,
    )
    assert played.returncode == 0, played.stdout + played.stderr
    assert [number for number in range(6) if f"would start host{number}" in played.stdout] == [0, 2, 3, 4]
