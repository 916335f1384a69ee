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

## Three more causes

Up to four pairs still starved with their controllers up. We traced each pair under 8% of its demand.

| Cause | Fix |
| --- | --- |
| A controller's first read was late, and the safe plan had planned a pair without history at 0.1% of the mean rate. | Such a pair gets 30% of its gravity rate. |
| An idle pair's counter wrapped as it resumed. A wrap had to be within four times the last rate, which was 0, so the controller missed the pair. | The count after the wrap is a lower bound of the rate too. The pair went from 1.1% to over 14%. |
| A floor is capped by the pair's widest path, and path generation looks only at prices. | A pair with only narrow paths gets a wide one. |

The options for the safe plans, on two matrices of `peak`, seed 1:

| Pair without history | Of offered | Starved pairs: dynamic, static shares |
| --- | --- | --- |
| 0.1% of the mean rate | 97.62% | 40, 57 |
| paths and headroom for the mean rate, but no flow | 97.63% | 0, 2 |
| 5% of its gravity rate | 97.64% | 0, 2 |
| 20% of its gravity rate | 97.75% | 0, 0 |

We took 30%, which scenarios with classes already used. A new pair far above its gravity rate can still starve until a controller plans for it.
