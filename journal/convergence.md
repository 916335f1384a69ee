# Comparing the state after faults with a fresh cluster

**Problem.** The fault schedules check safety and deadlines, and never throughput. A loan that outlasted its cause held a network at 93.9%, and no check saw it.

## Options for the reference

| Option | Outcome |
| --- | --- |
| The optimum of the final state | Rejected by reasoning. Path limits, classes and the policy put a healthy cluster several points below it, which would hide a loss of one. |
| A new cluster that gets only the commands that were not reversed | Rejected by reasoning. A failed drain can stay in force in part, so the final state is not known from the steps. |
| The same cluster after a restart of every process | Chosen. The stores hold exactly the final state, and claims, loans, estimates and warm starts are gone. It misses a bad state that is stored, and passes if the restart does worse. |

The check is part of `checking.sequences`, since the schedules of `benchmarks.fault_schedules` do not run the real planner. Its traffic is constant.

The first planted bug made `start_planning` return nothing while its deadline was due. The virtual clock then never advanced, which cost ten minutes. The test now plants a controller that misses every repair.

## Results

Seeds 10000 to 10059 passed on 28551a09. Of seeds 11000 to 11399 on d8cdc70d, seven failed, by 1.0 to 4.9 points. We traced none.

- In all seven, the cluster drops traffic. Three of them have a failed solver.
- Three passed after the changes to the relays, but only because the *fresh* cluster then carried less: 1,138 instead of 1,200 Gbps in seed 11309. So these networks have several stable divisions of the shares, and the cluster can start in a poor one too.
  Whether those changes make that likelier is not known.

On 0dcbf80c, seven of the same 400 failed: 11098, 11114, 11145, 11200, 11303, 11305 and 11306. The worst is 11305, with 1,109 against 1,186 of 1,200 Gbps.

## The seven, traced

None was a state that outlasted its cause.

| Seeds | Cause | Now |
| --- | --- | --- |
| 11114, 11145, 11200, 11305, 11306 | Their devices take one or two paths per policy. The planner kept the paths with the most flow in a fractional solution, which its warm start decides. In 11305 that was a path of 98 Gbps beside a free one of 175. A fresh cluster could do worse too: 911 against 968 Gbps in 11145 | They pass, since the planner [packs the flows](packing-few-paths.md) |
| 11098, 11303 | The two measurements are taken in different cycles, with different errors of the readings. A cluster without any change carried between 425 and 446 Gbps in 11303 | They still fail |

In those two, we sampled both clusters every 20 s for five minutes. The one with the faults carried 819.9 and 442.4 Gbps on average, and the fresh one 818.3 and 438.8.
We had first suspected the relays, but four of the seven have static shares. The check is unchanged: a longer mean would also hide a loss that lasts for a few minutes.
