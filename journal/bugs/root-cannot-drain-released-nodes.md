# Root's commands refused the 0.6.0 nodes of another user

**Found by** a model that reviewed the proof of the cluster key.

**Symptom.** On a loopback cluster without certificates, the nodes of 0.6.0 ran as the user who owns the cluster directory.
An upgraded `geltrun drain`, run as root, failed with "0 routers respond". That of 0.6.0 succeeded.

**Cause.** A caller required a server token from every listener but root and its own user, and 0.6.0 has none.

**Fix.** The owner of `cluster.key` can read it, and so needs no token. An operator with a copy of the key under another owner
must still upgrade the nodes first.

**Test.** `test_server_of_the_key_files_owner_needs_no_token`.
