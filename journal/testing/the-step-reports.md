# Testing the step reports

By a model that tested the running cluster. The subject was the routers' reports of [traffic steps](../bugs/swap-inside-slice-loses-throughput.md)
and [saturated rate limits](../bugs/interactive-dropped-beside-own-bulk.md). Both were reverted during the test. All runs had one slice, four routers and no fault.

## Finds

**Open: a fall of traffic causes no plan** (`core/fall-causes-no-replan`). When a fully served pair falls, the predicted loss of the installed plans
is unchanged, so the estimated gain is 0. Another router then stays rate-limited beside the idle allowance until the next cycle, and the cycle carries 44% of central.
Release 0.4.0 carries 32%. The noise of the model `counters` mostly hides this, because it causes plans: 95.2% on processes, and 93 to 98% simulated.

Two more ended with the revert:

- **Controllers got exact rates,** against the scenario format. After a step, their logged estimates equalled the true rates in both runs. Without a step, the smallest error was 5%.
  The status still had those rates after 330 s instead of 30 s, because only a change of traffic ran the expiry.
- **Short interactive bursts stopped bulk traffic.** With a burst of 1 s every 31 s, the worst cycles of two runs carried 68% and 91% of central, against 99.9% without
  the reports. The burst caused a plan, and its end often did not. Fix the open find before any faster reaction to steps.

## What held

With the reports, instant swaps every minute carried 97%, and one burst per cycle at least 97.5%. After the revert, a single rise carried 97.8%.

## Leads

- With the reports, a swap with 1 s at its midpoint had a cycle of 91.5%, in one run. By reading, a second step within 3 s cancelled the report.
- After the revert, interactive bursts of 10 to 30 s beside bulk carry 57 to 80% in simulations with `counters`. Both the known delay of reads and late plans after a fall contribute.
- Not run: the plan budget, leases without telemetry, freezes, migrations, standbys, shadow mode, drivers, and several slices.
