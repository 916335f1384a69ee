# Faults of elections and leases that stay open

Each was examined for a fix. None was built, so these are arguments and not measurements. Their tests remain expected failures.

**A new leader sends no plans while most routers cannot write.** After a restart, those routers forget their volatile fences, and are a majority for the previous leader.
It has reserved only the last plan and the safe allowance of each other router. So the new leader could grant no more than the safe allowance, which the router gets without it.

**A router that has lost its store and cannot write admits nothing for a lease.** A volatile fence could start its safe plan, with the same reservation as a resumption.
That would keep the share. But it breaks the invariant `recovery`: during the lease of an acknowledged plan, the router would forward by another that no controller has sent.

**A revoked router that cannot write does not resume in a slice that was frozen meanwhile.** The frozen plans hold its allowance. They would have to shrink
to make room for the whole stored plan, whereas a freeze yields only the safe allowance. Resuming the safe plan instead has the problem above.

**An idle router with a full disk keeps its safe allowance reserved.** A restart returns it to what its disk says, so no message can reduce that.
Extending the bridge time later would help only during its lease, and would put the other routers on their bridges early if the controller stopped.
A complete fix exists: the router joins a generation in memory, so that a restart revokes it, and then accepts allowances in memory. But promise 2 forbids
counting such a plan as installed, and a restart without a controller would then stop a router that today keeps its traffic.

**A forgotten generation stops routers when it returns.** If it returns with a member whose plan holds the allowance that the revoked router has resumed, one of the two must stop.
Otherwise the stop is needless, but a router cannot tell that case from the heal of a partition in which the members still run. A later election ID is no evidence,
because a majority on the other side of a cut has one too. A plan could state that all routers were in its quorum, which would cover the case of the cut-off group.

**A late first start waits for the controller.** It looks like the loss of the disk, after which another router may hold this one's safe allowance. Only reports
from all routers of the slice exclude that, and the controller's fence is what collects them.

**A router that misses two migrations, or one that removes bundles, stops briefly.** It keeps two deployments loaded, and these cases need a third, or bundles that it has unloaded. No fix was designed.

**A cycle can have over 60 plans.** If demand swaps every 5 s, following it takes 120 plans, and not following it loses far more than 5%.

## A lead that was false

`Recovery.record_response` returns to the saved record, which would drop a volatile fence. It does so only in the state `UNVERIFIED`. But a volatile fence follows a failed write,
`begin_write` leaves that state, and nothing returns to it.

## The checker's exemptions

`limits` counts no traffic over a bundle that its head blocks. That is what the data plane does: the runtime programs it with `blocked_links`, and the forwarder discards
the flows from those neighbours. The two sets differ only while a router starts, and `share` has always used the blocked links. The earlier rule reported traffic that could not arrive.

`is_admitting` trusted a router whose safe allowance is empty in a loaded deployment. It now also requires the allowance of a plan in force there. What remains is a router that no plan entitles to anything.

## A second attempt

Two of these faults were then fixed.

- **A frozen slice makes room for a resumed plan.** The others' frozen allowances shrink in proportion on the arcs where the stored plan would not fit. They do not grow back before the freeze ends.
- **A router discards its own slice's generation when it is cut off, unless it is a member.** Its quarantine is in its record, so it stays revoked. The first version also discarded
  a generation that arrived later. That broke the revocation of a router whose links are down only at its own end, since it is then the one that must echo.

These designs were worked out for the others, and rejected without being built.

| Fault | Design | Problem |
| --- | --- | --- |
| A group that was cut off revives a generation | A router discards it when it reaches no member | Two routers that have just relearnt it can connect a revoked router before it floods. |
| The same | A plan whose quorum was all routers outranks lower generations | Election IDs can lead the clock, so a later generation can be lower, and would then revoke nothing. |
| No plans while most routers cannot write | A generation that revokes nobody, joined in memory | A restart without a controller then stops routers that now keep their traffic. No echo shows that their neighbours know it. |
| The same | Plans within the safe allowance | They are safe, but carry hardly more than the safe plan. |
| A full disk reserves an idle router's safe allowance | A limit that is flooded, and so outlives a restart | It needs the evidence of a revocation, but there is no cut whose ends could give it. |
| A lost store on a full disk | An unacknowledged plan in memory | A failed write may still be stored, so no reservation could ever be released. |
| A late first start | Routers flood that they are empty, and all start their safe plans | That equals the loss of all disks, after which `recovery` forbids the safe plan. |
| Over 60 plans in a cycle | One phase per replan | Swaps every 5 s need 60 replans and the cycle's own. |

## A router without circuits blocked every generation

A running router without circuits is a member, but it adopted an announcement only with an adjacency, as evidence that its clock had not stopped. The leader then took the
generation for forgotten, and campaigned again every 3 s without end. A revoked router that returned got no plan, and a cycle carried 78% of central. Such a router now needs no adjacency.

## A paused member that returns with a forgotten generation

The proposal was that a member without a plan in force discards its generation when it is cut off, and changes its boot nonce. It was worked through against the code, and not built.

- It would not fix `test_paused_member_without_the_revoked_allowance_stops_no_router_when_it_resumes`. That member has a plan in force, from before the generation.
- "Its plan's election ID is below the generation's" is unsafe. A revocation is repeated in each cycle, so that plan can hold what the previous generation revoked, and only the latest generation is kept.
  The record would have to say whether any generation was revoking when the plan was accepted.
- The nonce refuses a plan in flight, but not one that is being written. That write would have to flood the generation again.

So it needs a new stored field and two new rules inside the safety argument. It would save one router a wait for its next plan, after a pause and three restarts. Schedules reach that state about once in a thousand, and a few dozen could be run, which would have checked nothing.

`--inheritance` seed 98100141 at d8cdc70d violates `containment` in this way, by its history: a router that was revoked at 0.9 s returns without hearing of that, and is stopped 7 s later when another router starts.
