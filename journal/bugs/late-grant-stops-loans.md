# One late grant stopped all loans for 18 to 26 s

**Found by** a model that [compared an audit with 0.4.0](combined-faults-lose-throughput.md#a-regression-from-040). 0.4.0 has the same gap, but its grants were late less often.

## Causes and fixes

| Cause | Fix |
| --- | --- |
| A revocation covered the floor's whole lease, which is 15 s longer than a new one. No loan can begin until a new lease outlasts the revocation. | It covers only a new lease and 3.25 s. Once an owner and all routers of the slice have echoed it, the floor's lease on that owner's links is cut to that length (`router/shares/floor.py`). |
| Loans then waited for each router's next renewal, up to 10 s. | Every router renews at the first instant at which its lease outlasts the revocation. |
| An overloaded router ran the protocol every 2 s, and a relay needs two runs to forward a record. One such relay made a grant miss its 3.5 s. | For 3.5 s after any reset, migration step or change of mode it runs every 0.1 s. |
| On a network of under 1,000 arcs, a relay sent updates up to three times as often as in 0.4.0, also during the seconds of a repair. Each makes its members refit. | A repair has 60 ms between updates again. |
| A relay evaluated its unchanged rates at every flooded change, with up to 60 steps of the static routing, and took 60 more for the new capacities. | It does neither. Only rates that have changed beyond their noise get the extra steps. |
| Those 60 steps, and as many in the search for a routing that fits, still blocked a starved relay for up to 4.5 s. One took that for a pause, and its links went down. | Above 1,000 arcs times sites, new rates get at most 9 steps. The search begins only once a shortfall has lasted 12 s. |

**Why the shorter revocation is safe.** The extra 15 s cover a relay that has not heard of the router's return, and still acknowledges for it. An echo shows that its sender has heard.
Echoes of a revocation that was known 1 s before the timeout do not count, since they can predate the return. Late echoes cause a second revocation, which covers the leases until then.
If a router of the slice is unreachable, the revocation is as long as before. No message changed, and routers of 0.4.0 echo too.

## Measurements

On a ring, with grants that are 4 s late, loans are in force within 9 s of the restart, or 18 s beside a dead router of the same slice.

The audit's network was simulated for 85 s with five restarts, without controllers:

| | 0.4.0 | Before | After |
| --- | --- | --- | --- |
| Steps of the static routing | 1,181 | 3,589 | 1,867 |
| Refits | 4,346 | 12,580 | 6,597 |

Refits took over half of the time, and pricing a twentieth. The last column predates the limit of 9 steps. The count of refits before the fix was taken with the other fixes in place.

**A failed attempt.** Updating a slice's retained static load only at publications, instead of in each round, saved 6% of the refits. It was not kept.

**Cost.** An overloaded router does up to 35 runs of the share protocol after a reset, where it did 2. Late echoes cost a second round of floods, for which the router stays on the floor.

**Tests.** `tests/router/shares/test_late_grants.py`, and the rows with overloaded routers in `tests/test_combined_faults.py`.
