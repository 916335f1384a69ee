# Moving a running cluster to a new deployment

The problem: change shares with no coordination between controllers, no overload, and a way back, even with a controller down.

**An intermediate deployment**, with the minimum of both shares, needs each controller to roll its slice into it. With a controller down
the migration waits for a lease, and every slice changes deployment twice. It was not built.

**Scaling at the router** was chosen. Read as a fraction of the slice's share, an allowance stays valid under any share, so a router can
move by itself. The cost is that a prepared slice is fitted locally instead of replanned: on `backbone` at the peak, admitted traffic fell
from 99.8% to at worst 97.5% between `prepare` and the new plans, with no policer drop.

Two drafts were wrong, both found by reasoning:

- Using the minimum of the two safe allowances as absolute values. The ledger reserved a fraction of the old share, and under a smaller
  share the same absolute value is a larger fraction. The minimum must be taken of the fractions.
- Reporting a plan's scaled-down allowance to the new controller. After a rollback the plan scaled up again, into capacity that had been
  granted to others. A router now reports the same fraction of the active share.

`tests/ops/operations/test_migration.py` removes each of the three remaining rules, and the fault simulation fails without each.

One of 3,000 operator schedules (seed 2791) put a link at 107.5%. A router accepted a fence, migrated during the slow write, and
then reported its allowance as a fraction of the new share, which the old deployment's controller took for a ninth of the truth.
The router now refuses such a fence after the write. Making each step wait for the write would also close it, but in the
adapters, where the simulation would check a second copy of the rule.

A node's choice of deployment is kept outside its store, because a router that lost its store would otherwise return to the first
deployment's safe plan.

## Drains

If routers applied a drain when they heard it, it would cost as much as a failure. Each plan instead names the drained links that it was
computed for. A drain is still not quite hitless: on `backbone` at the peak, admitted traffic dipped by 0.1 points for a link and 0.4 for a site.
I expected a lightly loaded ring to drain without loss. One slice lost 8%, because its share of the detour was 4 of 800 Gbps.

## Committing one slice at a time

A controller restarts its core when its routers commit. One write committed all slices, so every `circuit` command
restarted all controllers at the same instant, and a deployment that one of them could not plan for would have stopped them all.

| Option | Result |
| --- | --- |
| Swap the configuration inside a running controller | Not built. The estimator, the planner's warm start and the reservations are all indexed by the topology, and a bad deployment would still reach every slice at once. |
| Let each controller delay its restart by its slice's index | Not built. Its routers refuse its plans during the delay, so the slices would be stopped together for longer. |
| **Commit a slice only once the committed ones have new plans** | Chosen. No node changes, and the first slice tests the deployment for the others. |

On `backbone` as 196 processes, on a busy machine, each controller had its first plan acknowledged 0.9 to 2.2 s after its restart, and
the next one restarted at least 0.8 s later. The migration stayed open for 26 s of the 54 s that `circuit retire` took. On `demo` it stayed
open for 2.6 s. Each figure is from one run, under the share protocol of 0.3.0.
