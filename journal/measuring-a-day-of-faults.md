# Measuring a day of faults

## Problem

Only the lightest 80 of the day's 288 cycles had been simulated, because a partition and its heal cost over ten CPU minutes.
We wanted a simulation that was ten times faster and no less faithful. It became two to three times faster under a partition, and more faithful.
The CPU times below are single runs on `backbone` (seed 101) on a busy machine.

## Speed under faults

The heal of a partition of 10 sites took 339,000 events in the simulation of the shares, and 319,000 again in each of the eight slices.
Most were flooded updates. Router processes batch advertisements in a storm, but the simulator had no such throttle.

| Change | Result |
| --- | --- |
| Simulated routers use the processes' throttle, and a merge filters only the changed entries | 75,000 and 45,000 events. Three cycles with the partition and its heal cost 243 CPU seconds instead of 642. |
| Cache the isolated regions in `build_view` | Not built. This was our first guess, and it does not appear among the 50 costliest functions. |
| Tune the garbage collector | Not built. With the throttle it takes 6% of the time. |

The rest is work that real routers do too. The profile of the shares is flat: no function has over 9% of the time by itself.
A third of a slice's time goes to refits, because that partition gave every router 86 plans.

## Speed without faults

One process simulates the share agents of all routers, at about 4.5 s per cycle, so more cores do not shorten a day.
We recorded the time and CPU cost of each event, to bound what a conservative parallel simulation with one process per slice could gain.

| Lookahead | Barriers per cycle | Critical path per cycle, with free barriers |
| --- | --- | --- |
| None: one process | 0 | 4.3 s |
| 1.2 ms, about one hop | 4,863 | 1.8 s |
| 2.1 ms, between the nearest two relays; valid only without faults | 3,325 | 1.7 s |
| 50 ms, which would delay messages | 341 | 1.1 s |

A day in five minutes needs 0.9 s, so we built none of them. We also rejected simulating the shares in independent periods and joining them:
the result would be no execution of the protocol. The day of faults is 24 independent simulations, and says so.

## What the simulator had wrong

The shares are simulated once, by routers without plans, and each slice replays them. We compared that with one cluster of whole routers.

- A starting router waited up to 10 s for its first reading, whereas a process gets it at once.
- A resumed router did not notice its pause.
- The slices never received the resets and revocations that share agents flood.

A test now requires equal grants after a reboot, a power loss and a pause. Whole routers in the simulation of the shares would have removed the second
implementation, but they cost 6.0 s per cycle instead of about 4.6. The share agents therefore still run on true clocks. In 12 cycles on `longhaul` in which
routers rebooted with wrong clocks, the five worst cycles differed from those of whole routers by at most 0.02 points.

## What the day found

| Finding | Cause |
| --- | --- |
| A revocation of loans took 0.8 s to cross `backbone` in a storm, 1.6 s on `longhaul` and 4.4 s on Cogentco. The shares assumed 1 s. | The throttle added up to 0.2 s at every hop. No simulation had included it. |
| A partition lost 1.35% from 102 to 202 s after its start. | A controller planned its whole slice inside the shares that a cut-off router reported. Ignoring unresponsive routers did not help, since that router still answers. It now takes from a router only the arcs that the router reaches. |
| Failures on `longhaul` seemed to need up to 294 s. | The loss was under 1% after 2 s. Later corrections of the shares each lost 1.1 to 1.4% for one second, and the measure counts to the last of them. Late corrections by a quarter instead of a half still left one such failure in ten. |
| A partition on `longhaul` never came within 1%. | All of the loss was inside the minority, which had little more than its provisioned shares. |
| A cycle seemed to carry 96.9%, with a plan past its lease. | The report ended a router's pause when the router rebooted, although it was still paused. |
| Rate limits seemed to exceed the shares by 0.3% of a link. | A power loss had dropped a grant from the owner's log. The report used the older shares until the owner had synchronized. |

The loss per event is meaningless on the day's traffic. It includes about 45,000 Gb from the next cycle's change of traffic, even for a fault that costs nothing.

## The reference

For three cycles of `longhaul` with a partition or a power loss, we took the capacities from the scenario's events and solved the arc formulation with HiGHS.
The report's optimum differed by at most 5 parts in a million.
