# The emulator's counters during a drain

Emulated flows advance one hop per step of up to 1 s. An operator stops a router as soon as `drain` returns, when the old flows still cross it and the new ones have not arrived. The counters then showed a loss that no real network has.

| Option | Result |
| --- | --- |
| Short steps always, or after every failure | Not built: the emulator would compete with each rollout or repair for the CPU. |
| Let the endpoint count a replaced flow until its successor arrives | Not built: it would hide a real loss for as long. |
| Steps of 50 ms from a drain's first call until 5 s after its last | Chosen. A late step still postpones the next. |

`python -m experiments.promises.rolling_restart OUTPUT --seed 701 --routers 18 --kills 0`, one run each, side by side: the counters' loss per restart fell from 2.8 s of the router's ingress (at most 4.8) to 0.28 s (0.67).

It costs CPU time during a drain. On `backbone` with 10 cores, three alternating runs of two site drains each took 6.2 to 11.9 s and 38 to 64 CPU seconds before, and 8.5 to 10.8 s and 54 to 65 after.
The first drain of a run did not change. The second took 1.5 s longer on average, and 53% more CPU time. The counters' loss was not measured at that size. After a failure, the counters still lag by one step per hop.
