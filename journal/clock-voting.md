# Confirming the time by a vote of the whole network

## Problem

With [the node clock](node-clock.md), a time counted once most of a router's neighbours agreed with it. Of 10,000 mixed fault schedules, 34 violated `lease`,
[for four causes](liveness-during-faults.md). That understated the problem in two ways. `lease` saw a wrong clock only if a lease ended meanwhile. And in the
schedules' networks, two hubs are adjacent to every router.

On a ring of ten routers, any three in a row are a local majority. Four that rebooted with one error kept their own time, cut off from the rest,
and so did four that a hypervisor had stopped. Of the first 34 cases in `tests/router/test_clocks.py`, that code failed 21.

## Options

| Option | Result |
| --- | --- |
| Always follow the median wall clock of the neighbours | Not built. The inner routers of a region would follow a step of its wall clocks, which must cost nothing. |
| The time with more followers wins | Not built. After a blackout, the first two routers would absorb the others one by one. |
| Every router holds a table of all 180 wall clocks | Not built. It needs versions and expiry for each entry, and 180 numbers in each exchange. |
| Of two confirmed times, the later one wins | Not built. It would correct every stop, but one fast machine would make the whole network start over. |
| Move to the bridge while a forward step of the wall clock is checked | Not built. It would pass the checker, but a real data plane forwards before any code runs. |
| **Count voters across the network once, and pass the confirmed time on** | All scripted cases pass. An update carries the voters only until the time is confirmed. |

The rules of the time moved from `Synchronizer` to `ClockVoting`, and take about 130 more lines than before.

## A direct invariant

The new invariant `clock` compares every admitting router's clock with true time. On the first draft, 400 schedules with many clock faults had two violations of `lease`, both
at the instant of a resume. With `clock`, the same schedules showed five more errors. The two cases in which
[a router cannot know its error](../docs/design/time.md#what-a-router-cannot-know) are exempt from `lease`, `recovery` and the deadlines. They are not exempt from `share` or `limits`.

## What failed

| Draft | Failure | Change |
| --- | --- | --- |
| A correction took the middle of the round trip. | A neighbour that had been paused made it 0.12 s too large. | It adds at most the link's latency. |
| Running routers without a confirmed time followed the local median exactly. | Each change of a neighbour stopped their traffic (5 of 1,200 schedules). | They hold within the tolerance, and step once when a time is confirmed. |
| Routers counted the voters of any time within the tolerance. | The first region after a blackout had its error of 1.5 s confirmed. | An unset clock accepts half the tolerance. |
| Any response could confirm a clock. | One that was in flight across a stop confirmed the stopped clock, and every router took that time. | A response must follow the last step of the wall clock. |
| Two confirmed times were decided by the local median alone. | Stopped neighbours whose wall clocks were not set pulled a healthy router back, on 7 of 25 random graphs. | A confirmed clock never steps back. |
| A node slewed only as far as its peers' votes certainly reached. | Healthy clocks would lag by a link's latency. | It slews unless the votes contradict it. |

## Other findings

- A router that accepted a plan while its clock was ahead kept that lease after the correction. A slice's bridge time never decreases, so no controller could send a plan until the
  time had caught up. Such a lease is now void.
- Two of 2,500 schedules violated `share`. A paused router answered a synchronization from before its pause, and only then read that it had been revoked. Its neighbour took that response
  as a reason to bring the bundle up. Only a synchronization that begins after the heal now counts.
- Neighbours damped a router's third reboot as a flapping link, so it admitted traffic after 9.1 s. An update from a starting neighbour now resets the count.
- A read-only or missing `/dev/shm` harms nothing, but an emptied `/tmp` ended the supervisor at the next restart of a node, because the fork server's socket is there.
  The supervisor now starts such a node without the fork server.
- A router that had missed a migration waited 5 s from loading the deployment, a value from when a pause took 3.5 s to detect. It now waits 3 s from hearing of the step.
