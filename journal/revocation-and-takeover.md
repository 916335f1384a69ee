# Continuing without a router or a controller

## Problem

A quorum was every router, or a majority with verified stores. With one router down and the others rebooted, a slice had neither, and admitted
nothing for 1,163 s although its controller was up. A dead router also kept the maximum of its plan's and its safe allowance for good.
And a slice had one controller, so a link that was cut during its outage was repaired only locally.

## Excluding a router

All rejections below were found by reasoning; none of those options was built.

| Option | Why not |
| --- | --- |
| Revoke a router that does not answer | Two instances that each reach half of a connected slice both give away the whole share. |
| A record that lists the excluded routers, and a returning router asks its controller or a verified majority | Every router that was isolated would wait, also if nobody had excluded it. With its controller down, that is the outage that we set out to remove. |
| One flooded record per excluded router | Instance X gives router z's part to y, and instance Y, in another component, gives it to w. Neither y nor w is excluded. |
| Only a component with most of the network's sites may exclude | A region that is cut off could not repair its own traffic, and with half of the routers down nothing would run. |
| Announce, wait for the hold time, then release | It adds over 3 s to a target of 5 s, and makes safety depend on a timer. |
| **Generations that members join, and that the boundary echoes** | Chosen. Whoever did not join is revoked, so no list can be incomplete. |

Three details were wrong in the first sketch:

- A router stored only the generation that it had joined. If that one was never announced, the router outranked an announced generation that
  should have revoked it. It now stores the current and the proposed ID, and the highest announced ID must be one of them. This was [later widened](#revoking-healthy-routers).
- A revocation ran inside an election. A delayed plan could then reach the revoked router after its next fence. Each revocation now has its own election ID.
- Each of those elections rebuilt the reservation table. One that timed out would have limited the slice to what its routers reported, and in each
  later cycle to less. The table is now kept unless a router reports another instance's ID.

The simulation found two more. A revocation that was abandoned at the campaign's timeout left 20% of the share unused until the next cycle, so it now
continues in the background. And two instances that each campaigned on seeing the other's generation fenced a router 5 times a second. An instance now yields to a higher election ID in any status.

Revoking a router to its *safe plan* would need no renewal, and would help one that returns while no controller runs. But it would keep its safe allowance
during the whole outage, which is the common case.

## Revoking healthy routers

In 1,860 `--machines` schedules, 13 violated an invariant, and five of those were traced to the controller. Later schedules and scripted runs found the other causes below. Each has a scripted test in `tests/controller`.

| Cause | Fix |
| --- | --- |
| A second campaign's fence replaced the proposed ID, and the first campaign's generation then revoked a member. | A router keeps all proposals that it has joined, until it accepts another instance's plan. |
| Every fence spread the sender's generation. A returning instance thus revived one that no running router knew, or finished a revocation long after the router was back. | Only an announcement spreads one. The router accepts it only within 3 s of its last reply. The instance forgets a generation that a connected router lacks. |
| The echo had to come from the members' end of a bundle. If only the other end had it down, as under damping, the campaign never ended. | Either end may echo. |
| A resumed router counted the queued heartbeats of a dead leader as new, which delayed the takeover by 3.5 s. | A heartbeat carries its time, on the router's clock. |
| An instance without listed standbys sent a restarted router its first heartbeat after up to 100 s. A second copy under the same name took over after each restart. | Every instance sends it at once. |
| The last report of a dead router held an advertisement with a higher sequence than its restarted origin used. Its links seemed up, so it was never revoked. | A silent or isolated router counts only for its own links. |
| A leader heard its successor's generation from a router that had never replied to it, and campaigned instead of yielding. The two alternated every 6 s. | It ignores the generations of such a router. |
| The plans of a frozen slice kept the allowance of a revoked router, which then admitted nothing until the freeze ended. | They yield its safe allowance. |
| A successor in a frozen slice renewed the empty allowance of an interrupted first phase. | That router gets an interim routing. An allowance that is only reduced is still renewed as it is. |
| A router that had just started, and still seemed disconnected, was told of a forgotten generation and spread it. | No disconnected router gets an announcement. |
| A member was fenced again after the announcement, so the revoked router counted as missing, and its share stayed unused for a cycle. | The revocation is repeated at once. |
| An isolated router with the controller's clock error tied the vote on the time. | Only routers with a link vote. |
| With a report missing, each router lost the whole excess of the reservations in the first phase, often all that it had. | A router keeps its bridge, or its safe plan if that is in force. |

These alternatives were rejected by reasoning, and not built:

| Option | Why not |
| --- | --- |
| List the revoked routers in the generation, and store nothing on the members | A member that loses its disk can take a plan of the old generation from another instance, and would keep it. |
| Revoke a router only when its first plan of the new generation arrives | That plan spreads the generation, so its neighbours in the slice still stop. |
| Forget a generation as soon as no answering router reports it | A leader that is cut off would campaign again, and take the slice back from its successor. |
| Store the generations of all slices on every router | A returning router would then be revoked more often, also while no controller runs. |

The first version of the fix kept a session's generation after a refusal. A slice whose routers had all forgotten it then got no plans (1 of 250 schedules).
It also measured the 3 s on the controller's clock, which a suspend can stop.

**A safety bug.** Scripting the case of [seed 53963](fault-simulation.md) exposed a violation of `share`, at 133%. Instance Y had deposed X and moved router B's allowance to A.
B lost its disk and reported to X that it held nothing. X gave B's old allowance to C, because a quorum had acknowledged requests since *C* was fenced. Now a quorum must follow the latest fence
of any router. No random schedule had found this: with the bug planted, 0 of 150 schedules of `split_brain`, `crash` and `empty_disk` fail, and 12 of 150 of the new kind `lost_fence`.

**An open gap in safety.** Two of 18,000 schedules violated `capacity`, each for 1 ms. The argument assumes that the revoked router knows the echoed bundle to be down. When routers restart within tens of milliseconds
of the echo, it can instead act on an older message that says the bundle is up, while the generation is one hop behind. In one case the router sent nothing; in the other the overlap could be real. A fix would grant members only
the arcs inside the echoed boundary, and the others one flooding bound after their links return. It has not been built.

**The echo is needed.** Its omission was never detected because both hubs of the test network are neighbours of every member. They witness each write, so they have the generation before
the instance has the reply. A scripted run with a slow third neighbour violates `share` without it.

## Standbys

| Option | Why not |
| --- | --- |
| Watch the plan versions, as a deposed instance did | A healthy leader may send nothing for a cycle, so the takeover took 1.5 to 6 cycles. |
| Any request counts as a heartbeat | A leader whose replies are lost keeps retrying, and would keep the slice. |
| Heartbeats as fences in the router's session | A router with a full disk refuses them. To each standby it would look like a router that only the leader misses, and the instances would alternate. |
| Heartbeats in every slice | 90 calls a second on the backbone, and 8 million in a simulated day, for slices that have no standby. |
| **Polls outside the session, marked as heartbeats only by a leader that hears a quorum** | Chosen. |

Delays of 0.25 s per instance were too close together: at a start, all three instances took over in turn. They are now 0.75 s apart,
and a new leader sends its first heartbeat with its fences.

On processes, 2 of 12 takeovers were needless: a standby reached a restarted router about 1.5 s before the leader's first heartbeat did. The delay is now 1.5 s longer while other routers have heartbeats.

A standby solves as often as the leader. Solving only at the takeover would save that CPU time, but would add a cold solve to the repair of a cut.

## The controller's clock

A controller first counted its own clock as one vote, like a router. It then never followed a slice of one router, and never corrected an error of 1.9 s
that only one of two routers could detect. It now moves to the routers' median whenever one of them disagrees with it.

## Results

Simulated on `backbone` at its peak, seed 101, in cycles of 300 s, one run each. The loss is the avoidable part of one cycle's traffic.

| Case | All admit or are fenced after | Within 1% of the optimum after | Loss |
| --- | --- | --- | --- |
| A router is down, and the rest of its slice loses power | 0.19 s | 3.6 s | 0.139% |
| A router is down, and the rest of its slice loses its disks | 0.63 s | 3.6 s | 0.142% |
| The largest site fails | 0.55 s | at once | 0.001% |
| Every leader is killed, with standbys | 5.6 s | at once | 0.000% |
| Every leader is killed, and the busiest bundle fails 1 s later, with standbys | 3.6 s after the cut | 1.5 s | 0.032% |
| The same without standbys | never | 1.5 s | 0.428% |

With 180 router processes and 16 controllers on a busy machine, all eight leaders were killed, paused or cut off at once. The standbys campaigned
after 3.8 to 4.6 s and had completed a rollout after at most 6.2 s. In that run the revocation of a failed site took 8.7 s, because the routers were short of CPU
during its floods. On `demo`, a restarted controller process sent plans to two routers with empty disks 2.0 s after the fault, while the third was down.

The cost is code: `controller/` grew by about 300 lines, and nothing that it had became needless. The rule for missing reports must stay,
since a router can be connected and still unreachable.
