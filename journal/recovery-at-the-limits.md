# Recovery at the limits

All runs are processes on one virtual machine with 32 cores, mostly beside other clusters. Its cores are much slower while all are busy, so equal runs differ widely.

## A minute after a hard fault

    taskset -c 0-3 python -m experiments.recovery_at_limits DIRECTORY

`backbone` (seed 9801) has classes, standbys and cycles of 30 s. Each fault lasts one cycle. A cell has the percentages of the optimum in the three cycles after it, and the last must reach 99.

| Version | Cores | Four routers flap | 45 routers pause | Twice the load |
| --- | --- | --- | --- | --- |
| 28551a09, traced | 10 | 98.5, 100.0, 100.0 | 97.0, 100.0, 100.0 | 97.9, 100.0, 100.0 |
| 28551a09, traced | 4 | 85.2, 94.1, 100.0 | 81.6, 97.5, 100.0 | 84.3, 88.2, **86.8** |
| 28551a09, profiled | 4 | | | 86.7, 99.1, 100.0 |
| with [the fix](bugs/overload-outlasts-its-cause.md), profiled | 4 | 93.2, 100.0, 100.0 | | 83.4, 89.5, 100.0 |
| the same, not traced | 4 | | | 91.2, 99.8, 99.9 |
| 32d1bcb7 | 10 | 98.4, 100.0, 100.0 | 95.1, 100.0, 100.0 | 98.2, 100.0, 100.0 |
| 32d1bcb7 | 4 | 92.6, 100.0, 100.0 | 85.6, 100.0, 100.0 | 90.3, 99.9, 99.9 |
| 32d1bcb7, in another order | 4 | 89.2, 100.0, 100.0 | 87.2, 100.0, 100.0 | 90.4, 99.9, 99.9 |

The trace costs CPU time too, and 32d1bcb7 has other changes, so the table does not isolate the fix. On 4 cores the cycles of a fault and the next one still violate promise 5: the idle cluster already uses half of them.
In the collapse of the second row, `report` also found the fallback violated: a router kept a plan past its lease eight times, once by 2.25 s. We did not trace that, and it did not recur.

After twice the load, the routers used 2.1 of the 4 cores, controllers 0.9, relays' solvers 0.6 and relays 0.55. A quarter of the routers' time was refits, one per router and second, since each owner's grant lapses and returns at its own time.
Two further changes gained nothing, and were dropped. Each had one run, with the three cycles after twice the load:

| Change | Result |
| --- | --- |
| neither | 91.2, 99.8, 99.9 |
| an overloaded router defers each refit that only raises limits by up to 4 s | 89.4, 99.8, 99.9 |
| a relay with late members bids an eighth as often | 88.2, 99.6, 99.9 |
| both, beside a busier neighbour | 86.4, 91.5, 99.2 |

## A heal with two leaders

[The bug's entry](bugs/heal-with-two-leaders-violates-throughput.md) has the command and the causes. A cell has the seconds until half and all of the region's routers had a plan, in each of a run's two heals.

| Neighbours on the machine | 28551a09 | With the fix |
| --- | --- | --- |
| a starved cluster on 4 cores | 9.1, 9.2; 7.6, 7.7 | 5.0, 10.6; 8.3, 8.6 |
| a cluster on 10 cores | | 4.0, 7.9; 3.8, 6.4 |
| the other version, at the same time | 5.6, 6.9; 8.7, 9.0 | 4.0, 6.4; 6.1, 8.8 |
| the same, with the cores exchanged | 11.3, 11.5; 12.0, 12.2 | 5.6, 10.0; 5.6, 8.7 |
| three clusters on 18 cores, which starved the routers | over 20; 8.0, 8.1 | over 20; 11.2, over 20 |

Without the starved runs, the median router waits 3.8 to 8.3 s instead of 5.6 to 12.0 s. A deposed instance took over again in six of six heals before, and in none of eight since. **For the last router the ranges overlap:** 6.4 to 10.6 s against 6.9 to 12.2 s.
These runs dropped a poll behind an open one, where it [now waits](bugs/dropped-first-heartbeat-causes-second-takeover.md).

The handshakes are still 3 per returning router, and on the event loop. After its fence, a returning router waits for a round of votes, and then for one or two phases. The drill on 227 machines was not repeated, so its violation is not shown to be gone.

## Routers that keep restarting

We expected damping to help, and tried three kinds in simulation: 48 sites, with one router down for 3.5 s in every 6 for a cycle of 60 s. The figures are percentages of the offered traffic.

| Damping | A hub with 14% of the traffic | A router with 5% |
| --- | --- | --- |
| none; central in parentheses | 90.5 (92.6) | 96.3 (97.1) |
| its links are held down, like those that flap | 87.5 | 95.4 |
| controllers send no transit traffic through it, and know that beforehand | 90.7 | 96.3 |
| relays and headends do so too | 90.7 | 96.3 |

The loss is the router's own traffic, not transit. On processes such a router needs 2 s to start and bring its links up, and then grants and a plan, so it admits almost nothing in its 3 s. No damping carries that traffic, and a hold-down loses more once the router is stable.
On 10 cores, with the four busiest routers, the cycle carried 94.9 and 93.9% of central without a hold-down and 95.5% with one, and the next cycle 98.9, 98.8 and 98.3%. Those are single runs within the noise, so nothing was changed.
What would help is a faster return. A hold-down of only those routers that never got a plan could still save CPU time; it was not tried.
The simulation cannot show this bug, so it has no expected failure. A simulated start takes no CPU time: on five routers, the busiest admitted all of its traffic 0.5 s after each of five returns.

## The memory of 1,000 routers

`experiments.large_cluster` had once run out of 62 GiB on one machine. We suspected the flooded copies of grants, or a leak. The drill ran again until about a minute after the region's return, when 2 GiB were left and we stopped it.

| Proportional set size, GiB | 20 s | 173 s | 347 s |
| --- | --- | --- | --- |
| 1,000 routers | 28.8 | 30.5 | 32.6 |
| 16 controllers | 8.6 | 9.8 | 10.3 |
| solvers, supervisors and replayers | 5.3 | 6.1 | 6.7 |

So with classes and standbys it needs 43 GiB before any fault. A sampled router that was not restarted grew from 29 to 38 MiB, and 6 MiB of the growth were in use by `malloc`. The copies of 18 origins were about 2.5 MiB of that, since the codec keeps two versions and their encodings.
In the return, 900 routers flooded a request for grants, and each router then held 1,900 other advertisements. A controller's heap swings between 430 and 600 MiB, beside up to 320 MiB that are free.

We found nothing that grows without a bound: each of these has one entry per router, or 16 for cuts. With 260 routers on 4 cores, a router grew by 4 MiB in ten minutes of faults, and a controller from 200 to 340 MiB. That does not exclude a slow leak.
Copies never expire, so 1,000 origins would take 140 MiB per router; only the first reachable router of a slice writes one. The drill needs a machine with about 96 GiB, which is an estimate.
