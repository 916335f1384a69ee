# A heal between two leaders violates the throughput promise

**Found by** [the drill of 1,000 routers](../fleet-drill.md#why-the-heal-violated-the-promise) on 227 machines, at 6df69607 with seed 9784, in one run.

**How it showed.** The cycle with a region's partition and its heal carried 92.5% of central.

**Cause.** Three slices had a leader on each side. The heal revoked the losers' routers at once, but the winners' fences reached them only after 2.5 to 5.8 s, and two losers took over again. First plans came after 6.1 to 7.4 s.
Why the fences were late is not established. The hypervisor withheld 47% of the CPU time.

**Fix.** None.

**Test.** None. It has shown only with real round trips: `python -m experiments.large_cluster prepare DIRECTORY --seed 9784 --hosts FILE`.
