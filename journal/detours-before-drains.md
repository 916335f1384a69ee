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
