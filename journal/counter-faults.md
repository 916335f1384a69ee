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
| A pair's traffic moves to another series | Sum all series at the latest time at which each has a rate. | Each series' own latest rate counts the traffic twice. Giving the pair no rate lets one sporadic series hide a large one indefinitely. |
| Counters that are updated more slowly than they are polled | Query 12 polls, and 48 if such counters hold a noticeable part of the traffic. | Always querying 48 quadruples the cost. Keeping samples between polls does not help the start or the history. |
| A partial result | Compare its number of series with the last usable poll. | Failing every such poll was built first. A cluster then could not start while a remote store that held none of its series was down. |

## Costs and limits

- Converting one poll of 30,000 series takes 0.78 to 1.31 s of CPU, against 0.17 to 0.29 s before (three alternating runs on a busy
  machine). The window has 24 samples instead of 10.
- A counter that stops looks like a stalled collector at first, so its traffic is counted for 7 more updates.
- Equal values do not prove that two series are one counter, because two routers can share a load equally. Only labels identify replicas.
- A store that is already down at the first start hides its series. Only the warning shows that.
