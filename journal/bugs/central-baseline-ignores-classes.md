# The central baseline ignored traffic classes

A model that tested the running cluster found it. Three routers carried 176 of 420 Gbps of bulk traffic, and `verify` said "held, worst 146.2% of central".

## Cause

`DemandEstimated.from_demands` rebuilt the matrix without its classes. The evaluation then matched every rate as class `default`, and planned the other classes at 0.

## Fix

The event keeps its classes. Logs of release 0.4 still hold every class's rate, unlabelled. Their order cannot give the labels back, since an estimate lacks
the pairs that were never read. So the reader sums each site pair and divides the sum as the true traffic is divided, which favours the baseline slightly.

Every figure "of central" of a run with classes was too high, and `geltrun report` corrects it from the same logs.

## Test

`test_the_central_baseline_plans_for_every_class` in `tests/test_classes.py`. The earlier tests had one path per pair, so no estimate could change a split.
