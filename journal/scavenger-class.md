# The scavenger class was a switch, and is now an experiment

**Reversed.** The switch was [removed](#removed-with-traffic-classes), and only an experiment remains.

## Problem

Rate limits drop traffic at the headend even when the links behind them have room. On `backbone` at its peak
(seed 1, an early planner) 1.4% of the traffic was lost while the optimum lost 0.003%, so nearly all of the
loss was capacity that some other headend or slice held and did not use.

## Option

Send the excess along the same splits at strictly lower priority. Neither the planner nor the routers' control
plane changes, so each pair of figures differs by this one change (`benchmarks.scavenger_class`, seed 101).

| Workload | Of the optimum, off / on | Worst cycle of central, off / on | Worst link, off / on |
| --- | --- | --- | --- |
| peak | 98.94% / 99.80% | 98.92% / 99.95% | 99% / 453% |
| site-surge-1.3 | 93.85% / 96.15% | 95.67% / 97.46% | 100% / 562% |
| longhaul | 99.40% / 100.00% | 99.03% / 100.00% | 91% / 100% |
| abilene-0.9, one day | 97.35% / 99.02% | 89.54% / 92.92% | 100% / 374% |

The admitted class's worst link is identical with the switch on and off.

## What was wrong in the guess

I expected it to remove every miss of promise 5. It gains 0.6 to 2.3 points, but Abilene's worst cycle stays
below 95%. The likely reason is that the excess follows splits that were fitted to the slice's budget, not to
where the spare capacity is, which would also explain links being offered four or five times their capacity.
Separate splits for the excess would need link loads, and a controller that reads those is no longer isolated
from other slices. That was not tried.

## Decision

Off by default. Scavenger traffic counts in `max_utilization`: leaving it out would have kept promise 3 "held"
by changing its measure, and a link without strict priority queues would suffer the whole overload.

## Removed with traffic classes

The switch could only be used by giving up promise 3, and with classes it would rank the excess of interactive
traffic below bulk. Its gain came from capacity that another slice held and did not use, which dynamic shares now
move without overload. Its queues in the forwarder and the replay became the classes' priority queues.
`experiments/scavenger_class.py` keeps the idea as a replay of safe plans: on `demo` (seed 101, static shares) it
delivers 99.14% instead of 98.00% of the offered traffic, and offers the worst link 109% instead of 94%.
