# The drill of 1,000 routers

`python -m experiments.large_cluster` prepares nine cycles of 60 s of `fleet` (seed 9301), in real time, with classes and a standby per slice. Traffic shifts at 90 s,
23 links are cut at 130 s, and then come a power loss, a lost disk, a killed leader, three drained reboots of five routers, a region's outage and a region's partition.
Every figure of the drill is from a single run, and the fixes were found on this seed.

## On one machine

At 887d9316, as 1,024 processes on 32 cores beside some other work, the machine was saturated from the first fault on. The first cycle's rollout took 12 s and the second's 6 s. From the
fibre cut on, slices missed their plans, and the counters showed 27% of the traffic after the region's return. Routers used 9,300 CPU s and 48 GiB, and controllers 2,350 s and 13 GiB.
We ended its evaluation after six minutes, with one worker at 8.5 GiB.

## The question for more machines

One machine cannot tell whether the late rollouts come from its lack of CPU time or from the protocol. It also has no real round trips, no TLS and no real power loss.
So: with enough CPU time, does the drill keep the promises, and where does each process spend its time?

We guessed that six times the cores would do. They did not: TLS, hellos and the VMs' tunnels make a router cost 8 to 12% of a core, and the hypervisor withheld up to 40%.
So the second rehearsal had twice as many. It showed controllers that stall for 10 to 30 s, and a third of the same size asked whether their fixes end that.

| | First | Second | Third |
| --- | --- | --- | --- |
| commit | 00e0fc40 | 037dffb8 | 9112d303 |
| machines, and routers per core | 29; 5.2 | 53; 2.6 | 53; 2.6 |
| isolation (by leases), durability, overload | held | held | held |
| worst link | 99.8% | 99.8% | 99.9% |
| cycles 0 to 6, of central | 91.0 to 97.8% | 98.2 to 99.6% | 98.1 to 99.7% |
| cycle 7: the region's routers wait for plans, and the partition begins | 73.0% | 87.7% | 89.5% |
| cycle 8: the heal | 66.7% | 82.4% | 86.5% |
| cycle latency, p50 and p99 | 8.4 s, 38 s | 3.4 s, 25 s | 2.4 s, 16 s |
| lost in the heal | 14,000 Tb with the partition | 5,400 Tb | 4,000 Tb |
| `report` on 8 cores | 29 min | 8 min | 6 min |

No lease expired, so fallback was not exercised. Other changes landed between the runs, and the first had half the cores, so no column isolates one change.
Round trips were 50 to 200 ms. A power loss hit one machine, and so 42 or 21 routers. Restarted routers lose the end of their logs, so about 55 s of each run are unknown for some of them.

## What did not scale

| Work | Cause | Change | Alone |
| --- | --- | --- | --- |
| a plan while any site is unreachable | the backup paths were traced in Python, 340,000 per plan, holding the GIL. Beside a busy event loop a job took up to 39 s | array operations | 3.1 to 0.5 s with a region down; 4.8 to 0.3 s in a partition. The same policies and latencies |
| a controller's merge of a status | every status has up to 1,000 advertisements, and each change of the answering routers merged all 125 statuses again | compare with the last status by position; rebuild once per pass | see below |
| a reported step | each router's report filtered all 500,000 pairs, and estimated the gain | its own pairs; one estimate per pass | not timed alone |
| a refit with classes | it routed twice whenever an interactive path was dead, and selected each class's paths every time | twice only for live detours; cached | 9 to 18 ms became 5 to 8, with equal totals |
| reachability | a dozen callers each searched the graph at every change | one cached labelling of components | 3.7% of a router's time in a storm, before |
| `report`: the baselines | every move of a router's traffic was five solves, and a row of 4 MB | solve the 16 longest states, and bound the others by link prices; build rows on demand | the worst cycle of the run on one machine: unfinished after 6 min, now 10 CPU min and 3.9 GiB |
| `report`: the replay | every flap rerouted all 1,000 routers | only those that load the link | not timed alone |
| `report`: faults and floors | two passes over all links or faults per fault, and all shortest paths per event | indexes; a few searches | reading the history: 53 to 29 s |

The controllers' time for link state in the 65 s of the region's outage and return was 14.4 s in the first run and 6.0 s in the second, which had sets of object IDs.
We expected those sets to be enough, since they run in C. But each still cost 0.3 ms per status, and a drain makes every router push one.

## What is left

1. **Returning routers admit nothing for 13 to 20 s,** which is the whole violation. After a region's return, or a heal that revokes one side, they are empty until their next plan.
   Their links come up over 10 s, the scheduler collects those changes for its full 8 s, and a solve beside a busy event loop takes up to 9 s more. The routers that have already
   returned could get their last routings meanwhile, as they do when no result is usable.
2. **A controller's event loop is the limit in large events.** In the heal it decodes every advertisement again, since its cache holds one version per origin and the two sides differ.
   Otherwise a third of its time estimates gains. Interim routings are still built in Python on that loop.
3. **After the shift the network stays at 98.8 to 99.2% of the optimum,** so "within 1%" is met only at times, and the shift's own cycle carries 97.4%. [A later entry](shift-on-the-fleet.md) has the causes.
4. **A cycle takes 2.4 s,** of which the read and the solve are about one and the two phases the rest.
5. Ten routers exceeded 128 MiB, the largest at 156. The busiest used 28% of a core.
6. False timeouts, from the hypervisor's pauses, still start replans. In the first run there were eight per second, and each held the scheduler's collection open.

## For the run on 1,000 machines

- Compiling takes a minute per machine. Copy the cluster directory first, and then set `epoch_s` in each copy of `run.json`.
- Give each controller two cores, and each relay two. Keep the replayers outside the regions.
- The logs are 2.6 GB, and `collect` took 19 s from 53 machines. Release the others before `report`, which needs 13 GiB with nine workers.

## A caveat on the ratios

After the third run, a second reader found that the bound for unsolved states was wrong while a controller was down, in both directions. The logs were gone by then, so the cycles with a killed leader or a region down were not evaluated again.

## Without faults on one machine

This is not the drill: `fleet` (seed 9473, not used before) has no classes, standbys or faults, and runs for two cycles of 60 s as processes on 32 cores of an AMD EPYC virtual machine that ran nothing else.
[The benchmark page](../docs/benchmarks/scaling.md#1000-routers-on-one-machine) has the commands. The versions alternated, and these are all runs, in their order.
The machine's busy time was sampled from `/proc/stat` every 0.2 s; a cycle has 1,920 CPU s.

| Version | Of the optimum; in the worst cycle | p50, s | p99, s | CPU s of routers; controllers; replayers | Busy CPU s in each cycle | Of the cores: both cycles; the last | GiB | Stop and evaluation, s | CPU s withheld in each cycle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 887d9316 | 93.25%; 86.69% | 6.57 | 8.47 | 2,412; 149; 42 | 1,117; 1,080 | 57%; 56% | 27.1 | 37.2 | 7; 14 |
| fbe4453b | 99.62%; 99.38% | 4.13 | 5.49 | 2,040; 101; 28 | 837; 919 | 46%; 48% | 27.7 | 25.2 | 3; 1 |
| 887d9316 | 99.65%; 99.48% | 6.34 | 12.41 | 2,777; 131; 35 | 1,023; 1,499 | 66%; 78% | 26.9 | 31.6 | 20; 70 |
| fbe4453b | 99.62%; 99.41% | 6.75 | 13.64 | 2,759; 127; 39 | 921; 1,573 | 65%; 82% | 27.8 | 26.9 | 27; 43 |
| 887d9316 | 99.47%; 99.11% | 6.16 | 7.69 | 2,316; 122; 37 | 1,001; 1,036 | 53%; 54% | 27.2 | 28.7 | 4; 1 |
| fbe4453b | 99.66%; 99.48% | 5.92 | 9.36 | 2,272; 115; 36 | 870; 1,125 | 52%; 59% | 27.8 | 26.4 | 2; 1 |

Durability and overload held in every run, and isolation and fallback were not exercised. Throughput held except in the first run of 887d9316, whose first cycle carried 86.7% of central.
That run's cause was not examined. The third run of 887d9316 printed a `ConnectionResetError` from a child process, and still completed with status 0.

The ranges of the two versions overlap in p50, p99, the nodes' CPU time and the use of the cores, so **these runs show no gain in them**. The first cycle uses less CPU time, the evaluation is faster, and memory is 0.7 GiB higher.
Routers use 94% of the nodes' CPU time. In every run of fbe4453b the second cycle used more CPU time than the first and had the slowest rollout. [The cause was a feedback loop](lease-requests.md) in the emulated data plane.

## The question for 1,000 machines

One machine saturates, and on 53 machines each core had 2.6 routers, a power loss hit 21 routers at once, and neighbours often shared a machine.
The question that remains: with a machine and a core for each router, so that every link crosses the network and every router fails alone, do the five promises hold, and how long do a cycle and each recovery take?
No smaller cluster gives each of 1,000 routers its own machine. The commands are rehearsed first on a small network, with one router on each of about 20 machines.

The drill now has 14 cycles. A fault takes up to 30 s to reach 1,000 machines, so the region's outage lasts 40 s, and the partition lasts 45 s and begins a cycle later.
At the end both controllers of one slice stop until their leases have expired, since no rehearsal exercised the fallback.

The request for 1,000 machines was refused: clusters of more than 500 were not available. A machine for each router is therefore out of reach.
What fewer machines can still answer is the same question with a core for each router. We ask for about 230: five routers of different sites on five cores, and a machine of its own for each controller
and for each router that loses power alone. Up to 256 machines, a fault reaches all of them at once and the network adds no delay to the first packet after a pause, so 500 would measure recovery less well.

## On 227 machines

The rehearsal ran the demo on 22 machines at 281b5123, and held all five promises. The large run used `fleet` with seed 9517, which no fix had seen, at ef5eced1.
Every machine had the TCP settings of [the deployment guide](../docs/guides/deployment.md) for long round trips, and packets of up to 60,000 bytes. The hypervisor withheld a quarter of the CPU time that the machines asked for.

All five promises held, the throughput promise by a quarter of a point. The commit has the fixes for [returning regions](returning-regions.md), but the cluster and the drill differ from the rehearsals' too, so this does not show what they gain alone.

| Cycle | Event | Of central | Slowest of the cycle's own rollouts |
| --- | --- | --- | --- |
| 0 | the start | 99.62% | 3.4 s |
| 1 | the shift | 100.06% | 1.6 s |
| 2 | 27 links cut and repaired | 99.87% | 1.5 s |
| 3 | ten machines lose power, one of them with a relay | 99.64% | 1.5 s |
| 4 | a lost disk, and a killed controller | 99.97% | 1.6 s |
| 5 | three drained reboots | 99.63% | 1.7 s |
| 6 | 257 routers and four controllers lose power, and return | 95.73% | 24 s |
| 7 | | 99.41% | 22 s |
| 8 | a region is cut off | 99.26% | 1.6 s |
| 9 | the heal, which came at the cycle's start | 95.25% | 15 s |
| 10 to 13 | a slice without controllers falls back, and they return | 99.69 to 99.93% | 3.6 s |

Of the returned routers, 119 had new plans 3 to 4 s after their start, where the rehearsals took 13 to 20 s. The other 138 were a whole slice, which resumed its stored plans.
Its restarted controller solved for 21 s on shares that had since grown, and installed plans for 26 of its 67 Tbps for a second. The heal still lost 1,774 Tb, and the controllers' logs showed why:

- In two of the three slices that had a leader on each side, one yielded at the heal, the other did not take over, and the first led again after 7 to 8 s.
- The cycle's solve began with the shares of the partition. It ended 3 to 12 s later, and replaced the restored routings: one slice then had plans for 19 of its 66 Tbps.

Two routers also kept their old traffic for one row. Eight siblings had returned within 0.2 s, each return moves the site's traffic, and an emulated router held only eight changes ahead.
The replayer paces them by its own clock, which we infer was 0.1 s ahead. The limit is now 256.

The killed controller of cycle 4 was a standby, because the slice's second controller had won the first election. The region's outage did kill leaders.
A power loss here kills the programs and drops unsynced writes, but the machine then resets connections, so neighbours notice it sooner than a real one.

## The question for a second run

The throughput promise held by a quarter of a point, and [the three causes](returning-regions.md) were then fixed in the transport, the elections and the controller. Those fixes have only scripted tests:
one machine has no round trips and saturates at this size. Do they give the heal a margin, and do they break nothing at 1,000 routers? The second run keeps the seed, the machines and the times of the first, so that the two compare.
A smaller cluster would change the CPU time per router too.

## The second run

At e9775738, which has other changes too, among them more frequent reports of steps in traffic. The hypervisor again withheld a quarter of the CPU time, and the machines were new ones.

| | First | Second |
| --- | --- | --- |
| promises | all five held | all five held |
| the region's outage and return, of central | 95.73% | 96.57% |
| the heal's cycle | 95.25% | 96.28% |
| the worst other cycle | 99.26% | 99.38% |
| lost in the outage; the return; the heal | 620; 932; 1,774 Tb | 407; 867; 1,376 Tb |
| cycle latency, p50 and p99 | 1.24 s, 20.5 s | 1.29 s, 4.8 s |
| plans per router and cycle | 14.9 | 17.3 |
| discarded changes of traffic | 20 | 0 |

These are single runs, and the heal came 1.5 s later in the second: just after the cycle's start, not just before it. That alone may explain part of the lower p99.
The controllers' logs do show that no slice changed its leader twice, in the three that had two leaders. The restored routings were still complete only 5 to 7 s after the heal in those slices, against 1.4 s in one with a single leader.
That wait, in which the winner must fence the other side, is the next thing to shorten. In the heal's cycle the routers' counters show 92.5% of the offered traffic and the replay 94.7%; we did not trace the difference.

## The question for a short drill

With a core per router the routers use 6% of it, and a region's return still takes 40 s. The earlier runs kept no times of the stages, so the causes are guesses from the code.
Which wait or computation is on the critical path of the outage, the return, the partition and the heal? One machine has no round trips and saturates at this size, and fewer routers have fast solves.
So `prepare --short` has only those four events, in six cycles, on the same number of machines. `instrumentation/` records when each core's state changes. The commands are rehearsed on the demo first.

## The short drill

At 41c96333, with seed 9703, on 219 machines: five routers on five cores, and four cores for each controller. Round trips between the regions were 50 to 200 ms.
The hypervisor withheld a third of the CPU time that the machines asked for, and a router used 6% of its core. It is one run.
Throughput stayed within 1% of the optimum 23, 70, 19 and 47 s after the four events. The worst cycle carried 95.9% of central, and the cycle's p99 was 4.3 s.

We had expected the chain of waits for quiet, and flooding. Flooding took 0.3 to 0.5 s, and the rate limits were back 11 s after the return and 6 s after the heal. The rest of the time went to late solves.

| Event | On the critical path | Seconds |
| --- | --- | --- |
| outage | `liveness.HOLD_TIME_S`: the machines reset their connections, and a closed stream waits for a restart. A silent neighbour takes 0.7 s | 3.3 |
| | `REVOCATION_DELAY_S`, a solve beside the campaign, and two phases | until 7.6 |
| | each relay solved two or three times in a row, for up to 8.5 s, and controllers replanned after each transfer | until 17 |
| return | `HealChecks` held the links until the last router had synchronized, although 90% had at 3.1 s | until 4.3 |
| | restored routings waited for the slice's last fence | until 5.8 |
| | the leader of 114 returning routers ran no pass for 4.3 s, so the restarted controller deposed it. It had queued five polls per router, each with a handshake and a whole status. That cause is from the code, not from a profile | until 10.3 |
| | solves that began with the outage's shares or links took 4 to 8 s, and their results lowered the restored rate limits: 130 to 109 Tbps in one slice | until 33 |
| partition | the first solve began before `RouterMonitor` had the disconnected routers, and was wasted. Standbys on the other side led after 6.2 to 7.2 s | until 7.5 |
| | two bids in a row; a new relay's first one took 4 to 6 s | until 20 |
| heal | in slices with two leaders, the loser's routers were revoked at once, and the winner sent no plan until it had fenced them. One slice fell from 44 to 3 Tbps | until 4.6 |
| | bids that began in the half-healed network took 5 to 12 s, and twice over 20 s. One then lowered its own slice's limits from 110 to 96 Tbps for 17 s | until 45 |

A cycle without faults took 1.25 s: a solve of 0.2 to 0.35 s, or up to 1.4 s in the two overloaded slices, and two phases of 0.25 to 0.5 s. The standby won the first election in four slices, and is a region further from its routers.
Such a cycle carries 99.2 to 99.4% of the optimum. So a change of traffic or a false timeout can restart the clock of a recovery, and eight groups of false timeouts came in six minutes.

## The question for the run after the speed-ups

Solves are now faster and can be cancelled, returning routers get plans one by one, and a large cut heals as one change. Those changes were measured on one machine, without round trips.
What are the four recovery times now, and do the five promises still hold? The run repeats the 14 cycles on 227 machines, with a seed that no change has seen.

## After the speed-ups

At 6df69607, with seed 9784, on 227 machines and with the trace of `instrumentation/`. **The throughput promise was violated:** the cycle with both the partition and its heal carried 92.5% of central. The other four held.
**No target was met, and these runs show no gain in the recovery times.** Each column is one run on its own seed and machines, so none isolates the changes. We did not run the old code on this seed.

| | Target | e9775738, seed 9517 | 41c96333, short, seed 9703 | 6df69607, seed 9784 |
| --- | --- | --- | --- | --- |
| withheld of the CPU time asked for | | 25% | 33% | 47% |
| stays within 1% of the optimum after the outage, s | 5 | 23 | 23 | 21 |
| the return | 8 | 40 | 70 | 41 |
| the partition | 5 | 13 | 19 | not in its 45 s |
| the heal | 6 | 29 | 47 | 52 |
| lost in the outage; return; partition; heal, Tb | | 407; 867; not kept; 1,376 | 300; 1,227; 402; 1,378 | 260; 929; 385; 1,878 |
| the cycle of the outage and return, of central | 99% | 96.6% | 95.9% | 96.9% |
| the cycle of the heal | 99% | 96.3%, without the partition | 96.1% | **92.5%** |
| cycle latency, p50 and p99, s | p99 1.5 | 1.3, 4.8 | 1.2, 4.3 | 1.6, 4.7 |
| a relay's solve after an event: slowest, s | | | 23 | 5.6 |
| plans per router and cycle | | 17.3 | 19.0 | 15.1 |

The outage counts from the power loss, and includes the 3 s for which a neighbour waits after a reset connection. On this seed a cycle without a large fault carries only 99.0 to 99.4% of the optimum.
So each change of traffic ends below 99%, and the four times mostly measure that margin: even a standby's return, at 285 s, has 16 s. Nine tenths of the avoidable loss had stopped 3.6 s after the outage and 9.4 s after the partition.

    python -m experiments.large_cluster.stages DIRECTORY RUN/timeline.tsv 369.9 410 485.2 530.7

Seconds until half, 90% and all of the routers concerned had finished, in the short drill and in this run:

| Event | Stage | 41c96333 | 6df69607 |
| --- | --- | --- | --- |
| outage | neighbour lost | 3.4, 3.5, 3.8 | 3.4, 3.7, 4.2 |
| | election won | 5.9, 6.4, 6.4 | 6.9, 7.0, 7.0 |
| return | process started | 1.3, 1.8, 2.3 | 1.6, 2.1, 2.5 |
| | synchronized | 2.6, 3.1, 4.3 | 3.1, 3.6, 4.6 |
| | links up | 4.2, 4.5, 5.6 | 4.5, 4.7, 6.5 |
| | admits traffic | 5.9, 10.3, 10.4 | 4.7, 5.1, 6.3 |
| | has all grants | 7.5, 7.5, 7.6 | 8.7, 8.7, 8.7 |
| partition | neighbour lost | 0.8, 1.0, 1.2 | 0.4, 0.6, 0.9 |
| | election won, for the routers outside the region | 6.3, 7.2, 7.2 | 5.0, 6.8, 6.8 |
| heal | the region's links up | 1.1, 1.4, 2.5 | 1.4, 1.5, 5.5 |
| | its first fence | 0.4, 2.1, 2.9 | 5.1, 5.5, 5.8 |
| | its first plan | 3.3, 4.7, 5.7 | 6.3, 7.6, 7.8 |
| | has all grants, outside it | 3.0, 3.1, 3.2 | 6.6, 6.6, 6.7 |

The return's rows are not alike: in this run one slice lay wholly in the region. It resumed its stored plans, but on the floor, so its rate limits were 3 of 77 Tbps until the grants came at 8.7 s.

### Why the heal violated the promise

Three slices with 240 Tbps of the traffic had a leader on each side. The losers yielded, and their routers were revoked, within 0.5 s. The winners' first fences reached the other side after 2.5 to 5.8 s, and most were refused once for their `previous_election_id`.
In two slices the loser took over again meanwhile, after 5.0 and 5.6 s. So first plans came after 6.1 to 7.4 s, and until then those slices had rate limits of about 130 Tbps. The heal came 9 s before the end of a cycle that had already lost 385 Tb, and whose optimum was low.

**We did not establish why the fences were late.** The winners' event loops ran no pass for up to 3 s, on the busiest hosts of any run, and one solved beside its campaign, which is new. 18 false timeouts came 3 s after the heal.
We suspected the new limit of one open poll per disconnected router, but by the code it had ended 1 to 2 s after the heal. The first run on 227 machines had the same symptom.

### What stands in the way

With a core per router, a limit is one detection, a relay's solve and a transfer beside a campaign, a controller's solve and two phases: about 4 s with today's solves of 0.6 to 1 s, and 7 s after reset connections. A return adds 3 s for the start and synchronization.

1. **A heal revokes one side before the winner can send a plan.** Restoring that side's routings first, or keeping the loser from taking over while the winner campaigns, would remove most of the heal's loss.
2. **The margin of the steady state.** A recovery cannot stay within 1% of the optimum while quiet cycles barely do.
3. **Rollouts follow each other.** A cycle's median rollout takes 1.4 to 2.3 s, and each replan goes to all routers of the slice in two phases. A router's median use of its core is 5%, and a controller's 32%.
