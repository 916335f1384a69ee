# One flooding tree, and groups that return at once

This continues [flooding.md](flooding.md). Unless stated otherwise, a figure is one run of `backbone` (seed 8123) as processes on 10 cores of a busy machine, with cycles and outages of 20 s.
The transport, the refit, the share protocol and the controllers changed at the same time. So only the times of link state's own stages, and the counts of advertisements, show this work alone.

## Where the time went

`experiments.fault_costs` now prints each event second by second: delivered traffic by group, CPU time by role, messages by kind, and the routers without a plan or a grant. With `--profile` it also has every node's stacks.
A temporary patch logged each originated advertisement. On c1ce8338:

| Event | Messages (minimum) | CPU s (minimum) | Link state's part |
| --- | --- | --- | --- |
| 45 routers stop | 35,000 (270) | 125 (0.6) | 270 echoes, each sent to all neighbours and repaired on every bundle after 0.2 s: 3,500 messages per second for 8 s |
| They return | 60,000 (1,632) | 161 (3.9) | Starts ended after 3 s, but links came up after 6 to 11 s |
| All restart | 112,000 (3,760) | 308 (12.6) | Nearly every start ended with links down, and heals went on until 24 s |

A message cost 0.65 ms at both ends together, with cold caches. Its content hardly mattered.

## A region's return

Two barriers stood in sequence. The outer ends waited for the echo of every revoked router, which is the evidence that all have started. The returning routers then waited for 0.4 s without any advertisement.
On saturated CPUs that never happened, so they waited for their timeout of 5 s. The second barrier is deleted: a returning router releases its links when its own neighbours have.

| Code | Last of the 45 routers has joined, s after the outage's end |
| --- | --- |
| c1ce8338 | 8 to 9 |
| Without the quiet time, and with the tree | 5 to 6 |
| With the new transport and a faster start | 4.3 |

In the last run a third of the routers waited 1 to 2 s for nothing. A neighbour's last update of its start was also its response, and only other updates ended the wait for it. That is fixed.

## The tree

Every router used to forward to two uplinks and all of its downlinks every 25 ms, so each origin started its own wave. Now news goes up one tree, and only the root starts batches downwards.
A router whose child has news sends it to its other children after 0.2 s, unless the root's batch comes first.

The second uplink is gone. It covered a stopped router at once, but the repair after 0.2 s has to cover two of them anyway. Echoes, and the requests and copies of grants, have no short repair at all: no safety argument bounds their delay.
Only routers at the edge of a cut echo. In the stop of 45 routers, link-state messages fell from 3,500 to 2,500 per second, and lasted 4 s instead of 6 to 8.

The factor 3 that began with an overload is gone too. It held for 8 s after the timers were on time again, and so delayed exactly the last stages of a recovery. The intervals now grow from 1 with the power 1.5 of the measured delay.

## A restart of all routers

| Rule for the end of a start | Routers that took a link down | 99% after |
| --- | --- | --- |
| 1 s after the last response | 179 | 41 s |
| That, times the starting neighbours' round trip over 30 ms | 163 | over 34 s |
| That, times the router's own wait for a CPU over its run time | 4 | 20 s |

The last row also has a supervisor that starts nodes concurrently, which cut the spread of the starts from 8 to 4.5 s.
The round trip failed because the rule subtracted the link's latency, which processes on one machine do not have, and because the first responses arrive before the machine is saturated.
The kernel's `schedstat` has neither problem. On an idle machine the factor is 1, so a group beside a dead router still waits 1 s. The earlier patch, which waited 4 s on every machine, is dropped.

## Smaller changes

- Advertisements stay bytes: a message is parsed as one whose fields are `bytes`, and each is looked up in the cache. Decoding and encoding them had taken 9% of a router's time in a return.
- The database updates its down links per origin, and keeps the same object while they do not change. An echo therefore causes no refit, and reachability is computed once per change.
- An echo that arrived just before a heal began to wait for it stayed unmerged for 4 s, which a fault schedule showed (seed 9102023). Waiting now also promotes what has already arrived.
- A starting router asked each starting neighbour again every 0.1 s. It now waits for the neighbour's update.
- A hello that was slowed on purpose counted as late, so the hold time stayed long for 35 s after an overload. Now only the excess counts, and the long hold time lasts 6 s more, since the ends change their interval at different times.
- The tree's root was also a relay and the largest hub. It got 0.28 s of CPU time in 4 s, and held its links down for 2 s. The supervisor now gives such routers a larger share.

## On 4 cores, and on two hosts

Every event ended in full recovery on 4 cores: a region's return after 99 s (with the profiler), its resumption after 46 s, a heal after 74 s and a restart of all after 74 s. No outage had recovered in its 20 s.
In a return, the median router got 10 ms of CPU time per second, and its timers were 2 s late. The last links took over a minute to come up, and the share protocol flooded 500 requests and a revocation meanwhile.
Relays and hubs have a higher priority, so their timers are probably on time. They would then flood at the full rate to neighbours that cannot keep up. Pacing by the neighbours' overload is the next thing to try.

With two hosts, a pause 6 s after a return's recovery took 12 s. A third of the neighbours that had to notice it did so only after 4 to 8 s, probably since they still used slow hellos. Starved routers also caused about ten false timeouts per return,
since an overload is detected after 2 s and the hold time is 0.6 s.

## Not built, and wrong guesses

- **Digests.** A database costs a fraction of a millisecond as bytes, less than the round trip of a digest.
- **Acknowledgments on the tree instead of the repair.** Starved routers would miss them, and cause a full flood when it hurts most.
- **Outer ends that leave the wait for echoes to the returning end.** It saves one flood, but each end must then know that the other has not skipped the wait too, across restarts.
- The replay first showed a link at 152% for 0.4 s when a paused region resumed. It had sent the old flows over bundles that the neighbours still blocked.
  The first fix read the link failures of an earlier process too, so a pause after an outage seemed never to recover. The polled rates showed that.
