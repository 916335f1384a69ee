# Authentication by default

**Partly reversed.** A cluster without a key no longer accepts every caller: its nodes do not start.

At 9beb04d a cluster without certificates accepted a plan from any local user, and a command run in
another cluster's directory with the same ports drained the wrong site. Certificates alone do not
prevent the second, because two clusters can share an authority.

| Option | Result |
| --- | --- |
| Certificates in `run` and `configure` | Not built. It breaks the documented plaintext gNMI and metrics clients of `run`. One gRPC port is either TLS or plaintext, so a plaintext cluster could not change over node by node. |
| gRPC over Unix sockets | Not built. Outside clients use the TCP addresses of `processes.json`. |
| **A key file, and an HMAC token per caller and callee** | Chosen. Reads stay anonymous, old nodes ignore the metadata, and an upgraded cluster starts to enforce when the file appears. That last part was reversed in 0.4.0: a node without a key no longer starts, because a cluster that skipped the step stayed open to every caller. |

Call credentials need a secure channel, and gRPC's stream interceptors put a task and a queue before
every `write`, so a small channel wrapper adds the metadata. The Unix streams of `run` check the peer's user ID.

The limit: a local user who listens on a stopped node's port receives tokens that are valid on that
node. A timestamp would not help, because the node is back within seconds. Certificates remain
the requirement beyond loopback. On loopback, tokens were later [bound to their user](bugs/replayable-tokens.md).

The cluster ID is separate from the key, so that it also binds TLS clusters and observers. A manifest
of format 1 has no ID and uses its epoch, which has microsecond resolution. A store's owner is in a
table of its own that 0.2 ignores.

We upgraded clusters of 9beb04d (5 routers, 2 slices; plaintext, and TLS with renewed certificates)
one node at a time. Every router accepted a new plan after every step and kept its store.
