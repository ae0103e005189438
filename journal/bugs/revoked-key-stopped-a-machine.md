# A revoked key stopped a machine, which then asked for the new one

**Found by** an independent check of the operator's tools.

**How it showed.** On machines that had once been given the administrator's whole folder, hosts exited with 3 after a rotation, and advised copying the new authority's key everywhere. A missing `cert.pem` gave like advice.

**Cause.** A folder with any `ca-key.pem` ignored the certificate that it was issued.

**Fix.** A key counts only if it is that of the folder's `ca.pem`. Every message about a machine's secrets now advises `kestrel issue`.

**What did not work.** To prefer `cert.pem` always would have broken an administrator's folder into which an issued one was copied. Our first fix refused to rotate a folder that had lost its key, as an independent check found.

**Test.** `test_a_machine_uses_what_it_was_issued_although_it_has_the_revoked_key` in `tests/cluster/host/test_bad_peers.py`.

**Cost.** None.
