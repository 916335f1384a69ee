# Bursts on one link stopped a slice's rerouting on all

Found by a model that tested the running cluster.

**Symptom.** A slice's largest pair burst every 2 minutes on a link of its own. Its other pair no longer moved to an idle detour, and cycles carried 82 to 84% of central.

**Cause.** A slice counted as volatile as a whole, and then kept its static routing.

**Fix.** That rule is gone. The reserves of single arcs remain.

**Cost.** Slices can again reroute for a burst that has already ended. [Before that rule](../what-a-slice-lends.md#fast-traffic), `demo` carried 97.8 to 98.9% of static shares under
such traffic. We have not measured that again.

**Test.** `test_unrelated_traffic_does_not_stop_a_lender_from_rerouting`, and the case `core/unrelated-bursts-stop-rerouting`.
