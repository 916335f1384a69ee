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

## What is left

The time target is missed, and the profile is flat. Decoding the tables takes about a third, because it happens twice: the first pass must finish before clock
offsets and faults are known. The next step is a refit whose version and kind can be read without its arrays, and then a compiled decoder.
