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
| A counter is flat for 5 updates so far. | Its traffic stopped. | Its collector stalled. |
| Two series have equal values and differ in an unknown label. | Two collectors read 40 Gbps. | Two paths share 80 Gbps. |

## A stall and a failover

After those fixes, 16 of 4,320 histories still differed, and 55 of 1,600 with a stall and a failover or gap. A failover during a
stall had been judged undecidable. It needs no decision, because a span that contains the whole run has the right mean in both histories.

| Cause | Fix |
| --- | --- |
| The regular updates left the retained samples, so a stall became the update interval. | The last regular interval is remembered. |
| The last common span left them too. | Several slow counters keep 36 updates after a long run. |
| A small jump after a run proved a pause, but the traffic had only moved. | Beside another changing series, a short run is never a pause, and a long one ends as early as its jump allows. |
| The last delayed bytes before a pause were taken for a probe. | They count with the traffic before them. |
| A stall hid the return of traffic that had just moved away. | The pair stays 7 updates late for the next 7. |
| Three successive wrong times exceeded the limit of skipped runs. | A run that is too short is always skipped. |
| A value that was old by under 10% passed as current. | The threshold is the counter's own recent variation. |
| A series was retained only after its gap had ended. | It is retained once it misses scrapes. |
| A frozen replica had the later last change, but not the final value. | The higher final value wins. Equal ones prove a stop, so a slow replica no longer delays it. |

The first version of the fifth fix sometimes gave rate 0: its span could end in a block of 0.1 s between one counter's
stop and the estimated start of the other. A slow counter's pause now ends 1.5 scrapes earlier.

With all fixes, none of 8,640 histories differs (unused seeds from 1800000; 6,720 of them have two faults).

The fifth fix is bounded in time. A move to a stalled counter that has been idle for longer still reads as a fall until the stall ends. The
alternative delays every change of every pair with an idle backup by 7 updates. The generator starts both faults within 4 updates, so it does not draw that case.

A slow series also delayed a fall of its pair by 20 scrapes. The error of its times is relative to its own rate, so the span now shrinks
with its part of the pair. Labels such as `job`, `pod` and `collector` are now compared like `instance`.
