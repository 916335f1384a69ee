# A local user could answer in a stopped node's name

**Found by** a model that read the code.

**Symptom.** Without certificates, any user who listened on a stopped node's port could acknowledge plans and commands.

**Cause.** Only callers proved that they have the cluster key.

**Fix.** Before it sends anything to a loopback port, a node or a command asks the kernel which user listens there.
Another user than its own or root must show a token over that user's ID. A challenge on every connection was rejected:
a node of 0.6.0 cannot answer one, so an impostor could claim to be one. It could also relay the challenge once the
node is back.

**Cost.** One netlink query per connection. A command of one user refuses the nodes of 0.6.0 of another user, unless
that is root.

**Still open.** Plain gRPC channels (the typed clients, and `--gnmi-reads`) reconnect inside gRPC, where nothing can check the
listener. Beyond loopback the kernel knows no user, so `--insecure` still allows replays. Both need certificates.

**Test.** `test_another_users_server_must_prove_the_cluster_key`.
