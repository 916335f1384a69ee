# Rates from faulty counters

## Problem

Shadow mode skipped the increments around a decrease, and trusted everything else. An exporter of 40 Gbps on links of 100, scraped every
2 s by Prometheus 2.42, gave these rates:

| Fault | Before, in Gbps | Rule that fixes it |
| --- | --- | --- |
| A recording rule sums two routers, and one misses two scrapes | 25,920,373 | An increment and its neighbours must fit the site's links |
| One scrape is 2^50 too high | 4,503,640 | The same |
| The collector repeats a value four times, and then catches up | 0, then 172 | Repeated values are one sample, and an unusually long run is dropped |
| A remote store is down | 20 | A partial result that lacks series is no sample |
| Two replicas | 80 | Labels that name a replica do not distinguish counters |
| One sample is `+Inf` | The polls failed | Samples that are not finite are dropped |
| A 32-bit counter wraps between scrapes | 5.76 | A series is refused if a fifth of its changes are decreases, which also catches a gauge |

Replayed on the recorded samples of 79 polls, every rate is now from 39.85 to 40.15 Gbps, which is also the range of a healthy counter.

## Decisions

The rejected options were reasoned about, except where a result is given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| The newest sample may be an outlier, or the start of a stall | Wait for the next sample. The traffic is one scrape late, for geltrun and the baseline alike. | The physical limit alone passes 172 Gbps at a site of 200. The median of three increments removes true bursts, so it underestimates skewed traffic. |
| A partial result | Compare its number of series with the last usable poll. | Failing every such poll was built first. A cluster then could not start while a remote store that held none of its series was down. |

## One common span

Separate guesses about each series (slow, stalled, idle or removed) gave eight kinds of wrong rate. Now a pair's rate is the bytes of all its
series over one span, which starts and ends only where every series' value is known. A stall and a pause have the same total, so a span that
contains the whole run needs no guess.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A pair's traffic moves to another series | One span for all of them. A series below 1% of the largest has its own, so a sporadic one delays nothing. | Aligning only the ends of the spans read 70 Gbps as 123 after a failback. |
| Counters that are updated more slowly than they are polled | Read 48 polls at a start, and retain 144 polls of each pair that repeats values. | A second query in each poll, chosen by growth, missed a slow counter that was stalled. Always querying 144 polls is 12 times the load. |

`tests/shadow/prometheus/test_generated_counters.py` polls generated counters of a constant total. It found five more causes in the first
version of the rule: late updates, a stray value inside a run, a successor series that is too new for a rate, the gap before that successor, and
interpolation across a change of rate. Leaving pauses out of the mean read bursty traffic as up to twice its rate, so a counter with two recent
pauses is averaged across them.

## Costs and limits

- Converting one poll of 30,000 series takes 1.8 s of CPU, against 1.3 s with separate spans (one run each on a busy machine).
- Retained samples take 16 bytes each, or 140 MB per replayer if all 30,000 series are slow and scraped twice per poll.
- Two faults of one series within a few updates can still give a wrong rate for a while, in 0.2% of
  [the generated runs](bugs/two-counter-faults-distort-rate.md).
- Traffic that often pauses has a biased mean: a pause reads as traffic at first, and as 0 after 7 missed updates.
- A counter that stops looks like a stalled collector at first, so its traffic is counted for 7 more updates.
- Equal values do not prove that two series are one counter, because two routers can share a load equally. They count only with `instance`.
