# Repeating the run on 1,000 machines

The [first run](real-machines.md) lost its first cycle to a late start, had 18 routers above 100 MiB, and predates
[witnesses and the rebuilt ledger](rolled-back-stores.md). Witnesses add a round trip to every acknowledgment and an
exchange to every heal, and loopback cannot show what those cost. So we ran it again, at commit a57135d, with the
epoch 160 s ahead. Its figures are [below](#figures-of-the-second-run).

| Measure | First run | Second run |
| --- | --- | --- |
| cycle p50 and p99 | 2.0 s, 6.3 s | 1.2 s, 3.8 s |
| the cycle of the heal, of central | 95.0% | 96.8% |
| its slowest rollout | 9.6 s | 5.4 s |
| routers above 100 MiB, and the largest | 18, 176 MiB | 1, 104 MiB |
| deliveries by the counters, of the replay | 93.7% | 100.1% |

These are single runs on different VMs, with different fault times, so no row isolates one change. The second run deleted a
controller's store instead of replacing its machine. We had feared that the exchange would slow the heal; any such cost is
smaller than what the other changes gained. A heal still causes about nine
replans per slice, and a hold-down timer is the next thing to try.

## Figures of the second run

One run, [started from an inventory](../docs/guides/deployment.md) with mutual TLS: seed 101, 14 peak cycles of 30 s.
Each machine ran one router and received only its own nodes' files, except the four that distributed them.
964 machines had one core; 32 had two and also ran a controller; four larger ones also ran the replayers.
Four regions had round trips of 50 to 250 ms and 0.1% packet loss. These were VMs joined by tunnels, whose
processors differ in speed by up to a factor of two.

| Cycles | Fault | Of central | Slowest rollout |
| --- | --- | --- | --- |
| 0-1 | none | 99.1-99.2% | 4.3 s, from cold |
| 2-3 | 24 routers' disks capped at 20 IOPS | 99.1-99.2% | 3.2 s |
| 4 | power loss on those routers | 97.9% | 4.0 s |
| 5-6 | a router's disk full; a clock stepped by 10 s; power loss on a controller, and its store deleted | 99.2% | 4.0 s |
| 7 | a region of 250 machines cut off | 99.0% | 11.9 s, abandoned |
| 8-11 | still cut off | 98.9-99.1% | 4.7 s, abandoned |
| 12 | the region returns | 96.8% | 5.4 s |
| 13 | none | 99.2% | 2.2 s |

| Measure | Target | Result |
| --- | --- | --- |
| throughput, of central | 95%; the aim is 98% | 98.9% |
| worst link | 100% | 98.2% by the replay, 97.3% by the routers' counters |
| cycle latency | p99 at most 10 s | p50 1.2 s, p99 3.8 s |
| controller, peak resident | 2 GiB | 711 MiB |
| router, peak resident | 100 MiB | **missed** by one router, at 104 MiB; the median is 73 MiB |
| promises | all five | held, over 73,079 acknowledged plans |

- **The slowest rollouts** follow mass changes of link state. Such a cycle has four to nine replans per
  slice, and most of the time passes before the plan is ready (4.7 of 5.4 s), not in the rollout.
- **Throughput** is from the replay of the logged policies. The routers' own counters total 100.1% of it,
  though on single links they differed by up to 31% of capacity.
- **A router's memory** grows with the flows that cross it: 92 MiB for the largest hub's 33,000, and 121 MiB for 150,000
  (`uv run python -m benchmarks.router_memory DEPLOYMENT`).
- Isolation was checked by leases, without a reference run.
- `geltrun status` took 9.7 s. `geltrun report` took 4 minutes on 8 cores for 2.4 GB of logs.

## The third run, with dynamic shares

It ran commit ab34d9f. Of two
rehearsals, 32 machines of 8 cores lacked CPU and collapsed; 125 machines of 7 cores were healthy and followed a step in
demand in about 15 s.

The run has no report, and must be repeated. We made two mistakes:

- We started the nodes at the epoch, which invalidated cycle 0. The epoch must be at least 160 s ahead.
- We left too little time for the evaluation. `geltrun report` started five workers in 31 GiB and ran out of memory, because
  its estimate ignored the size of the logs. It now counts them, by a factor fitted to this one run. A second attempt with two
  workers had finished one cycle of five when we released the machines, and the logs with them.

A router's CPU time and memory are the only targets that the run measured.

### Figures of the third run

One run, [started from an inventory](../docs/guides/deployment.md) with mutual TLS: five cycles of 120 s in real time, with
30 s rows and round trips of 90 ms. Each VM ran one router. 968 had one core, and 32 larger ones also ran a controller and
a replayer. Traffic shifted between slices at 60 s, a group of 30 links was down from 155 to 275 s, and 250 machines were
partitioned from about 308 to 428 s.

| measure | result |
| --- | --- |
| delivered, of offered, by one `geltrun status` at 155 s | 99.6% of 2,581 Tbps |
| worst link in that sample | 99.2% |
| a router's peak memory: median, p99, largest | 80, 130, 134 MiB; 16 routers above 128 |
| a router's CPU time in 600 s: median, largest | 33 s, 103 s |
| largest controller | 735 MiB |
| event logs | 6.4 GiB |

**This run has no verdict on the promises, on throughput against central or on settling times.** `geltrun report` did not
finish: without baselines a worker needed 8.8 GiB, and 170 s for the first cycle. The nodes also started late, so cycle 0
began at the floor shares and delivered 11% at 12 s.
