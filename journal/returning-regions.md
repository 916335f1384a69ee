# Regions that return: reuse the solutions from before the outage

## The problem

In [the drill of 1,000 routers](fleet-drill.md), a returning region admitted nothing for 13 to 20 s, and the network needed 40 s to be within 1% of the optimum.
We blamed the scheduler's 8 s of collection, and a solve that shared the GIL with a busy event loop.

Three tools found the causes. Each figure in this section is from a single run on a busy machine.

- One real controller of `fleet` (seed 9412) beside modelled routers, on a virtual clock that its own CPU time advances. That script was not kept.
- `experiments.returning_region.namespaces`: 56 routers as processes in four network namespaces, with standbys. Its partition drops packets, and so also cuts controllers off.
- The logs of the demo on 22 machines, which have real round trips and no shortage of CPU time.

| Cause | Evidence |
| --- | --- |
| **A solve for a half-returned network is slow,** with or without an event loop. That network is overloaded, so the classes compete | the table below. With the drill's shifted traffic, 4 to 11 s |
| **A relay's bid for the outage gives the returning routers' shares away,** and its next two bids take longer than everything else | the table below. The relay then paused for up to 10 s between them |
| A controller replaces the channel to a returning router, which cancelled the open fence. The retry came 2 s later, and the campaign held back the whole slice's plans | on 22 machines: links up at 536.6 s, fence at 538.4 s, first plan at 539.4 s |
| A new cycle repeats the revocation. Each returning router aborted it and started another campaign | with returns spread over 28 s, the slice sent no plan for 14 s |
| TCP backs off during a partition, for connections and for data | in namespaces, a heal's links came up over 2.4 s |
| Each restarted router rebuilt the controller's link-state database, and each healed link scanned all down links | 2.3 of the loop's 7.0 s under the profiler; 0.9 s afterwards |

`python -m experiments.returning_region.solve_times`, for the forecast, on one core:

| Of the region's routers are down | None, first call | All | Half | A tenth | None |
| --- | --- | --- | --- | --- | --- |
| a controller's solve, s | 0.6 | 0.9 | **4.4** | 0.7 | 0.5 |
| a relay's bid, s | 5.3 | 2.9 | **10.6** | 4.3 | 3.3 |

## Options

The time is the median from the first router's start to a returning router's first plan, in the model, with 32 of the slice's 121 routers returning over 4 s.

| Option | First plan | |
| --- | --- | --- |
| Collect changes, then solve (281b5123) | 6.4 s | the model has no GIL contention, and no shares that lag |
| Solve as soon as waiting has lost 0.1 s of the traffic | **11.1 s** | the early solve is the slow one, and the right one waits for it |
| Roll out the result from before the outage instead | 3.5 s | chosen |
| Solve at once, as if every link were up | not built | it needs an estimate for routers that are out of service, and costs a solve more |

The earlier routings need no link state. An allowance is a fraction of the live capacity and scales with the slice's share, and a headend uses each path once its links are up.
If only a part returns, the others run as they did just after the failure, on local repair, until the solve that always follows. The reservation table limits these plans like any others,
and a bid only divides what is not retained. So neither adds a safety argument.

A relay does the same with its bid, but only if its solves are slow enough to lose 0.05 s of the traffic. It then starts no job until the return has paused for 2 s.
A region can also fail in steps of under 5%, each of which would replace the kept solution. So steps within 60 s count together.

## What each change gains

| Change | Alone |
| --- | --- |
| earlier routings | the table above |
| earlier bid | simulated, with bids of 8 s: 4 to 8 s after its return, a lender's router admits 45 of 45 Gbps instead of 1.5, and a borrower's 70 of 70 instead of 50 |
| a deferred repetition of the revocation | in the model, with returns over 28 s that cross a cycle's start: the median first plan comes after 16 s instead of 26 s, which is as fast as the routers return |
| the fence moves to the new channel | in namespaces, one run each: the return lost 40 Tb instead of 55, and the heal 27 instead of 29 |
| retransmissions every second; the loop's pause after a long pass; the cache of decoded advertisements | not timed alone |

## What 1,000 routers then showed

The drill ran with those changes (ef5eced1) on 227 machines. The throughput promise held, but only just: the cycles of the return and the heal carried 95.7% and 95.25% of central.
The heal came 1 s before a cycle's start. Its logs showed four more causes, none of which appears without round trips or slow solves.

| Cause | Evidence | Change |
| --- | --- | --- |
| The polls that had waited during the partition made their handshakes one after another, under the channel's lock. The fence was last | fences reached the other side 2 to 7 s late. In two slices the deposed instance therefore took over again | they connect together |
| A revoked router answered before flooding had reached it, so the controller forgot its generation | two further campaigns, each with a write on every router | not while a member has just reported it |
| The cycle's solve began with the partition's shares, took up to 12 s, and replaced the restored routings | one plan carried 19 of 67 Tbps | a result is superseded by returned shares too, and no solve starts for up to 6 s while they are missing |
| A restarted controller solved for the floor, and replaced the plans that its routers had resumed | 21 s, and 26 of 67 Tbps | its first result is discarded if the shares have grown by a quarter |

Each has a test that fails without it. None was timed alone, since this machine's kernel cannot add delay to a link.

## On few cores: no gain

`experiments.fault_costs --faults region-outage:22 region-cut:22 --cycle-seconds 30 --warm-up-seconds 15`: `backbone` as processes on 8 cores, while the other cores were busy.
281b5123 and 29600e62 alternated, and other changes landed between them. Seed 9421 had one earlier pair of runs, for a profile. A cell has the seconds until throughput stays within 1% of the optimum, and the lost Tb.

| Seed | Version | 45 routers stop | They return | They are cut off | The cut heals | Plans |
| --- | --- | --- | --- | --- | --- | --- |
| 9421 | old | 6.7; 94 | over 22; 3,091 | 12.7; 152 | 12.3; 1,512 | 5,217 |
| 9421 | new | 4.9; 70 | 14.5; 2,418 | 4.8; 58 | 18.3; 1,731 | 6,041 |
| 9422 | old | 12.5; 240 | over 22; 5,385 | 15.8; 425 | 18.5; 2,176 | 5,432 |
| 9422 | new | 8.6; 161 | 21.9; 3,630 | 12.8; 212 | 16.6; 1,976 | 6,625 |
| 9423 | old | 5.3; 55 | 15.7; 2,843 | 8.2; 84 | 10.5; 1,244 | 5,227 |
| 9423 | new | 4.4; 46 | over 22; 3,453 | 16.7; 249 | 16.4; 1,697 | 6,200 |

The ranges overlap in every column but the last. **The heal's median is worse, 16.6 s against 12.3 s, and routers get 16 to 22% more plans.** Here a solve is fast and the routers' CPU time is the limit,
so the further rollout may cost more than it gains. A relay already reuses its bid only if its solves are slow. The same condition for controllers is the next thing to try.

In namespaces, one pair of runs (seed 9431, before the changes for the heal) lost 52 Tb at the return with the old version, and 44 Tb with the new one. That comparison was not completed.

## Wrong guesses

- The GIL. The slow solve takes as long in an idle process.
- A returned slice's new relay continues its predecessor's loans, so we expected it to keep the small grant that ends its floor. No simulation showed that, and the change was dropped.
- The interim routings that are built on the event loop played no part: a slice with a valid result never builds them.

## What is left

- **A solve during a slow failure or return still takes 4 to 11 s,** and so does a cycle that starts then. An outdated solve cannot be cancelled.
- While routers keep failing, each restarts the revocation, which needs a cut that is 1 s old. In the model, a slice sent no plan for the last 10 s of a failure that took 25 s.
- A controller or relay that started during the outage has nothing to reuse. Neither has a slice that was drained or frozen meanwhile.
- At a heal, a router that hears of the later generation is `empty` until its next plan.
- The audit `random` still violates promise 5, in one run of each seed on 3 cores: 86.1% with seed 827 (87.9% before), and 94.5% with 929, whose other slices had 93.8% (91.8% before).
  We expected these to share the cause. But solves for 20 routers are fast, so reuse saves little there. In seed 827 the time goes to the grants and plans for one large returning router.
- On few cores the routers' CPU time is the limit. In a heal of `backbone`, no function has over 9% of it, and most routers stay on the floor for 8 s.

## The slow simulated return

One of three simulated returns of 45 sites (`benchmarks.failure_loss --seed 307 --count 3 --kinds region-outage --shard 2 3`) is within 1% of the optimum only after 61 s. We suspected the reuse of earlier solutions.
At dc6d7890 it takes 61.3 s both with the reuse and with `MIN_OUTAGE_FRACTION` infinite, so the cause is another. The return loses 696,000 Gb with the reuse, and 789,000 without.
The controllers' logs show where: from 5 s after the return one slice can plan only 74.8 of its 78.9 Tbps, and its shares do not change until 62 s, when those of all slices do.
So the relays' first bids after the return were short, and nothing asked for new ones. We suspect the returned routers' first readings, and did not confirm that.

At 28551a09 we repeated only the share protocol of that run, and routed each slice's true traffic inside its grants. Every slice carried 100.0% from 6 s after the return, so that shortfall did not recur. At 58979609 the benchmark itself is within 1% after 3.7 s, and its other two regions after 2.3 and 4.0 s. We did not find which change ended the shortfall, so its cause remains unconfirmed.

## The final source on 10 cores

Three clusters of `events` ran side by side on an otherwise idle machine, without an older version; [the benchmark page](../docs/benchmarks/recovery.md) has the table. The hypervisor withheld 250 CPU s.
Against the figures of 5f4c36b2, on other seeds and another day, a pause and a stop recover sooner. A return takes 14.3 s against 10.5 s, with 47,000 messages against 31,000, a cut 12.7 s against 4.6 s, and a full restart 17 s against 14 s.
281b5123 had the slow cut too, in the runs above, so that part predates the reuse of plans. We did not bisect either.
