# One rule from counters to rates

## Problem

Shadow mode and the gNMI reader each inferred from values what a counter meant: replicas by comparing values, relabelings by joining
samples, probes and bursts by their sizes, caches by three Gets back to back. Each fix added a guess, and these remained wrong:

- Two collectors that differed in `k8s.pod.name` gave 80 Gbps for 40, without a warning.
- A stopped counter counted for 7 more updates, and the report took that for measured traffic.
- An undated gNMI cache read as idle beside live routers, or kept the forecast for 200 s.
- The history ignored partial results and status 400, and a router whose clock was 420 s late was omitted.
- A counter that was reset every 5 scrapes read as 0.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which series are copies | The labels' names: two lists of defaults, two options, and an error for the rest. `instance` is ambiguous, since it names a router under `snmp_exporter` and a collector under gnmic. | Adding undeclared series whose values are far apart. It keeps more setups working, but silently doubles collectors that count from their own start. Values now only refuse: copies by a default name must overlap. |
| A stop or a stall | The rate is held, and a sample with over 5% held traffic is unknown. `--counter-cache-seconds` removes the doubt. | Reading a repeated value as 0 by default, which gives every slow collector a sawtooth. A fixed hold of 30 polls, which makes a stop unknown four times as long. Delaying the replay until stalls have ended, which needs minutes of delay. |
| A cache behind gNMI | The router dates each counter by its own changes, and a second path in the Get carries the router's time, so ages need no common clock. Anything else is declared. | Keeping the probe of three Gets, which cannot tell a cache from an idle pair before its first change. |
| A late clock | Read the long window every 13th poll, and in each poll while it brings new samples. | Always reading 48 polls, which is four times the load. |
| GoBGP 4 | Name the needed version once. | Calling its API. It renames the service and refuses the default table type, and no build of it was available to test against. |
| `controller/estimator.py` | Unchanged. It gets the integral of these rates. | Using the function there. The estimator keeps two reads per pair in a compiled loop, and decides between them by its filter's level, with wraps and retractions. The function needs five samples per pair and no level, so the estimator would lose accuracy on the main path or keep both. |

## The function

Two versions ran against the 252 existing tests of shadow mode's counters. The failures include about 20 that concern labels or options.

| Version | Failures | What went wrong |
| --- | --- | --- |
| A mean per counter, with bounds; the pair keeps its last rate within their sum | 82 | Means over different spans counted a slow failover as 95 of 70 Gbps, and a catch-up as 119. |
| One common span that avoids undated values, kept within the bounds of three steps | 69 | An idle backup never became known, because it inherited its primary's long idle time. |
| The same, with a shorter idle time before a first change, and a pause before a recreated series | 49 | The rest needed a declaration, or are limits below. |

An upper bound from the mean of three steps alone followed a fall beside sporadic series better (12 against 24 Gbps, for 11), but read a slow
failover as 61 of 70. The bound now includes each step that lasts half an update.

`python -m experiments.counter_faults 5000`, on seeds that were not used for tuning. A poll is wrong if it errs by over 12% and is not unknown.

| Faults | Scrapes per update | Unknown polls | Wrong polls | Runs with one, of 60 |
| --- | --- | --- | --- | --- |
| 1 | 1 | 2.3% | 0 | 0 |
| 1 | 2.7 | 3.1% | 0.07% | 2 |
| 1 | 10 | 4.1% | 0 | 0 |
| 2 | 1 | 3.9% | 0 | 0 |
| 2 | 2.7 | 5.1% | 0.39% | 6 |
| 2 | 10 | 5.8% | 0.66% | 5 |

The earlier code (2586a361) has no wrong poll in these runs, and reports none as unknown. It was fitted to this generator, whose traffic never stops.
So the rule is less exact on combined faults of slow collectors, and that is its price.

A real Prometheus 2.42 held three hours of other inputs: a sine of ±30%, jittered and missed scrapes, caches, resets and junk values. Of 280 polls:

| Series | 95th percentile of the error, before | Now |
| --- | --- | --- |
| Two replicas with a cache of 10 s and scrapes of 15 s, beside a counter with a cache of 60 s | 58% | 5.3% |
| A cache of 300 s, with a change of `instance` | 16%, and no rate in 5% of the polls | 12% |
| Reset every 100 s | 0.9%, but sometimes refused as a gauge | 0.4% |
| 2% junk values | 0.4% | 0.5% |

That run found two bugs, now fixed: a missed scrape at a reset read as a pause, and a cached counter's first step was reported as impossible.

Converting a poll of 30,276 series with two scrapes each takes 1.0 to 1.2 s of CPU instead of 2.6 to 2.8 s, and the process peaks at 201 MB instead of 452
(four polls each, on a busy machine). A controller's gNMI read of `backbone` takes 257 and 264 ms of CPU, against 213 and 261
(`python -m benchmarks.integration`, alternately, on the same machine).

## Repair of the regressions

That price was too high: those polls were wrong and not marked. Their samples showed six causes.

| Cause | Change | Effect, in the order applied |
| --- | --- | --- |
| A relabelled series lost its update interval and a part of a step | Join series whose values continue | With the next three, 13 wrong runs of 180 (seeds from 5000) became 3 |
| After a stall and a pause, the regular updates were no longer retained | Retain the samples at changes for 288 polls | Seeds 5050 and 950612 |
| A stray value gave its neighbours an older rate | Discard it | Seeds 5010 and 5019 |
| A reset next to a stall counted the delayed bytes twice | Steps that share an undated value with a decrease are lost | Seed 5035 |
| The old series expired during a stall | Retain it for 144 polls | Seeds 5017 and 5 |
| A span contained a lost step, or divided the step of a failover | Mark the first; use three polls for the second | Seeds 5029, 5051, 5111 and 5084 |

Two attempts failed. Retaining a change without the start of the previous value hid a pause, and read 96 for 70 Gbps.
A span of three polls for every pair with two counters lowered rare bursts by 11%, so it now needs a steady counter.

`python -m experiments.counter_faults 20000`, on seeds that were not used for tuning. Without a fault, no poll is unknown or wrong.

| Faults | Scrapes per update | Unknown polls before | Now | Wrong polls before | Now |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 2.8% | 1.8% | 0 | 0 |
| 1 | 2.7 | 3.1% | 2.1% | 0.04% | 0 |
| 1 | 10 | 4.4% | 2.8% | 0 | 0 |
| 2 | 1 | 4.2% | 3.5% | 0.11% | 0.06% |
| 2 | 2.7 | 5.0% | 3.9% | 1.42% | 0 |
| 2 | 10 | 6.4% | 4.6% | 1.77% | 0 |

**Rare bursts.** Spans avoided long steps, and so selected the high rates. A counter with two late steps of the usual size is now sporadic.
The ratio of the measured to the true mean, for series that burst in a given share of the scrapes (the last column has six seeds, the others three of them):

| Series | 2586a361 | Before | Now |
| --- | --- | --- | --- |
| 3, at 10% | 0.99 to 1.00 | 1.16 to 1.22 | 0.91 to 1.13 |
| 1, at 10% | 0.98 to 1.21 | 0.81 to 1.05 | 0.83 to 1.15 |
| 1, at 4% (three seeds, with the span of 20) | 2.0 to 3.4 | 0.97 to 1.39 | 0.86 to 1.39 |
| 6, at 3% | 0.46 to 1.33, mostly without a rate | 1.46 to 1.90 | 0.89 to 1.67 |

A span of 20 update intervals lagged more (0.69 for one series), so it is 10.

**Undeclared gNMI caches.** The probe is back, as one more Get after a router's total rate has changed by 5%. It only selects the router's
cache period for the shared rule, and logs a warning. The release's tests of undated caches pass again without a declaration.

## Second reading of the changed tests

Restored: the two deleted runs, the judging of held polls too, the returning label, undeclared rare bursts, and nine tests of undeclared gNMI caches with the rows for wrong units.

| Still looser | Verdict |
| --- | --- |
| Declared `instance` labels; no comparison of values | Agreed. The start is refused with the option's name, so nothing is silent. |
| A slow counter that pauses every third update is right in the mean | Agreed. Its traffic does alternate. |
| Up to four polls without a rate beside new sporadic series | Agreed. They are marked as unknown. |
| The refusal with a change every 130 polls; the windows of queries; no warning for a dated cache; per-counter timestamps | Agreed. The mechanism changed, and the result is right. |
| A live failover within 5%, not 1e-6 | Agreed, reluctantly. Two scrapes at different times do not show the moment of the move. |
| The end of a pause is followed one poll later | Not agreed, but small. |
| Seed 1200040, and a move to an idle counter with a slower collector, need a declared period | Not agreed: four polls at half the rate, and three that are 17% low, are not marked. A longer idle time would lengthen every stop. |
| A move to a bursty series within 20%; returning traffic at 75% for 16 polls after frequent probes | Not agreed. The release was right. |
| A wrong value of 3 s of traffic behind a dated cache causes 15% | Not agreed. The release required two steps to agree. |
| An undeclared driver that polls a caching device errs by 20% per read | Not agreed. The probe cannot see it, since the counters are dated. The release averaged rates that alternated. |

## The rows that were not agreed

The release's assertions are restored for all of them but the wrong value. Each change fixed the named cases alone.

| Cause | Change | Fixes |
| --- | --- | --- |
| An idle counter counted as known up to its last sample, although a stall of any other counter is held for 7 updates | Beside a sibling, its values are as old as a stall can last, and so is the start of its first step | Seed 1200040, the move to a slower collector, and the move to a stalled backup, which the release got wrong too |
| Repeated values proved a cache for 40 samples | The proof ends when the next repetition is overdue | Traffic that returns after frequent probes |
| The upper bound ignored every short step of a slow counter | It ignores only a single one | The move to a bursty series |
| The value after a pause was never dated | The next step dates it | The end of a pause |
| A second cache behind a driver misdates values | Two steps that lie outside both neighbours give the error, and the span is 20 times that | The polling driver: 5%, 5% and 10% instead of 20% |

The price is that a true fall beside an idle backup is unknown for up to 15 polls. `counter_faults 30000` has the same share of unknown polls (1.1 to 4.0%, against 1.1 to 4.3%),
and 3 runs of 180 with a wrong poll after two faults, against 4.

What failed: applying the age to a series that had been absent doubled alternating series (80 for 40). An unbounded rate for every idle counter made a fall return for two polls beside a bursty series.
Starting every span after the returning step cut a slow sibling's step, and read 93 for 70.

**The wrong value behind a dated cache was no regression.** The release was exact only if that value came in the second read, before it had any rate. In the third read it erred by 21%, and in any
later one by 43%. The present rule errs by 13% in the second read and by 8% later. We tried the release's wait for two agreeing steps, which only delayed first rates.

## What stays open

- A stall of an idle counter that has no sibling has the samples of an idle one. No rule can find the traffic before the stall ends; a declared period waits for it.
- Two faults within a few updates can give a wrong poll (seed 20027: 80 for 70 Gbps).
