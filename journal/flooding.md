# Flooding that does not collapse when routers return

In release 0.5.0, `backbone` on 10 cores needed 23 s to recover from one router's return, and over two minutes from that of 45. Receiving link
state took 38% of a router's event loop. Every advertisement arrived from each of about 13 neighbours, and was decoded each time. Each
synchronization was a gRPC call with two whole databases, repeated every 0.1 s while the neighbour was starting.

All runs below are `backbone` (seed 8123) as processes on 10 cores of a busy 32-core VM, at its peak, with outages and cycles of 30 s. They are single
runs. The share protocol and the controllers changed on the same day, so only rows marked as such differ by this work alone.

## The budget

Each router sampled its own stack on its thread's CPU clock. With 18 routers on a core, and the controllers taking three cores during a storm, a router has
about 35 ms per second. A message costs 0.3 ms at both ends together, a merge 7 to 11 ms (refit, share view, status push), and a plan 30 ms. A returning router needs about
350 ms to start and synchronize. So one flood with a merge costs the network a quarter of a second, and a returning router needs 10 s if all the others are busy.
What counts is the number of messages and merges, and that the others stay idle until the returning routers are done. Bytes hardly matter.

## Steps

| Step | One router returns: its last link is up | 45 return: their links are up | Alone? |
| --- | --- | --- | --- |
| 0.5.0 | 7.4 s | still changing after 29 s | |
| each advertisement decoded and encoded once; two uplinks; forwarding before merging; synchronization on the streams | 2.2 s | still changing after 24 s | yes |
| heals merged after 0.1 s of quiet; reconnection when the neighbour connects | 2.7 s | the same | yes |
| a connection wakes the timer; the returning router advertises last; latent advertisements; witness notices every 3 s | 0.42 s | the same, with 45 false timeouts | yes |
| a reconnection cancels no attempt | | 17 s, no false timeout | no |
| routers that return together wait for each other; a start waits 1 s after the last response | | 9 s (median), 14 s | no |
| a starting router has priority on its machine for 6 s (niceness 2) | | 7 s (median), 12 s | no |
| no share protocol and no flooding to the outside before they join | | 6.2 s (median), 7.5 s | no |

The fourth row cut the loss of one router's return from 265 to 38 Tb (0.5.0: 379), and the time to 99% from 10.6 to 2.5 s.

After the last row, the network still delivered only 77% after 15 s: grants and plans kept the CPUs saturated. The niceness is now 6, because at 2 a restart
of all routers took 11.6 s to start their processes, and at 6 it took 9.4 s. The return of 45 was not timed again.

With the 45 routers on a second address, their pause was detected after 6.3 s (median), since the starved neighbours had negotiated slow hellos. On resuming, their links were
up after 3.7 s (median), and throughput stayed at 99% after 21 s. On `demo`, a pause on two addresses was detected in 0.44 to 0.74 s, with routers of both releases.
The case `lost-hello-takes-long-link-down` carries 99.3% with the round trip in the hold time.

In the simulation, on 150 sites with 1,350 bundles, a router's return after an outage costs 2,059 messages. Sending each of its 19 advertisements on each arc
would be 51,300 without batching. About one message per bundle is the repair that a hello carries on processes. `tests/router/test_restart_cost.py` bounds it.

## Choices

- **Deferring instead of skipping.** The safety arguments need causal order: nobody hears that a bundle is up before what its ends knew. A spanning tree that
  omits advertisements would break that as soon as two took different routes. So each neighbour has a backlog, every update carries all of it, and the
  topology decides only when it is sent. A wrong or inconsistent topology then costs time, never order.
- **Uplinks to one root, not a tree per origin.** Trees per origin have the lowest latency, but a storm from many origins uses every bundle. A minimum spanning tree has paths of dozens of
  hops. Neither was built. An isolated failure still goes to all neighbours, since the detour through the root would add to the traffic lost.
- **No digests.** A stream is ordered and starts with the database, so a synchronization needs no content: a request ID and its echo mark a point in both streams.
  A digest would save the one database per new stream, about 3 ms for both ends, but needs another round trip, which costs a starved router more.
  A request and a response repeat only the generations, which a blocked bundle drops, and the migration step. We had forgotten the latter, and a wiped router waited 3 s.
- **A heal waits for evidence.** A generation lists the routers that it revokes, and each echoes it. We first tried to derive that set from reachability at the healing end.
  But a router that returns sees the whole network as unreachable, and would have asked every router for an echo.
- **The kernel shows a stopped process.** Hellos every second on all 2,400 arcs would take 0.7 cores, and starved routers would miss them. One read of
  `/proc/PID/task/PID/stat` per neighbour and poll wakes nobody, and a router that waits for a CPU is not stopped. A hang or a frozen cgroup is left to hellos, which share a rate of 500 per second, and takes up to 12 s.
- **Every stall over 3 s is a pause.** An overloaded router used to tolerate 20 s, and could resume a revoked allowance. The exception dated from when a synchronization cost a connection and two databases.

## What failed

- **Repairing from both ends.** Both timers fired at once, so one advertisement cost 2,474 messages on 1,350 bundles, against 2,700 without any topology. The end with the higher index now waits twice as long.
- **Waiting for quiet alone.** The neighbours noticed the new streams only at their next poll, up to 0.5 s later. The first heal started rollouts in all slices, and the returning router then had no CPU for the rest.
- **Restarting a connection when the neighbour's stream arrived.** On starved CPUs the two ends cancelled each other's attempts, until the hold time of a closed stream expired.
- **Flooding at once to unreachable neighbours**, as RFC 9667 does temporarily. While 45 routers waited for each other, it sent the others 13,600 messages in 5 s.
- **Advertising members of unknown signal while starting.** Two such routers made an urgent partial failure, and all slices replanned 0.5 s into a return. They now block the bundle until one of them knows.
- **Answering controllers while holding links down.** A fault schedule showed a controller that reached only the returning router, took the others for disconnected, and revoked them. Such a router now defers that fence.
  In another, two neighbours that restarted in turn waited 5 s for each other.
- Weak dictionaries as the cache of encodings took 6% of the routers' time during a return. A plain one by key needs no weak references.

## Left open

- **A restart of all routers** had not recovered after 45 s on 10 cores. Their processes start over 8 s, so the first ones time their neighbours out: 4,899 changes of a link's status.
  `experiments/pending/longer-start-in-a-full-restart.diff` waits 4 s instead of 1 s while most responses come from starting neighbours. One run had 57 changes, recovered in 35 s,
  and lost 15,200 instead of 23,200 Tb. It has not run the tests or the fault schedules, and it delays a group that restarts beside a dead router by 3 s.
- A failed member between two paused routers on different machines, or behind a starved one, still overloads its bundle until a hold time has passed. No message can arrive earlier.
- A step of a router can refit up to three times: for link state, for the floor of unreachable owners, and for grants. One refit at its end would save perhaps a quarter of them.
- The emulated data plane was at most a tenth of the routers' time in every storm, since its steps already back off. It is unchanged.
