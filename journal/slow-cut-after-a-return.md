# The cut that seemed to have become slower

Two published tables had 4.6 s for a cut of 45 routers at 5f4c36b2, and 12.7 s at efd22af3. The plan was to bisect the 300 commits between them.
**There was no regression.** Both commits have a fast and a slow mode, and the two tables had different networks.

All runs are of `backbone` on 10 cores, three side by side on a 32-core AMD EPYC virtual machine that ran nothing else. The commits alternated. Times are seconds until 99% of the optimum.

## The cut alone

    python -m experiments.fault_costs GELTRUN SEED OUTPUT --faults region-cut:15 --cycle-seconds 20 --warm-up-seconds 25

| Seed | Cut: 5f4c36b2 | efd22af3 | Heal: 5f4c36b2 | efd22af3 |
| --- | --- | --- | --- | --- |
| 6101 | 6.5, 6.4, 6.6 | 5.8, 4.8, 6.3 | 10.7, 9.8, 9.6 | 12.3, 10.7, 9.8 |
| 9601 | 7.3, 6.9, 6.6 | 6.3, 5.3, 5.8 | 10.2, 10.1, 10.7 | 10.7, 11.3, 10.4 |
| 9602 | 7.6, 6.9, 7.0 | 6.6, 6.2, 6.3 | 11.0, 9.8, 10.9 | 11.6, 11.3, 10.0 |

The later commit's cut is faster in every pair. Its heal has a fifth more messages, and its times overlap with the earlier one's.

## The cut 20 s after a region's return

That is the order of the published runs.

    python -m experiments.fault_costs GELTRUN SEED OUTPUT --faults region-outage:20 region-cut:10 --cycle-seconds 22 --warm-up-seconds 12

Each cell has the return, and then the cut. Bold runs had 45,600 to 53,700 messages in the return, and the others 27,700 to 32,000.

| Seed | 5f4c36b2 | efd22af3 |
| --- | --- | --- |
| 6101 | **19.3, 13.0**; **16.2, 14.6**; 11.3, 4.5 | 10.8, 4.1; 10.7, 4.2; 10.7, 4.5 |
| 9601 | **16.9, 12.8**; **15.9, 12.0**; **16.6, 15.2** | **13.2, 10.3**; **15.5, 9.9**; **16.0, 12.6** |
| 9602 | **17.9, 15.4**; 10.5, 6.0; 12.3, 6.7 | **16.4, 14.3**; 10.7, 5.8; **16.6, 14.9** |

In a slow cut the throughput stays at one value, 97.5 or 95.9% by network, until about 30 s after the return. So the shares did not move.

## The cause

Later runs of the same command also searched the routers' logs. In each slow one, a router that was still on the floor [had revoked all loans](bugs/slow-return-revokes-all-loans.md) 10 to 13 s after the return.
Every router then advertises twice, which explains the messages. Loans resume only with leases that outlast the revocation, so the next event meets static shares.

| Commit | Runs with a revocation in the return: return, cut | Runs without one |
| --- | --- | --- |
| 0.6.0 | over 20, 15.7; over 20, 14.6; 18.9, 14.8; over 20, 14.8; over 20, 16.3 | 17.6, 7.9 |
| af461f38, before the fix | 18.2, 14.4; 17.6, 15.6; 17.6, 14.4 | 12.0, 5.1 |
| f45b2897, after it | none | 9.0, 3.9; 12.3, 4.6; 11.2, 4.8 |

The hypervisor withheld 40 to 230 CPU s of each of these sets, and the analysis of one more run of 0.6.0 crashed. Two runs of 41c96333 on seed 9701 did not revoke, even beside a busy loop.

**Left by that fix:** on seed 9601, a router revoked all loans 5 or 6 s after the *heal*, in one of two runs of af461f38 and in the one run of f45b2897. That heal took 10 s or more, and the others 5.5 to 6.8 s.
Commit 9a7d1e0a lengthens the timeouts on the larger side of a heal too, but this seed was not run again.

## The published table of efd22af3

Medians and worst runs of the cluster `events` of `experiments.fault_costs.table`, on seeds 9601 to 9603:

| Event | Time | Loss | Target |
| --- | --- | --- | --- |
| One router stops | 0.2 (2.6) s | 14 (20) Tb | |
| It returns | 1.3 (1.6) s | 26 (27) Tb | 2 s: met. 20 Tb: **missed** |
| 45 routers pause | 7.2 (7.2) s | 84 (152) Tb | 6 s: **missed** |
| They resume | 7.7 (9.8) s | 1,103 (1,121) Tb | |
| 45 routers stop | 5.5 (7.4) s | 57 (122) Tb | 6 s: met in two runs |
| They return | 14.3 (14.6) s | 2,098 (2,326) Tb | 8 s, 1,500 Tb: **missed** |
| 45 routers are cut off | 12.7 (13.0) s | 133 (239) Tb | 6 s: **missed** |
| The cut heals | 11.7 (12.6) s | 1,350 (1,431) Tb | |
| All restart at once | 17.1 (34.0) s | 7,750 (8,277) Tb | 20 s: met in two runs |
