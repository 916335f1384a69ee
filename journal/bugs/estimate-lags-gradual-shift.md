# Estimates lagged behind a gradual shift

**Found by** a model that tested the running cluster. Two routers of one slice shared a link in opposite sine waves, and carried 94.6% of central, or 92.5% in compressed cycles.
`interactive` traffic that rose by 5% every 10 s lost 8.1% beside its slice's `bulk`.

**Cause.** A read is the mean of the last 10 s, and its plan serves the next 10 s. The changes were too small for a step report.

**Fix.** If a router's traffic of one class has moved one way in three consecutive reads, by over 2% per read, the estimate leads by 1.5 reads.
The worst of four simulated cycles rises from 93.6% to 95.7%.

**Open.** On processes, compressed cycles carry 94.8 and 95.8%, so `core/gradual-shift-inside-slice-loses-throughput` stays an expected failure.
The rising `interactive` traffic still loses 5.7% in simulation, against 7.8%. A lead of two reads in a prototype left 4.8%, and a threshold of 1% gained nothing.
The [readings' bias](interactive-dropped-beside-own-bulk.md) adds to the lag. The case `core/slow-rise-drops-interactive` is an expected failure.

**Cost.** When a trend ends, the estimate overshoots for a read or two.

**Test.** `test_a_gradual_shift_between_two_routers_keeps_the_throughput_promise`.
