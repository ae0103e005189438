# The port on which etcd is founded could be taken first

**How it showed.** On a crowded machine, one `kestrel up` exited with 7, as etcd found its port in use. A restore has the same step.

**Cause.** The port was chosen by the system and let go before etcd bound it, so any outgoing connection could take it.

**Fix.** A socket stays bound to the port, without listening, until that etcd has ended.

**Test.** `test_no_other_socket_can_take_the_port_on_which_etcd_is_founded`, in `tests/cluster/etcd/test_half_alive.py`.
