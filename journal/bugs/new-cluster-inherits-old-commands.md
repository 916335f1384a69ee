# A new cluster took the commands of an old one

**Found.** A model that tested the running cluster killed `start`, and started a new cluster on the same addresses beside the surviving nodes.
Its routers stored the old cluster's drains and migration step, and admitted nothing.

**Cause.** gRPC calls name their cluster, but a Unix socket's name and its streams did not. In 0.4.0 no node outlived its supervisor.

**Fix.** The socket's name includes the cluster ID. A node of another cluster finds no socket and uses gRPC, which refuses it. A further frame with
the ID was rejected, since a router of 0.4.0 would close such a stream.

**Cost.** None. A supervisor of 0.4.0 uses these sockets only between its own nodes, which are upgraded together.

**Test.** `test_stream_of_another_cluster_is_refused` in `tests/router/test_unix_streams.py`.
