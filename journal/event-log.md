# Event log format

## Problem

Every forwarding change is logged whole: 24 KB each on `backbone`, and over 150,000 a day. Logs must survive kills,
torn tails and full disks. Evaluation reads them in parallel, one range of cycles per worker.

## Options

Mean bytes per event, without the 29-byte header, from a `backbone` run of processes
(`experiments/event_log_compression.py`):

| Event | Plain | zlib | zstd | One zstd stream | zstd on the previous event of the type |
| --- | --- | --- | --- | --- | --- |
| `ForwardingChanged` | 23,738 | 9,008 | 9,938 | 2,809 | 3,359 |
| `DemandEstimated` | 360,120 | 70,420 | 72,643 | 64,339 | 63,667 |
| `LinkLoadChanged` | 1,358 | 663 | 666 | 188 | 204 |
| `PlanSent` | 90 | 99 | 99 | 32 | 37 |

One stream is 16% smaller on policies. But one damaged byte loses the rest of it, every worker would decompress
everything before its range, and each of a simulation's thousand writers would hold a compressor.

## Decision

Each record is compressed against the previous one of its type, with a keyframe every 64. A reader skips types and
old records by their headers, and damage costs at most the records up to the next keyframe. Estimates are rounded
to 10 significant bits first (included above); the 0.1% error is small against 6% of counter noise.

A writer never repairs the file: a reader finds the next valid record after a torn one. On a full disk the writer
buffers 4 MiB before it drops records, so a short outage loses nothing.

## Smaller records

Release 0.3 wrote 16 MiB per `backbone` cycle, and the target is 4. The floor is the information that changes. A refit has 170 new rate limits
and about 200 new weights, or 0.6 KB at the precision that the headend needs. An estimate has 30,000 rates with 6% of noise, about 7 bits each,
or 26 KB. These are the mean bytes per record, with the header, from re-encoding the logs of ten routers and one controller of a
run of processes (seed 101, five cycles of 12 s). Each row adds to the one before it.

| Encoding | Table | Refit | Estimate | Reading | MiB per cycle |
| --- | --- | --- | --- | --- | --- |
| format 2 | 3,948 | 1,290 | 65,177 | 305 | 15.6 |
| a plan with equal paths is a refit too | 5,800 | 1,427 | 65,177 | 305 | 15.6 |
| narrow types, increments for offsets, readings in single precision | 3,873 | 1,427 | 64,817 | 191 | 13.7 |
| the headend rounds its rate limits down to single precision | 3,148 | 885 | 64,817 | 191 | 10.4 |
| **refits and estimates as bytewise differences, in four byte planes** | 3,148 | 685 | 32,479 | 191 | 9.0 |

The second row saves no bytes, but halves the tables whose paths a reader must decode and check. These gained nothing or too little:

- Differences for every type. Readings grew from 191 to 262 bytes, and shares from 234 to 290, because most of their values repeat.
- XOR in place of subtraction: 703 against 693 bytes per refit, and 35.5 against 33.9 KB per estimate.
- One zstd block per byte plane, for a Huffman table each: 747 bytes per refit.
- Rate limits of 16 bits: 542 bytes per refit, but a limit could then fall below the demand that it was fitted to.

The rest must come from fewer plans and refits.

## Near the entropy

We re-encoded a later run of processes with link failures. A refit changes 147 weights and most of its 177 rate limits. These are mean bytes without
the header, of 15 routers. None of the encodings was kept, because each saves under a tenth of the log for a longer decoder or a slower writer.

| Part | Today | Tried |
| --- | --- | --- |
| a refit | 804 | 781 as zigzag differences of words; 735 with a bitmap of those that are not 0 |
| a table's weights and limits | 2,004 | 1,694 with such a bitmap and byte planes |
| a table's paths, of which 91 in 750 are new | 998 | 872 at zstd's level 9, in three times the time; 953 against the last four tables at level 5 |

Most of a limit's bits are noise in its headroom, which every refit grows anew. So the headend now rounds a limit down, but never below its
traffic. That answers the objection to limits of 16 bits above. The policy records of all routers, in MiB per cycle:

| Significant bits | 24 | 16 | 12 | **10** | 8 |
| --- | --- | --- | --- | --- | --- |
| MiB | 6.17 | 5.53 | 5.41 | 5.26 | 5.00 |

Ten bits cost 0.06% of the sum of the limits. `fluctuation` and `demo-step` (seed 101) print the same throughput and churn as before.
