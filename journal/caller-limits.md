# Limits on what one caller can make a node do

In 0.6.0, one controller's polls or an observer's status streams made a router miss its hellos. Each earlier fix had paced one
thing: the bytes of requests, gNMI's `Get`, the number of subscriptions. What they all use up is the event loop's time.

## A budget of CPU time

| Option | Result |
| --- | --- |
| Yield once per call | Rejected by reading. 4,000 ready calls still run in one pass of the loop, before any timer. |
| A rate of calls, and one encoding for all streams | Rejected. A call costs between 0.1 and 200 ms, and each new method would need its own limit. |
| Charge wall time | Rejected. A healthy controller would pay fourfold for each time that its router waits for a core. |
| **Charge each resumption's CPU time to its caller** | Chosen. It covers parsing, the method and its responses, on both transports. |

Three things escaped that budget:

- **Reconnections.** An error closes a framed connection, so a refused caller returns with a handshake. Handshakes have a budget per
  host, and an error's status waits for a budget of its own. With TLS, handshakes in order of arrival left a backlog of abandoned
  connections, behind which that host completed almost no call for a minute. The newest now come first.
- **Parsing,** which cannot be interrupted. At 16 MiB, packed integers took 0.12 s and unknown fields 0.13 to 0.23 s. Alternating
  the two members of a `oneof` took 0.6 s and 1 GB, which I had not expected. As plain fields they take 0.08 s. With a fixed
  limit of 16 MiB, one bundle of `small` still went down during such requests, on cores that other work shared. So a plan may have the size
  of its network's largest valid one, and any other request 1 MiB. On `growth`, that still allows a pause of about 0.1 s.
- **Memory.** Files are read two at a time per caller, and connections are closed in order of last use.

`limits/faulty-callers-hurt-no-other-slice` sends 18 kinds of load on both transports. On `small`, 0.6.0 had 135 link failures in 65 s, and
its worst other slice admitted 99.18% of the reference. With the limits there were none, and it admitted 100.00%.

**What remains.** A flood competes with the new connections of other programs on its own host, and all observers share one
budget. Routers trust each other: their streams have limits of size, but none of rate, since they carry the hellos.

## The fields that a caller sets

| Value | Bound | Where |
| --- | --- | --- |
| A plan's arrays, indexes, lease and version | The topology, the share and one lease | `router.validation`, `router.lease` |
| A fence's IDs | 2⁵² plus 2³⁰ per second | `router.lease` |
| A generation's slice, end, ID, routers and rate | The sender's slice; one lease; see below | `router.validation`, `router.announcements`; its routers again in each database |
| A fence's other fields, a cursor, a deployment ID | They reach no other router; details are shortened | |
| A link advertisement | Only its origin's own links count | `model.link_state` |
| Any advertisement | 2 MiB, its origin below 5,000, its sequence below 2⁶² | The decoder and each database |
| A share message | Its sender, slice, types and shapes; one of each type waits | `protocols.rpc.share_messages` |
| Intent | Only from `operator`; targets in range | `protocols.rpc.operations_messages` |
| A file's name, lists of routers, gNMI paths | The manifest; the slice's routers; 64 KiB | Their services |

## What the presets need

From `python -m experiments.caller_limits` on deployments of seed 1. The counts of calls are from the code.

| | Limit | `fleet` | `growth` |
| --- | --- | --- | --- |
| Largest safe plan, with an allowance on every arc | the next row | 0.19 MB | 0.38 MB |
| Any valid plan: three classes, 64 paths of full depth to every site | this size | 2.4 MB | 11.0 MB |
| Largest advertisement, a copy of grants | 2 MiB | 59 kB | 45 kB |
| Routers of a generation | 5,000 | 135 | 56 |
| Largest file | 64 MiB | 5.8 MB | 11.6 MB |
| CPU time to decode and check that safe plan | 50 ms at once | 0.9 ms | 1.8 ms |
| CPU time to encode a status with every router's advertisement | 50 ms at once | 2.9 ms | 4.0 ms |
| Calls and connections of one node to another | 128; 4,096 | under 10 | under 10 |
| Connections at once from one host: one per router, at a mirror | 4,096 | 1,000 | 1,000 |

## Generations

A generation is the only value of a controller that routers flood. A loop of them kept healed links down.

| Option | Result |
| --- | --- |
| A heal awaits only the generation that it knew at its start | Rejected by reading. The router echoes the later one while its link is down, and the controller takes that as proof of a cut. |
| A heal ignores revoked routers on its own side | It helps only one end. For a restarted router, everything is on the other side. |
| **A token bucket where generations enter** | Chosen. The interval of 2 s exceeds a flood and its echo. |

The first bucket stored the time at which it would be full. A backward step of the clock then emptied it, and
the second of the mixed fault schedules had a healthy controller refused. It now counts tokens.

In 150 mixed schedules, healthy controllers used at most 4.8 of the 8 tokens. That was not measured on the large presets, so the effect
of an empty bucket matters. With only one token, refusing the fence missed a deadline in 3 of 40 schedules, because three refusals make
a router count as unresponsive. Holding the fence missed none.
