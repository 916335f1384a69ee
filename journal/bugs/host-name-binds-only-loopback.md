# A host name bound only loopback

**Found by** a model that tested the running cluster.

**Symptom.** Where `/etc/hosts` maps the machine's name to 127.0.1.1, no other machine reached its nodes.

**Cause.** A node bound whatever its name resolved to locally.

**Fix.** If the name resolves only to 127.0.0.1, 127.0.1.1 or ::1, the node listens on all addresses. Names
for other loopback addresses stay as they are, since several emulated machines may share ports that way. A
name other than `localhost` already needs certificates or `--insecure`.

**Cost.** Such a node is reachable on every interface, unless given `--listen`.

**Test.** `test_own_host_name_is_no_reason_to_listen_on_loopback`.
