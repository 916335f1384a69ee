# Release a detour before a drain's traffic moves

## Problem

Two reports said that a drain and a retirement lost traffic for seconds, although they predicted none. The case `operations/drain-precedes-its-loans`
drains a circuit that has 91% of a ring's traffic. On 0.5.0 it admitted as little as 9%.

I expected late loans to be the only cause. But one slice with static shares lost traffic too: the first phase of a rollout gives a headend its new paths with the
allowance that is free, and the other routers still hold the detour. After a failure that is right. A drained link still forwards, so the headend can wait.

## Options

Seconds of all traffic that were lost, on processes with one core, one run per cell:

| Change | Drain, one slice | Drain with loans | Retirement, static | Retirement with loans |
| --- | --- | --- | --- | --- |
| None | 0.19 | 0.38 | 0.24 | 0.56 |
| Hold back every headend that uses the link, and delay the drain's plan by 1.2 s | 0.28 | 0.00 | 0.27 | 0.51 |
| Hold back those with half of their traffic on it for one pass, and that delay | 0.00 | 0.00 | 0.35 | 0.30 |
| **Hold back those with over the mean load on it until the others have acknowledged, and that delay** | 0.00 | 0.00 | 0.00 | 0.52 |

The delay applies only to drains that can borrow, so the first and third columns show the order alone, and the second row shows the delay nearly alone.
Holding back every user of the link gains nothing, since on a ring those are also the holders of the detour.

## Cost and what remains

A drain under dynamic shares takes 1.2 s longer, and any drain up to 0.5 s. Two heavy headends that need each other's allowances still dip.

A retirement whose detour needs loans still loses about 0.5 s. By reading, the slice's claims leave the circuit at its commit, while a drained link's shares are held.
Draining the circuit first avoids it. `circuit retire` does not do that itself, because a killed command would leave a drain that outlasts a later `resize`.

## A release phase, for the rolling reboot of routers

A rolling reboot of 200 routers, ten per 9 s, lost 19% of all traffic. We replayed the logs in steps of 0.1 s, and attributed each loss to dead routers, dead transit hops or rate limits.

- **The schedule did not wait.** Power was cut 1.5 s after each drain began, before its plans were installed. So these were unplanned failures, and the next batch began before the last had recovered.
- **A batch of ten costs about 125 CPU seconds** from its drain to its undrain, so 9 s on 10 cores cannot keep up. The routers' profile is flat: link state 23%, shares 20%, timers 14%, the emulated data plane 10%.
- **With time to complete, a drain still lost traffic,** even in simulation. Nearly every headend crosses one of ten routers, so the order above had nobody to wait for.

Our first profile showed routers that were late while only 4 to 6 cores were in use. Other jobs at idle priority had taken the rest, since autogroup scheduling gives each session an equal share.

### Changes

`longhaul` on 200 routers at half load, seed 7. Gigabits lost in one cycle of 24 s in which ten routers with 1,778 Gbps of ingress traffic are drained, rebooted and undrained. Each row adds to those above it, and each cell is a single run.

| Change | Processes on 10 cores | Simulated, the 2.5 s after the drain |
| --- | --- | --- |
| None | 4,160 | 321 |
| Routers keep their old paths and release what those do not need; an undrained router waits for a plan; a drained router's links cause no replan in other slices | 1,590 | 226 |
| Needs are granted before headroom, and the plan waits 1.8 s and while loans arrive | 1,750 | 80 (118 with a longer wait alone) |
| The wait is paced by the installed plans' loss, up to 3 s, and extended to 5 s while loans arrive | 780 | |

- **A fixed wait for the loans fails on processes.** They arrived 0.9 to 3.9 s after the drain. A plan that precedes them loses 0.3% of all traffic until the next one, which the reboot then delays. The old plans lose nothing meanwhile.
- **Comparing the predicted loss of staying and of switching** chose wrongly for siblings. Their planned weights do not fit, but their headends have moved the traffic to other paths. Such a router now keeps its whole allowance.
- **An undrained router announced itself at once,** and dropped its part for as long as the rollout exceeded a second. It now waits for its next plan, and the controller withholds that until its allowance suffices.
  The withholding came after the published run, and has not been measured on processes.
- **Giving a drained router no allowance** marks such plans without any state in the router, and removed the last 16 Gb of an undrain on twelve routers. We reverted it:
  a real router's traffic can linger after its withdrawal, and the fault checker rightly reported a router that admits nothing.

### A pending change ended the wait

A later run of `operations/drain-precedes-its-loans` lost 0.27 and 0.08 s. The slice with the traffic had planned 0.1 s after the drain, and only the idle slices had waited.
The estimate of the gain counts a drained link's traffic as lost, so any counter read that had caused no plan now justified one at once. Replans for demand and shares
now wait as long as the drain's own plan. Three runs then lost 0.00 s. By reading, a cycle's first plan still ends the wait.

### What remains

A plan for the drain that arrives after the undrain still attracts traffic, which happens on saturated cores. On full links two routers that need each other's allowances still dip.
At the published pace the restarts saturate the cores; see [the figures](../docs/benchmarks/routers.md).
