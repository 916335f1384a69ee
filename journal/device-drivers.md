# A driver interface that a device can meet

## The problem

The interface of 0.5.0 had seven synchronous setters, each of which was silent unless overridden. A setting had to be in force when its setter returned, and any error ended the router.
A device takes from 1 ms to seconds to change, and sometimes refuses. A driver could only block the event loop, which stops hellos and flooding, or return early, so that the router
acknowledged what the device did not have. A restarted agent set every limit to 0 and blocked its links until it had synchronized.

## What must wait for the device

We first listed the acknowledgments: plans and grants. Reading the proofs found five more outputs from which another node concludes that capacity is free:
fences, pushed statuses, the operational state that a command polls, the response to a synchronization, and the router's own advertisements.
Even the advertisement of a failure counts. If a router times out a paused neighbour, the controller revokes that neighbour, so the link must already be blocked.

| Option | Result |
| --- | --- |
| A condition in each protocol | Not built: each later message type would need its own. |
| Hold all output, as in a pause | Not built: flooding would take one call per hop. |
| Hold the router's own output, and forward others' advertisements at once | Chosen. To other nodes it is message delay, which the protocols already tolerate. |

The own advertisements are filtered at the one place where updates are built. One that only adds the failure of a member frees no capacity, and passes at once.
Polls and refusals are not held, since a slow device would otherwise time out the leader's heartbeats.

Holding is not enough where a proof counts time: a router must follow link state within 12 s, or be cut off. Cutting off every router whose device fails would stop a site's traffic
whenever a management daemon restarts. Refusing probes while the device lags would cut off every device slower than 0.6 s at each member failure. So a router withdraws only if its device
has lacked a change of link state or configuration for 8 s, like the helper of an OSPF graceful restart. It closes its streams, which also works beside routers of 0.5.0.

The emulator, and drivers of 0.5.0, take a state synchronously and have no gate.

## Evidence

`checking/devices.py` repeats the safety invariants on the states in the devices. Each rule was then removed in turn. Each removal was found, so none is redundant:

| Rule removed | Violations | Schedules run |
| --- | --- | --- |
| hold replies | 4 | 19 |
| hold share messages | 3 | 29 with shares |
| hold operational states | 3 | 44 with operators |
| hold responses | 1 | 63 |
| hold own advertisements | 1 | 62 |
| withdraw | 2 | 61 |
| retry after a failure | 4 | 29 |

The schedules found one bug in the gate (seed 3063). A starting router responded at once, but without its held advertisement, so after a joint restart a neighbour admitted traffic
on a member that had failed long before. Such a response now waits.

The checker itself was wrong four times. It kept the allowance of a state that a smaller allowance had not changed (6 false alarms in 60 schedules). It demanded a repair on a path
whose agents were all down. It took a site's links for a router's. And it counted a router as connected, and as a time source, while that held its responses. The last is a real limit: a router with a wrong clock
learns the time only from a neighbour whose device works.

After those fixes, 300 mixed schedules with devices (seeds 4000 to 4299) had no violation of safety. Three violated `containment`, because a controller sent a running router a plan without any allowance.
In the one that we read, the devices were current, and schedules without devices have the same violation.

With the emulator, `benchmarks/cycle_latency.py` on `backbone`, 32 cores, before and after the gate, alternately. It was cut to two cycles, which was a mistake: the median then probably falls on either the first cycle or the second.

| | Before | After |
| --- | --- | --- |
| CPU time of the nodes, s | 152, 134, 127 | 131, 129, 137 |
| cycle p50, s | 0.279, 0.272, 0.249 | 0.405, 0.273, 0.403 |
| cycle p99, s | 0.412, 0.431, 0.389 | 0.425, 0.379, 0.469 |

## A restart of the agent

Simulated, `small`, dynamic shares, three routers, each down for 1 s. The figures are seconds of the router's own traffic that its device did not admit.

| Step | Calls of 20 ms | Calls of 300 ms |
| --- | --- | --- |
| no call until the router has synchronized | 0.78 to 0.90 | 0.78 to 1.09 |
| also refit at once while the traffic is unmetered | 0.04 to 0.15 | 0.31 to 0.42 |
| also no call until it has its grants | at most 0.001 | 0 |

We guessed that the first row's loss was the wait for the relay. The copy of the grants had arrived after 70 ms. The refit that followed was deferred for the full second, because its gain
was computed from a demand of 0. Emulated routers had the same loss. The last row needs two messages to pass the gate, neither of which acknowledges anything: the reset, and a report that only requests grants.
Reading the state back from the device would have made every driver longer, and gains nothing more.

## Limits

A headend changes its weights at every refit, so rounding in the planner would not last. The headend rounds last, with the D'Hondt method, which maximizes the limit that fits the fitted flows.
It then grows the limits back into the spare budget. Simulated, `python -m benchmarks.device_limits peak --seed 8123`, two cycles, one run each:

| Limit | Of the optimum |
| --- | --- |
| none | 99.97% |
| 64 buckets | 99.91% |
| 16 buckets | 99.71% |
| 4 paths | 99.89% |
| at least 100 Mbit/s | 99.96% |

From that table we concluded that a cap on paths in the planner was not worth building. That was wrong for smaller limits, which we had not measured: the allowances of the paths that a device drops
stay reserved, and the kept paths lack theirs. With `provision --max-paths-per-policy`, the planner keeps each policy's heaviest paths and fills them with what fits of the rest, before it divides the allowances.
It does not solve again. Simulated, on seed 8124, which we had not tried before, one run each:

| Paths that a device keeps | The headend alone | The planner too |
| --- | --- | --- |
| 4 | 99.87% | 99.96% |
| 2 | 98.78% | 99.76% |
| 1 | 94.33%, which violates promise 5 | 97.64% |

The planner obeys the segment depth through the deployment too. It still does not know the number of buckets or the minimum rate, which cost 0.26 points at 16 buckets and 0.01 at 100 Mbit/s.
A device with very few buckets has at most that many paths, so the same option applies to it; we did not measure that.

A device stops admitting at `expires_at_s`, and the bridge used to be sent at that very time. With a slow device or a timer of whole seconds that is a gap, so a router with a driver enters its bridge `expiry_lead_s` early.
