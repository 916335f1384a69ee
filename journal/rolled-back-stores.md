# Stores that are rolled back or cloned

**Partly reversed.** A router now verifies its store by [a write marker](durable-write-marker.md), and its replies wait for two witnesses instead of one.
A controller still stores no ledger, but can now [revoke](revocation-and-takeover.md) a router that is down.

## Problem

The [fault simulation](fault-simulation.md) put a slice at 180% of its share with a router restored from a backup, and at
150% with a cloned controller or a joint rollback. We had exempted the first and stopped injecting the second. The
[audit](promise-audit.md) also found stale link state after a pause or a partition, and a drained link in use after a restart.
Each is a node that acts on old state without knowing it. Yet a router that merely restarts must resume its plan without its
controller, so it cannot ask the controller.

## Routers

[Failing closed](fail-closed-recovery.md) later replaced the stored sequences and the unconfirmed acknowledgment.

| Option | Result |
| --- | --- |
| Check the inode | Misses `cp` and snapshots. |
| Hold the bridge after each restart | Not built: an old plan's bridge is not reserved either. |
| Reserve every plan of the last lease | Not built: it costs throughput in every cycle. |
| Replicate the record to neighbours | Not built: 20 kB per plan and witness, where a number is enough. |
| Announce each write to all neighbours | Not built: at 0.6 ms a message, 12 CPU-seconds a cycle on `growth`. |
| Announce to two, and acknowledge at once | 23 of 2,000 schedules resumed an old record. One of the six that I read crashed 8 ms after a reply, with the announcement in flight. |
| **Acknowledge after one of the two confirms** | 12 of 1,000, a count that includes writes that were never acknowledged. Counting only lost acknowledged plans: 15 of 6,000. |

The choice costs four small messages per plan, and a round trip to the nearest neighbour per wave. Announcing before the write
would hide that round trip, but a crash inside the write would then look like a rollback and discard an acknowledged plan.
A witness stores the numbers with its own next write; an fsync per confirmation would triple the writes.

What remains is a restore whose witnesses have all failed too. Such a router sees exactly what it sees after a power loss
of its whole neighbourhood, when it must forward. The simulation's edge routers have only two neighbours, so this is frequent
there: 2 of those 6,000 schedules broke the share. In each, one witness had been restored too and the other was down at the
restart. A router also acknowledges unconfirmed after 0.25 s. Refusing would close that window, but two failed routers of
another slice would then silence a healthy one.

At first a detected rollback was kept in memory only. `geltrun verify` then found a router that crashed, got no second proof and
used the old store, so the store is now erased.

## Link state

Four special cases assumed the smallest member of each bundle after a restart or a stall, and none covered a partition. OSPF's
rule replaces them: an adjacency is advertised only after its databases are exchanged. The neighbours then also keep a resumed
router's flows off their links until it has caught up, so I removed its own stall detection. That was a mistake: in the process
audit (seed 5) a resumed router held limits 0.23% above the share for 27 ms. Its links were still down, but without hellos they would
not have been. A detected pause now starts the same exchange as a restart. The `limits` invariant had excused
every failure for 1 s after any other change, a heal included; it now excuses each for its own first second only.

## Controllers

A clone cannot be told from a restart: the original may have sent a plan to just the router that the clone cannot reach.

| Option | Result |
| --- | --- |
| Distrust the ledger, and wait one lease for a missing router | Safe, but one dead router would stop a restarted controller for four cycles. |
| Have a quorum record each rollout's intent before it grows | Not built: the first wave could no longer grow, which delays every repair. |
| **Store no ledger; plan inside what the reachable routers report** | Earlier instances reserve at least that much, so it is safe at once. |

`python -m benchmarks.faults --tables lost-reservations --seed 1`, with one router of each slice unreachable, in throughput
relative to a run without faults:

| Controllers down for | First whole cycle back | The same cycle, never down |
| --- | --- | --- |
| 1 cycle | 99.94% | 99.93% |
| 5 cycles | 99.80% | 99.79% |

I had expected a loss after the long outage, when the routers report only their safe allowances. Those cover nearly the whole
share. The stored ledger therefore bought nothing, and its fsync per wave, the full-disk election and the inode check are gone.

Two mistakes, both found by the simulation. A router with a full disk kept reporting the old election ID, and each report began
a new election (quiescence, 7 of 1,000 schedules). During a migration a router in fallback holds less than the controller's
safe allowance for it, so it now reports that too (capacity, 3 of 600 operator schedules).

A third mistake appeared once in 60,000 schedules (seed 28339), after a review had found nothing there. "Earlier instances
reserve at least that much" holds only until the reported lease ends. One instance, which could not reach router 3, gave router 4
capacity that was safe because 3 would fall back in cycle 4. Its successor reached 3 but not 4, and renewed what 3 reported:
105% of the share in cycle 4. Summing each router's minimum of plan and safe plan would be safe, but holds the whole slice on
its bridge for a lease. The ledger now takes the minimum over the coming cycles of the routers' *sum*, which equals the
smaller of all plans and all safe plans when the leases end together.

## The drained link

A restarted controller solved before it had heard any router, and sent that plan once it was elected. It now holds back a plan
that lacks a drain it knows of. A router that lost its store also lost its drains; it now reads them from its last advertisement.
