# A healthy relay counted as late

Found by a model that tested the running cluster.

**Symptom.** With constant traffic, a loan was recalled up to 12 times in 100 s, and the network carried 84 to 94%.

**Cause.** Relays can converge in different rounds. One that had converged ended the rounds even if the other's next bid had already arrived.
The other waited 1 s for an answer, counted it as faulty and retained its static load. The simulation delivers messages one by one, so it never had that order.

**Fix.** The rounds continue while a bid for the next round awaits an answer.

**Test.** `tests/router/shares/test_rounds.py`, and the case `core/healthy-relay-counts-as-late`.
