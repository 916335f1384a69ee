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
  should have revoked it. It now stores the current and the proposed ID, and the highest announced ID must be one of them.
- A revocation ran inside an election. A delayed plan could then reach the revoked router after its next fence. Each revocation now has its own election ID.
- Each of those elections rebuilt the reservation table. One that timed out would have limited the slice to what its routers reported, and in each
  later cycle to less. The table is now kept unless a router reports another instance's ID.

The simulation found two more. A revocation that was abandoned at the campaign's timeout left 20% of the share unused until the next cycle, so it now
continues in the background. And two instances that each campaigned on seeing the other's generation fenced a router 5 times a second. An instance now yields to a higher election ID in any status.

Revoking a router to its *safe plan* would need no renewal, and would help one that returns while no controller runs. But it would keep its safe allowance
during the whole outage, which is the common case.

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
