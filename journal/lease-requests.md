# The second cycle that was slower than the first

## Problem

In every run of `fleet` on one machine, [the second cycle](fleet-drill.md#without-faults-on-one-machine) used more CPU time than the first and had the slowest rollout.
Two cycles could not show whether that growth had a bound.

## Cause

We profiled `fleet` with 200 routers (seed 101) on six cores, of which other work took almost half. The steps of the emulated data plane cost 57 ms of a router's 2,236.
Decoding flow updates cost 323, and merging their leases 93. So nearly all updates were no step's result. They were responses to requests for [lease renewals](refit-roofline.md#renewing-emulated-flows).

1. A starved data plane postpones its steps, so replaced flows stay on the links until their leases near the end. The first leases last 30 s, which is why cycle 0 was spared.
2. A router then requested renewals from upstream, although no headend renews a replaced generation.
3. For 6 s after a request, the neighbour responded whenever it learned of any headend's renewal: up to 20 times per second and link, each time with all of the link's flows.
4. Those messages starved the data plane further.

It was a feedback loop and no leak. It ends at saturation.

## The change (c2cf0537)

A router requests nothing for flows that it knows to be replaced. A neighbour responds only if it can extend a flow that it has sent there, and that would expire before the request after next.
The rule that a lost or late message can only end a lease early is unchanged.

`fleet` with 200 routers (seed 5521, not used before), three cycles of 40 s on four cores of a busy machine. 281b5123 alternated with itself plus this change alone.

| Version | Slowest rollout of each cycle, s | p50, s | p99, s | Routers' CPU s, with start-up | Of central |
| --- | --- | --- | --- | --- | --- |
| before | 6.6; 17.3; 18.6 | 10.8 | 23.0 | 431 | 99.52% |
| after | 12.3; 7.0; 9.1 | 9.2 | 12.3 | 331 | 99.13% |
| before | 9.0; 9.1; 11.4 | 9.0 | 16.5 | 393 | 99.31% |
| after | 5.5; 6.5; 7.2 | 6.3 | 10.2 | 314 | 99.57% |
| before | 5.2; 18.3; 23.2 | 9.9 | 24.3 | 418 | 99.47% |
| after | 7.7; 9.4; 8.8 | 7.7 | 14.5 | 317 | 99.43% |

Routers use 24% less CPU time and the p99 halves, and neither range overlaps. Throughput follows the length of cycle 0's rollout, which this change does not touch.

Omitting the flows from a message of leases would have made each cheaper, but not fewer, and routers of 0.5.0 would read it as a withdrawal.

## What remains on one machine

With the loop gone, a router of that cluster uses 9.6 ms per second, and about 30 ms more per rollout. No function has over 5%. [The cost is the wake-up](process-roofline.md):
on six cores, a rollout takes 3 s because 30 routers share each core's caches. We found no change that would move this by a factor.

With classes and faults the refit is a third of a router's time, at 6 ms of machine code per fit of 13,000 hops. We guessed that its passes wait for their own additions, and sorted the hops
by depth so that adjacent ones belong to different paths. That took 6.5 ms, and was reverted.

## A controller of 1,000 routers

CPU time of one slice of 105 routers with classes, in one simulation with static shares (seed 9412):

| Stage | Steady | While the slice is overloaded |
| --- | --- | --- |
| the estimate | 0.06 s | the same |
| the gain of a replan, after each later read | 0.05 to 0.2 s | up to 0.4 s |
| the solve | 0.3 s | 2.1 to 3.5 s |
| grants and plans, per phase | 0.045 s | 0.05 s |
| encoding 13 MB of plans | 0.016 s | the same |

With two round trips of 200 ms, a steady cycle therefore needs about 0.9 s. Overloaded, the two joint solves of the classes are over half of the time.
The first runs whenever 1% is lost, and its result counts only if it gains 1%. Skipping it after a rejection would shorten those cycles most, but we had no bound that proves it harmless.

## Round trips of a large message

Plain TCP sockets with BBR, through a TUN device that delays each packet by 50 ms. One run. Each cell has the round trips of a connection's first request, and of its fourth, 2 s apart.
"Tuned" has [the settings of the guide](../docs/guides/deployment.md#3-copy-the-directory-and-start-each-machine); they were not tried one by one.

| Request | MTU 1,500 | tuned | MTU 60,000 | tuned |
| --- | --- | --- | --- | --- |
| 40 kB, a plan of `backbone` | 2.5; 1.5 | 2.5; 1.5 | 1.0; 1.0 | 1.0; 1.0 |
| 130 kB, a plan of `fleet` | 4.4; 1.5 | 4.4; 1.5 | 3.0; 1.1 | 1.0; 1.0 |
| 400 kB | 6.1; 1.6 | 6.0; 1.6 | 6.1; 2.2 | 1.0; 1.2 |
| 12 MB, about a counter read of `fleet` | 12.6; 5.1 | 11.3; 2.3 | 20.2; 5.1 | 5.8; 1.6 |

At an ordinary MTU only the read gains. The nodes do not set `SO_RCVBUF` themselves: it disables the kernel's tuning, and `rmem_max` caps it at 208 KiB on many systems.
