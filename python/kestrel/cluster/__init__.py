"""The machines: their shared settings, who is alive, and the etcd and Ray that they run.

Nothing here knows about datasets or jobs. `kestrel.node` plugs those in.
"""
