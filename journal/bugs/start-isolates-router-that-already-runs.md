# `start` cut off a router that already ran

**Found by** a model that tested the running cluster.

**Symptom.** Beside a router of `geltrun node`, the nodes of `start` ran, but never reached that router. Its site sent and received nothing.

**Cause.** A supervisor's nodes sent their streams to every router of the machine over Unix sockets, which only a supervised router serves.

**Fix.** The sender decides for each stream. If the Unix socket is missing or is another user's, and the router's port is not closed, it uses
gRPC. A list of the claimed nodes would not do, since a router can change hands while its peers run. Serving the socket in every router would
miss those of other users and of 0.4.0.

**Cost.** One refused TCP connection per retry while a router is down. A stream on gRPC stays there until it ends, and takes more CPU time.

**Test.** `test_router_without_a_supervisor_is_reached_until_one_takes_over`.
