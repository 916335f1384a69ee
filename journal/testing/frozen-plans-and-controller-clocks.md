# Testing the fixes to frozen plans, takeovers and clocks

A model that tested the running cluster made 16 short runs on 4 to 6 routers, on a busy machine. It found two bugs:

- [drain-misses-frozen-plan-after-two-faults](../../tests/cases/operations/drain-misses-frozen-plan-after-two-faults/README.txt) predates these fixes.
- [one-wrong-router-shifts-controller-clock](../../tests/cases/core/one-wrong-router-shifts-controller-clock/README.txt) predates them too, but is a regression from 0.4.0.

| Fix | Verdict |
| --- | --- |
| A stopped router of a frozen slice is predicted on its frozen plan | Held for one router, also after a controller's restart. Broken if all of the slice's routers are down. |
| The guard counts expired frozen plans | Held for a restarted router beside a paused controller. Broken if that router lost its disk. |
| A standby takes over for an empty router without telemetry | Held with five lost disks and three controller restarts. No running lease was extended. |
| A clock that late responses set back is corrected | Held in the one of six paused starts that needed it: -3.773 s, then +0.764 s. |
| Neighbours that missed a released revocation are probed | Held in one heal, which cut the paused router off first. A second heal had no delay, and no overload. |
| Selecting dynamic shares again keeps the loans | Held, also after a lost disk. Two concurrent commands still cost 29% for three samples. |
| A steady trend is extrapolated | No regression on a triangle wave; see below. The gain on a slow shift was not measured. |
| Earlier bridges | Only read. Two runs stayed at 97% in fallback, but their clocks were corrected, so no bridge moved. |
| A lower segment depth, the status of unreadable routers and cut-off leaders, the relay's delayed search | Only read. |

## Leads

- Opposite triangle waves in one slice (49 ± 12 Gbps each on 100 Gbps, period and cycle 80 s) carried 91.4% of central, and 91.3% before the fixes. Each ran once, without a control.
- A router that restarted with its wall clock 2 s behind, and was paused for 0.45 s at a time, kept that clock and accepted a plan.
- With one clock 1.05 s behind, `verify` once reported rate limits 0.286% of a link above the shares in cycle 0. The clock may have shifted that router's records.
- If a frozen router's plan is unknown, the refusal starts with "once every router, link and controller works and no slice is frozen", which is the wrong context.
