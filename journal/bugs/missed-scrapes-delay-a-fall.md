# Missed scrapes delayed a pair's rate by 27 scrapes

**Found.** A model that tested the running cluster let two series of a pair miss every fifth scrape, at different times.

**Cause.** [An earlier fix](two-counter-faults-distort-rate.md) skipped both samples beside every gap. The long increments of the two
series then overlapped without end, and the pair fell back to its mean over 24 updates.

**Fix.** Such a sample is skipped only if the rate rises at it, as it does at an old value.

| Skipped samples | Longest delay of a step in 60 lossy histories | Wrong among 150 histories with a stall and a gap |
| --- | --- | --- |
| all | 30 scrapes | 0 |
| none | 4 | 27, by up to 240% |
| rate before under 80% of the rate after | 8 | 3, by up to 12% |
| under 90% (chosen) | 10 | 1, by 1% |

**Cost.** A gap can hide a value that is old by a small part of a scrape, with an error of up to 10%.

**Test.** `test_missed_scrapes_do_not_delay_a_step`.
