# Files as people export them

## Problem

On a 48-site inventory the importer refused the headers, counted a decommissioned circuit, gave every
link of a GML map 1 ms, and refused a traffic file for one missed poll. The silent errors had one
cause: a column that the importer did not know was dropped without a word.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Headers | only a mapping option; only synonyms; both | Both, in one table for CSV columns and graph attributes. Two synonyms of one field (`Commit Rate`, `Port Speed`) are an error, and every ignored column is named |
| Circuit out of service | keep it with capacity 0; leave it out | Leave it out. Capacity 0 keeps row numbers, but a retired site would then need a router. Circuit IDs replace row numbers |
| Unknown status | count it; drop it; refuse | Refuse. Either guess changes the capacity |
| Unequal directions | the smaller capacity; both capacities | Both. The control plane already works per arc, so the change is in `Topology`. The smaller would report 80 Gbps where 100 fit. Such scenarios and deployments are version 2, because a version 1 reader would overload the slower direction |
| A table that lists both directions | warn and double the capacity, as before; merge | Merge, unless each row has its own circuit ID |
| Missed poll, blank rate | 0; the last value; interpolate | Interpolate. A 0 would look like a collapse and a surge, and inflate the forecast's deviation |
| Row absent from one poll | 0; interpolate; decide by pair | By pair. Flow exports omit idle pairs, so only gaps of up to 2 polls are interpolated, for a pair with rows in two thirds of the polls |
| Row of a timestamp | round the time since the start; sum rounded steps | Steps. An interval that is wrong by 1 s in 300 would otherwise shift a row every 300 polls |
| The repeated hour of autumn | sum; average; refuse | Refuse. Summing gave 120 Gbps for 60, and averaging would shorten the series by an hour. Rows are counted per pair, so a sorted file is caught too |
| A dash as a circuit's end | a site; refuse; leave the circuit out | Leave it out. As a site it joined unrelated circuits, and 20 Gbps were carried where 10 fit |
| Sparse series | a sparse type; a lower limit; fewer copies | Fewer copies. 15,000 times of 15,000 pairs failed on a second float64 array of 1.7 GiB under a 3 GB cap. One float32 array imports in 16 s |

The rejected options were reasoned about, not built.

## What went wrong on the way

- Summing repeated pairs opened a new error: with times under an unknown header, all polls were
  summed into one matrix. That is now refused.
- Lowering a header's case made `MBps` megabits. The first fix missed `Bps` and `MB/sec`. Traffic may now be in bytes,
  but a capacity in bytes is refused as a typing error.
- Node IDs written as `1.0` were not sorted as integers, which permutes a matrix without site names.
