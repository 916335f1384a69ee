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

On 0dcbf80c, seven of the same 400 failed: 11098, 11114, 11145, 11200, 11303, 11305 and 11306. The worst is 11305, with 1,109 against 1,186 of 1,200 Gbps. Start there.
