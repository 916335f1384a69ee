# A local user could replay captured tokens

**Found by** a model that read the code.

**Symptom.** Without certificates, a user who listened on a stopped node's port received tokens that the node
accepted for ever.

**Cause.** A token depended only on the two names.

**Fix.** A node on loopback asks the kernel which user has the other end of the connection. From a user other
than its own or root, it also requires a token over that user's ID. Timestamps and nonces were rejected: the
listener can keep a caller's connection open after the node has returned, and relay fresh tokens. The listener
can still answer in a stopped node's name, which only certificates prevent. A kernel without `sock_diag` gives
a warning and the old behaviour.

**Cost.** One netlink query per call. A client of 0.4.0 that runs as another user than the nodes is refused
until it is upgraded.

**Test.** `test_token_counts_only_from_the_user_who_computed_it`.
