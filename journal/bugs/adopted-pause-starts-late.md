# An adopted node's pause started late

**Found by** a model that tested the running cluster.

**Symptom.** A router was paused while no supervisor ran. `events` dated the pause from the adoption, and `verify` once counted the router's
revoked rate limits until then, which gave a false overload.

**Cause.** A supervisor dates a pause from its own poll, and any reported pause suppressed the longer one that the logs showed. The same held
for controllers, and for a supervisor that was itself paused.

**Fix.** A reported pause starts when the node last ran, if the logs show it stopped more than one poll earlier: by its late timer, its
neighbours' timeouts, or a controller's missing heartbeats. That needs no record of a resumption, so it covers a node that is killed while paused.

**Cost.** None for a running cluster.

**Tests.** `test_a_router_pause_starts_before_its_adoption` and `test_a_controller_pause_starts_before_its_adoption`.
