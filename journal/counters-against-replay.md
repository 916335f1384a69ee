# Why the routers' counters show less than the replay

On `fleet` without faults, in two cycles of 60 s on saturated CPUs, the counters showed 97.05% of what the replay delivered. We reproduced it with `small` (seed 9420, no events,
three cycles of 30 s). Its 14 routers were held to one core at niceness 19, beside three busy loops. One run each; the first also had the preset's router restart.

| Routers | Cycle 0 | Cycle 1 | Cycle 2 | All |
| --- | --- | --- | --- | --- |
| Not starved | 99.8% | 100.1% | 100.0% | 99.95% |
| Starved | 83.3% | 98.7% | 100.7% | 94.21% |

| Starved, seconds into cycle 0 | 0 | 4 | 8 | 12 | 16 | 20 | 24 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Replay, Tbps | 15.4 | 15.4 | 15.4 | 15.4 | 15.3 | 15.3 | 15.4 |
| Counters, Tbps | 4.1 | 10.7 | 12.4 | 13.4 | 15.0 | 15.3 | 15.4 |

The policies admitted the traffic from the start, and no policer dropped any. The flows were still crossing the emulated links for the first time: a starved router postpones its
step by up to 8 s, on each hop. Later delays nearly cancel, since cycles 1 and 2 together have 99.7%. The missing traffic equals 5 s of the total here, and 3.5 s on `fleet`, which we did not rerun.
A poll after a fault on starved routers (80.7% against 96.5%) fits the same lag.

So the replay is right about the control plane, and the counters are right about the emulator. The report and the manual now say what each measures.

**Options that lost.**

- Not postponing steps. The emulator would then take the CPU time that [the routers need to recover](scarce-cpu.md).
- Ignoring the counters in cycle 0. They overrule the replay if they stay 2% below it, which is the only check of the data plane, and the logs do not show the postponement.
  The starved run came within 0.5% of that, so a starved machine can fail a cycle wrongly. It cannot pass one wrongly.
