# A floor that evicts nobody

## The problem

On a triangle of 100 Gbps links with demands A-B 900, A-C 100 and C-B 100, plans carried 220 Gbps of a
possible 300. The first 20% of every demand had priority. For A-B that is 180 Gbps, so 80 took the detour
and displaced 160.

## Options

| Rule | Why not |
| --- | --- |
| a smaller fraction, such as 2% | the fault returns at 9,000 Gbps, and overloaded long pairs fall to 2% |
| cap the rate at the mean pair's | the large demand raises the mean |
| **cap it by the widest single path** | chosen: the protected traffic always fits one path |

The preferred part is 20% of the smaller of the rate and that width. The hard floor is 2% of the rate, and
at most half of the width. The triangle now carries 300 Gbps for any size of A-B. Where a pair's only path is
contended, its floor still costs throughput, as it must. A pair above 50 times its width can get under 1%.

## The headend had a second cause

With the new floor a headend still carried 290, 273 and 224 Gbps for demands of 900, 9,000 and 9,000,000.
Iterative scaling divides an arc in proportion to demand, so traffic that could never be carried still
competed. A demand now counts only up to the sum of its paths' widths. Floors are served after the scaling
and only where they are missed, instead of being reserved first on every planned path.
