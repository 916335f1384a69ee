# Shares that change at run time

**Reversed.** Shares now follow traffic. The routers compute them from their own readings, by [the share rule](share-rule.md), and [lend them](expiring-loans.md) without the controllers.

## The problem

[Trained static shares](share-training.md) leave two cases near or below 95% of central: whole
slices at 1.6 times their forecast, and several large bundles down on a sparse map. Each variant
here starts from the trained shares and is measured after it has settled, in the same notation.

    uv run python -m experiments.shares.dynamic --workloads peak longhaul

`backbone`:

| variant | peak 1.3 | drift 1.3 | sites 1.3 | region 1.3 | slices 1.0 | slices 1.3 | failures 1.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| default | 98.2 / 100.1 | 96.4 / 98.6 | 96.4 / 98.4 | 97.5 / 98.8 | 95.8 / 96.3 | 93.3 / 95.9 | 99.3 / 99.8 |
| adaptive-floor-0.8 | 97.5 / 99.4 | 96.2 / 98.3 | 96.2 / 98.4 | 97.3 / 99.0 | 97.2 / 97.9 | 94.4 / 97.2 | 99.3 / 99.7 |
| adaptive-floor-0.5 | 96.3 / 98.2 | 95.1 / 97.1 | 95.2 / 97.5 | 96.2 / 97.9 | 98.2 / 98.8 | 93.9 / 97.0 | 99.1 / 99.5 |
| adaptive-exact-views | 98.6 / 100.5 | 97.6 / 99.7 | 97.4 / 99.6 | 98.2 / 99.7 | 98.9 / 99.7 | 95.5 / 98.5 | 99.3 / 99.8 |
| link-state | 98.2 / 100.1 | 96.4 / 98.6 | 96.4 / 98.4 | 97.5 / 98.8 | 95.8 / 96.3 | 93.3 / 95.9 | 99.6 / 100.2 |
| time-of-day | 97.9 / 99.9 | 96.1 / 98.3 | 96.3 / 98.3 | 97.4 / 98.8 | 95.8 / 96.4 | 93.2 / 96.0 | 99.3 / 99.8 |

`longhaul`:

| variant | peak 1.3 | drift 1.3 | sites 1.3 | region 1.3 | slices 1.0 | slices 1.3 | failures 1.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| default | 98.8 / 99.4 | 96.4 / 97.5 | 97.0 / 97.5 | 97.7 / 98.7 | 97.0 / 96.6 | 93.7 / 94.8 | 93.7 / 93.1 |
| adaptive-floor-0.8 | 97.9 / 98.5 | 96.6 / 97.7 | 97.0 / 97.4 | 97.0 / 97.8 | 98.8 / 98.0 | 95.6 / 96.9 | 93.1 / 92.7 |
| adaptive-floor-0.5 | 96.1 / 96.6 | 95.0 / 95.9 | 95.5 / 96.0 | 95.2 / 96.2 | 99.3 / 99.1 | 95.0 / 96.1 | 92.0 / 91.6 |
| adaptive-exact-views | 99.0 / 99.6 | 98.1 / 99.2 | 98.2 / 98.6 | 98.1 / 98.8 | 99.6 / 99.3 | 97.5 / 98.2 | 93.8 / 93.2 |
| link-state | 98.8 / 99.4 | 96.4 / 97.5 | 97.0 / 97.5 | 97.7 / 98.7 | 97.0 / 96.6 | 93.7 / 94.8 | 99.2 / 99.4 |
| time-of-day | 98.9 / 99.4 | 96.5 / 97.4 | 96.8 / 97.4 | 97.8 / 98.5 | 96.8 / 96.7 | 93.4 / 94.2 | 93.6 / 93.3 |

## Options

- **Adaptive budgets** scale a slice's claim by its load as each controller sees it, above a floor,
  and overstate the others' claims by the 15% that views may differ. They gain 1.1 to 2.5 on slice
  shifts, and lose 0.7 to 2.8 under uniform growth, because the margin is stranded. Safe plans must
  fit the floor, and they have only 1 point to spare at the full share. The overload promise would
  depend on the 15%, which real counters exceed on many pairs, and a link could not tell a rogue
  slice from one that borrowed.
- **Exact views** is the same rule with no margin, as if routers flooded one agreed measurement. It
  is never worse, and gains up to 3.4 under shifts. So the cost of adaptive budgets is the
  disagreement, not the rule. It needs agreement on that measurement across partitions, which is the
  coordination that the product exists to avoid.
- **Link state** provisions the same slices again for the failed topology. It removes the miss on
  `longhaul` and gains 0.4 on `backbone`. But a slice may take an increase only after one lease,
  when no other slice can still hold the old share, so the first four cycles of each failure would
  still miss. It also needs a safe plan for each set of failures.
- **Time of day** gains nothing at the peak, where the losses are: static training already favours
  the busy rows, and a window of the history has fewer rows to learn from.

## Decision

Shares stay static. No variant meets the throughput promise in every cycle without weakening
another promise. For a long outage or a lasting shift, moving the cluster to a new deployment gives
the settled gain. Of the four, exact views is the one worth more work.
