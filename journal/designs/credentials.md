# Revoking a credential, and strangers at the door

**The problem.** The documented rotation was to replace the token files. But etcd asks only for a certificate, and every holder
of `secrets/` has the authority's key, so a trial ran `drop` and `delete` with the old folder afterwards.

| Option | Verdict |
|---|---|
| Keep the authority's key on one machine, and issue short-lived certificates | It needs a service that renews them, and a jump of a clock could then stop the cluster. |
| Revocation lists | A holder of the key signs a fresh certificate, so there is nothing to list. |
| etcd's own users and passwords | A second secret to keep in step, in a release whose roles already failed to hold a reader (`gateway.py`). |
| Trust the old and the new authority for a while, to restart hosts one by one | Three rounds of restarts, and the old credential works until the last. Worth adding if a minute's stop ever matters. |
| **Replace the authority and both tokens, with every host stopped** | One command, and nothing old is trusted by anything that starts afterwards. |

The last is `kestrel rotate`. Since the old procedure failed in silence, a host notes the digests of its secrets and refuses to
start if only some have changed. The test first shows that the old credential is admitted on every port that listens, so that
its refusal afterwards cannot come from a probe that never worked. That check caught one such probe, of Ray's object port.

**Idle sockets.** The HTTPS ports served 64 connections and made the rest wait, so 64 silent ones locked readers out. A larger limit
or a shorter timeout only changes the attacker's price. Now a connection that has shown no token never makes another wait: past 256,
the oldest from the busiest address is closed. A flood from the reader's own address, or from hundreds of addresses, can still
displace a reader during its handshake, and the reader then retries. The first test of this passed on the old code, whose
timeout made room just in time; its strangers now dribble bytes.
