# Deploying the managed cluster

**The problem.** [Installing](../../docs/install.md) takes five steps on each of 400 machines, and two mistakes are easy to make.
Starting every host before etcd is founded [flooded its first member](../measurements/four-hundred-machines.md#the-first-400). Copying the folder that `init` wrote puts the certificate authority's key on every host.

| Option | For | Against |
|---|---|---|
| An image and a Kubernetes StatefulSet | Many operators expect one, and a pod's grace period gives notice. | etcd's member addresses and each host's certificate hold an IP address, and a pod's changes. Racks are fixed in `cluster.toml`, before any pod is placed. |
| **An Ansible playbook** | The hosts are machines with fixed addresses and their own disks. Plays give the order of starting. | It assumes Debian and systemd. |

We built only the playbook. Those who have Kubernetes can run `knn --ray` on KubeRay.

- **It founds etcd only with `kestrel_new=true`.** A playbook that founded whenever the control hosts were blank would start an empty catalog after the loss of their disks, where [a restore](etcd-members.md) is wanted.
- **It compares each host's cluster id before it copies anything.** Otherwise a second operator, who lacks the first one's folder, could replace every host's secrets.
- **It keeps issued folders under a hash of the readers' token.** Issuing anew on each run would replace keys under running hosts. Keeping them for good would hand out revoked credentials after a `rotate`.
- **It reads the control hosts from `cluster.toml`,** since `init` takes them from each rack in turn.

**What was run.** The first play wrote the settings for the example's 400 hosts. On six loopback hosts in three racks, with the hosts started from a shell in place of systemd, the playbook installed the wheel, issued the folders and founded etcd.
The nightly script then ran there as it is printed. A second founding changed nothing, a seventh host was added to the settings and given its folder, and settings of another cluster were refused. A `rotate` was not tried.

**Installing from git.** The manual first showed `pip install "kestrel-knn @ git+file:///…"`. The pip that comes with Python 3.11.7 refuses that form for a URL without a host, so the manual shows the bare URL.
