# Predicting a deployment

## Problem

Over 82 conduit cuts of a 48-site network, `plan` found no loss and `simulate` found 14. One central
solve knows nothing of shares or of the segment depth.

## Options

The largest error against `simulate` in the cycle after a cut, in percent of traffic:

| Model | Static shares, worst 24 cuts | Dynamic shares, doubled traffic, worst 6 cuts |
| --- | --- | --- |
| one central solve | 2.65 | 0.86 |
| **each slice inside its settled shares** | **0.01** | **0.27** |

With dynamic shares and normal traffic no cut loses anything, so that agreement proves little.
Simulating each case takes about 15 CPU seconds even on this network, which rules it out for sweeps.
The controllers' whole planning step was not tried: its gap of 0.1% is 600 Gbps on `backbone`, more
than most failures cost. The central solve remains as the case of one slice.

## Sweeps

- A case on `backbone` takes 0.3 CPU seconds from the baseline's paths, flows and prices. Half of
  that settles the shares. A central case takes 0.1.
- Cold solves of harmless failures lost 767 to 800 Gbps, and warm ones 759 to 767, against 760 with
  no failure. So warm starts are also what makes the ranking meaningful.
- A second solve of the baseline gained 12 Gbps by itself, which would hide as much loss in every
  case. The baseline is therefore solved twice. Together with the planner's shared allocation loop,
  that takes a single `plan` of `growth` from 3.1 to 5.2 s; the two were not timed apart.
- The network's mean latency moves by under 0.1 ms for most failures, which is inside the solver's
  tolerance. A sweep reports the latency of the displaced pairs instead.
- Upgrades are solved, not read from the arcs' prices: a price holds for the first Gbps only, and
  bottlenecks in series share it arbitrarily.
