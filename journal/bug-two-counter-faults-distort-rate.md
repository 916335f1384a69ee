# Two faults of a counter distort its pair's rate

A model ran the generator of `tests/shadow/prometheus/test_generated_counters.py` on new seeds, with all 8 faults, all 28 pairs of them
and 4 update intervals. A history differs if a poll is off by 0.0001%, or by 12% with a slow collector.

| Seeds from | Code | One fault | Two faults |
| --- | --- | --- | --- |
| 910001 | before | 0 of 384 | 47 of 1,344 |
| 930001 | after the first fixes | 0 of 640 | 8 of 2,240 |
| 950001 | after all but the last | 0 of 512 | 4 of 1,792 |

## Causes and fixes

| Cause | Fix |
| --- | --- |
| A relabeled counter was two short series, and lost its replicas. A label that returned counted the same bytes twice. | Series are joined if they are never scraped together and continue each other's values. Replicas take the new labels. |
| A frozen replica outranked one that had just ended a stall or pause. | Replicas that end in a pause rank last, and by their last change. |
| A stray 0 near a reset made the counter look like a gauge. | A short run of zeros is dropped until a lower value than before follows it. |
| A gap hid a stall, so an old value looked current. | Both samples beside a gap are skipped if four remain. A series with a gap is retained. |
| The mean of one pause and one update became the update interval. | The pause is left out. |
| A counter was 0 between the window's start and its first sample. | Only a counter that starts an update later is new. |

The tests are `test_two_faults_do_not_change_the_rate` and `test_a_label_may_change_and_return`. A poll takes 10 to 17% more CPU
(one run each with 1, 4 and 64 series per pair).

Skipping the samples beside every gap left a short series without a rate. Skipping both also used up the limit of skipped runs, so a
stall right after a gap was misread. The third row found that, and it is the last fix.

## What no rule can decide

In each row, two true histories give the same samples.

| Samples | One history | The other |
| --- | --- | --- |
| Seed 910177: router 0 is flat from 60.4 s and adds 33 Gb at 65.4 s; router 1 has 70 Gbps from 60.9 s. | The traffic moved during a stall. The total is always 70. | No stall: a break of 0.5 s, and a burst of 33 Gb at 65 s. |
| A counter is flat for 5 updates so far. | Its traffic stopped. | Its collector stalled. |
| Two series have equal values and differ in an unknown label. | Two collectors read 40 Gbps. | Two paths share 80 Gbps. |

## What is open and not shown to be undecidable

A slow counter with a stall and a failover or gap can be off by up to 46% for up to 16 scrapes (seeds 911476, 931763, 950500 and 950612).
The error often comes long after the stall, when the samples before it leave the retained window, so a longer memory may fix it.
That was not tried. Two of the seeds are expected failures.
