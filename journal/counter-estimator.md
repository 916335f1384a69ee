# Estimating demand from counters

## Problem

A controller gets one cumulative 64-bit count per pair and cycle. A count that went down can be a
wrap, a reset or a stray zero, and a count that did not move can be an idle pair or a cached value.
A reset taken for a wrap gives about 2**63 bytes in one cycle, or 2.5e8 Gbps.

## Differencing

These were compared by working through the count series that are now the cases of
`tests/controller/test_estimator.py`. Only the last was built.

| Option | Fails on |
| --- | --- |
| Subtract modulo 2**64 | every reset |
| Treat each decrease as a reset | a stray zero: the next difference is the counter's whole lifetime |
| Drop a decreased read and keep the older one | a real reset: every later read is a decrease too |
| Keep the older read and the suspect one, and let the next read choose | a corrupt value that is still plausible: one wrong measurement, corrected two reads later |

A bound from the site's capacity is not enough to recognize a wrap. A counter 10 cycles short of
2**64 that resets during a lost read looks like a wrap at 5.5 times its rate, which a site can carry.
So a wrap must also be within 4 times the current level. Rejecting a true wrap costs one measurement.

## Filtering

`python -m experiments.estimator_filters`, seed 101. Each cell is the absolute error of the forecast
for the next cycle, summed over pairs, over the true traffic.

| Workload | Learned gain | Gain 1 (last value) | Gain 0.7 | Gain 0.4 |
| --- | --- | --- | --- | --- |
| `ordinary-day`, 96 cycles | 11.56% | 11.65% | 11.71% | 13.11% |
| `growth`, 12 cycles | 10.96% | 11.11% | 11.08% | 12.16% |
| `abilene-0.6`, 2,016 cycles | 12.46% | 12.70% | 12.20% | 12.36% |

The guess that a filter would matter was wrong: it gains 0.1 to 0.2 points over the last value, and
on Abilene a fixed gain of 0.7 is better still. The error is the traffic's own change between cycles,
not the 4.2% of read noise. The learned gain stays because it needs no tuning per network, and because
the variance that it learns is the uncertainty that the planner hedges against. The true rate is below
the estimate plus two deviations for 96.2%, 92.3% and 95.2% of pairs, against 97.7% for a normal error.

One update and estimate take 5 ms for 30,000 pairs and 33 ms for 250,000.

## With a read every 10 s

This reverses the learned gain. With 30 reads per cycle the noise does matter. On three slices of `heavy-drift-1.3` (seed 1), 1.13% of the traffic
was lost. Without the reads' noise that was 0.98%, and without their bias too, 0.57%. No filter can remove the bias, so 0.15 points was the most to gain.

The gain now falls to 0.1 while a source's rates are constant, and rises when its pairs change together or one innovation is an outlier.
The mean error from noise fell from 2.2% to 1.3% on `peak`, and from 2.5% to 2.1% on `fluctuation`. The loss fell to 1.05%.
The fixed gains of `experiments.estimator_filters` have no effect on the compiled filter.
