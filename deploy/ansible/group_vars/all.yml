---
# Whether to write the settings of a new cluster, and found its etcd. Pass `-e kestrel_new=true` on the first run only.
kestrel_new: false

# These are on the machine that runs Ansible. The first folder holds the certificate authority's key, which never leaves it.
kestrel_authority_dir: "{{ '~/kestrel' | expanduser }}"
kestrel_wheel: "{{ query('ansible.builtin.fileglob', playbook_dir ~ '/../../dist/kestrel_knn-*.whl') | sort | last }}"

# These are on each host.
kestrel_user: kestrel
kestrel_venv: /opt/kestrel
kestrel_config_dir: /etc/kestrel

# How long systemd waits after SIGTERM, while a host hands over its work. Keep it above the setting `notice_seconds` (25).
kestrel_stop_seconds: 60
