# An evaluation that streams

## Problem

The [run on 1,000 machines](thousand-machines.md) got no verdict: a worker needed 8.8 GiB and over 170 s for one cycle. It decoded every table of its cycles
before it replayed them, and the parent held every plan record of the run. The targets are 30 s and 2 GiB per cycle and worker.

That run's logs are lost, so `benchmarks.evaluation` builds similar ones from a simulation. With release 0.3 a cycle has 64,000 tables, 14,000 of them with new
paths, 31,000 changes of shares and 300,000 link readings.

## The floor

This is an estimate. Decompressing 2 GB takes 2 s. Visiting the 5,000 weighted hops of each table at 2 ns takes 0.7 s, and 500,000 records at 3 µs of Python
take 1.5 s. So the floor is about 5 s for a single pass.

## What changed

| Change | Effect |
| --- | --- |
| The routers' logs are merged by time, with one table of each in memory | 5.6 to 1.6 GiB, for two cycles |
| A reader maps its file once per 64 KiB of records | 3,000 readers hold no descriptor |
| A log's frequent events go to a temporary file, and the checks load one log at a time | 0.3 MiB more per `backbone` cycle |
| A fault updates the state, instead of building it again | A fault's start or end no longer costs 0.3 s |
| Drops are solved only on congested arcs, and only for slices whose drops are inexact | An overload no longer forwards all traffic again at each change |
| One slice's values of an arc are adjacent, and the sums are updated in place | The replay fell from 31 to 23 s per cycle in two profiles |
| A router logs readings every 5 s during a change, not every second | Readings had been a quarter of the profile |

Reports on stored runs of `backbone` and `demo` agree with release 0.3 to a millionth, except for drops in mode `lp`, which differ by at most 0.0004 Gbps.

CPU seconds and memory for one cycle, with start-up, on an idle machine; the median and range of three runs:

| Logs | Release 0.3 | Now |
| --- | --- | --- |
| release 0.3's plans, a reading per second, run alternately | 93 (73 to 93) s, 3.4 GiB | 59 (59 to 70) s, 1.3 GiB |
| today's plans, a reading every 2.5 s | | 49 (47 to 49) s, 1.4 GiB |

## What did not help

- Disabling the garbage collector, a larger `malloc` threshold and huge pages: 83, 84 and 84 s against 78 s, side by side on a busy machine.
- Checking windows of the history, or thinning it to its unusual records, was rejected on paper. Each check would need its own rule for the window's edge,
  and a wrong one would hide a violation. With temporary files every check still sees whole logs. The price is memory for one slice's plan records.

## Second attempt: cycles with large faults

A cycle with a power loss and a partition has 222,000 tables, 30,000 of them with new paths, and 108,000 changes of shares. A table has 1,000 policies
and 8,400 weighted hops, and loads 2,000 arcs. Its estimated floor is 40 µs: 20 for zstd, and 20 for the hops and arcs. That is 9 s per cycle.

These logs were hard to get. After five minutes the simulator was 0.08 s into the flood of the power loss, so we delivered advertisements in batches
every 0.1 s. The share protocol then still took 28 CPU minutes for two cycles, on one core.

| Change | Effect |
| --- | --- |
| One network state per cycle instead of one per traffic row, records instead of columns, and a short path for an entry within its share | 40 to 32 s for one ordinary cycle, in single runs on a busy machine |
| A refit's kind and version are in a skippable zstd frame of 18 bytes | The first pass decompresses no refit; not timed alone |
| A running maximum of the shares within the clock skew | Its part of the profile fell from 18 to 7 s, but the total did not change measurably |
| The routing kernel allocates nothing | 214 to 196 s for two cycles with large faults, side by side; `malloc` had been 14% |
| The parent keeps only digests of the safe plans, and a worker no replaced table | 1.7 to 1.4 GiB |
| `verify` solves the central baseline inside the worker, without the optimum | A cycle that loses over 5% is replayed once, not twice |

| Logs | Before | After |
| --- | --- | --- |
| one ordinary cycle; three runs each, alternately, on an idle machine | 49 (46 to 52) s, 1.3 GiB | 38 (37 to 39) s, 1.1 GiB |
| large faults, per cycle; one run each, side by side on a busy machine | 138 s, 1.8 GiB | 95 s, 1.4 GiB |

The reports of 12 stored runs agree to a millionth, except for one event's avoidable loss in mode `lp`, which differs by two millionths.

These did not help:

- Routing only the policies that a refit changes. It changes 77% of them, so we did not build this.
- Merging a table's old and new arcs, to visit each once: 74 µs against 63 µs for two passes.
- Sorting the paths by length, against branch mispredictions: 47 against 53 µs per table, which is about 1% of the total.
- Decoding 4 tables and 16 changes of shares of a router at a time: 197 against 196 s.

## What is left

The time target is missed for a single cycle, and by a factor of three with large faults. There, decoding takes 40% and the replay of the tables 27%.
A table takes about 1.6 times as long in order of time as with a warm cache, because each change belongs to another router. Replaying one slice at a time
would keep a 32nd of the data in use, but the arcs' sums would then need a second merge.

## Third attempt: thousands of link events

The drill with 250 routers (seed 9411), as processes on six cores, collapses: links flap all the time. Its report took over four minutes, and the work for each event grows with the network.
We tuned on these logs and had no others. 281b5123 and 36d2f2a0 alternated, with six workers on a busy machine:

| | Wall time, s | CPU s | Largest process, MiB |
| --- | --- | --- | --- |
| before | 255, 260, 270 | 661, 658, 668 | 686 |
| after | 133, 142, 139 | 478, 508, 507 | 607 |

The verdicts are equal, and the cycles' throughput and baselines agree within 0.03%. The parts below are CPU seconds in single profiles, in which unchanged code varied by a quarter.

| Change | Before | After |
| --- | --- | --- |
| The conditions at one time come from arrays of the faults, not from a loop over them | 55 | 19 |
| No solve of a class's optimum if the central baseline delivers all of its connected traffic | 71 | 20 |
| A link event reroutes only the headends on that link, and keeps the other drops. Latencies follow every 0.2 s | 126 | 81 |
| An event is measured on its own part of the timeline, in the parent process | 35 | 22 |
| Unsolved states within 0.2 s share a bound, if they connect the same routers | 48 | 47 |
| A further pass for an uncertain verdict keeps the solved states | not timed alone | |
| One job per cycle, the most eventful first. Nine cycles on six workers had been five jobs | a third of the wall time, by subtraction | |

These failed:

- **Solving only the states that last 1% of a cycle.** The looser bounds left verdicts uncertain, so cycles were solved again with four times the states: 329 s for the baselines against 226.
- **Sharing a bound across changes of connectivity.** It cut the bounds to 13 s, but raised a cycle's central baseline by up to 2.7%. With the restriction it gains nothing on these logs, where routers are cut off constantly.
  It should where a region's links return one by one, but we did not measure that.

The solves are now 35% of the time, and the replay a quarter. On the logs of 1,000 routers `verify` takes 54 CPU s per cycle, five times its target and six times the floor above.
It takes as long as `report` on 8 cores, presumably because one cycle decides both. Dividing a cycle among workers is the next step. A check still holds one whole log in memory.
