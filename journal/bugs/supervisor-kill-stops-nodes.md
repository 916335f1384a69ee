# A killed supervisor stopped its nodes

**Found by** a model that tested the running cluster.

**Symptom.** SIGKILL to `start` ended the routers of two slices, although no node should depend on it.

**Cause.** `start` shared the watchdog of `run`. The unit also let systemd stop all processes after the loss
of one.

**Fix.** `start` has no watchdog. The next supervisor finds each surviving node by the lock file that it has
open, and adopts it. Only a controller with a scheduled partition is restarted, because its proxy is gone. The
unit has `KillMode=process` and `OOMPolicy=continue`; it was not run under systemd.

**Cost.** SIGKILL no longer stops a machine's nodes. An adopted node's exit is noticed up to 0.1 s later, and
its log is not marked complete.

**Test.** `test_nodes_survive_their_supervisor_and_the_next_one_adopts_them`.
