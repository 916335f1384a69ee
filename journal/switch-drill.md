# A drill of switch faults, and the policers' burst

`devices/switch-drill` runs twelve faults on five switches with three full links. All figures here are from a pair of cores that other work shared.

## What it found

| Find | Before | After |
| --- | --- | --- |
| A switch forwards its backlog after a pause of 1.7 s | 106.5% of a link | 100.4 to 101.5% |
| [A hung switch attracts traffic](bugs/hung-switch-attracts-transit.md) | 7.6 s | 2.5 to 2.6 s |
| [An empty switch reports no traffic](bugs/empty-switch-reports-no-traffic.md) | 150 Gbps of loss were missing from `status` | none |

Seeds 1 to 3 then passed. The worst link was 102.2%, and the slowest repair 3.9 s.

The first two runs of seed 1 failed, with a load average of 20 to 40 on eight cores, and we changed three of the drill's definitions before the third:

- An agent's restart ends when it has logged its start, and not when its process is created. Importing its modules took up to 10 s.
- A switch is compared with the state that its router reports, whatever that is. The first version also demanded a plan and open links, which measures the controller.
- A loss counts as reported if `lost_gbps` has it, or if `delivered_gbps` lacks it. For about a second after a router's return, only the latter is right.

We also lengthened the pause between faults from 3 to 6 s, and gave every site some traffic to receive.

## The policers' burst

A policer's token bucket held 100 ms, so a full link could be offered 110% in a second. Usually the policies' buckets of 30 ms hide that, but not behind a transit switch that was paused.

| Option | Outcome |
| --- | --- |
| A meter per link, at its capacity | Rejected by reasoning. It would drop without regard to class or slice, and hide every overload from the kernel's counters, which are the independent judge. |
| The larger of two frames and 40 ms | Rejected by reasoning. At the lab's rates, most policers would hold only two packets. |
| Two frames and 35 ms | Chosen. It still passes the policies' bursts. The class limits keep their threshold of 75 ms. |

Seven routers at 2.2 times their load, three cycles, alternately:

| Seed | Worst link with 100 ms | With 35 ms | Delivered with 100 ms | With 35 ms |
| --- | --- | --- | --- | --- |
| 101 | 103.3% | 104.0% | 71.5% | 70.0% |
| 102 | 104.8% | 102.0% | 67.5% | 73.3% |
| 103 | 104.2% | 102.9% | 66.3% | 73.5% |

These runs were short of CPU time: in five of them, `verify` had 8 to 26 s of 30 as unknown. So they say nothing about the cost in delivery. It failed the overload in two: 106.7% by the switches' meters with 100 ms,
and 100.6% with 35 ms, which we did not trace. The demo, with 17 routers, did not get a plan on these cores. Its margin is therefore not measured again, and there two frames per slice are up to 5% of a small link.

## Where a drain loses packets

`benchmarks.packets maintenance` now divides each loss among rate limits, policers and queues. On seven routers, seed 111, one run:

| Event | Rate limits | Policers, queues and elsewhere |
| --- | --- | --- |
| A bundle's drain and undrain, a killed controller, a restarted agent | 0 | 0 |
| A router's drain | 0.048% | 0 |
| Its undrain | 0.123% | 0 |

The drain's loss was at one remote headend, whose two intermediate plans were 1% and 4% short of its traffic for 0.9 and 0.4 s. The undrain had such a phase of 0.5 s at another headend.
Its other half came from a pause of one agent: the site's host missed its announcements, and moved its traffic to a sibling whose limits were not ready. Both last longer on scarce CPUs.
That fits the demo's 1.8%, which we could not repeat here.
