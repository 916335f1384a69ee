# Constant interactive traffic was dropped beside its own slice's bulk

Found by a model that tested the running cluster.

**Symptom.** Five routers sent 15 Gbps of interactive traffic each over a link of 100 Gbps that a sixth filled with bulk. They lost 1.8%, and one pair 3.5%.
Release 0.4.0 lost 0.1%.

**Cause.** The reads have a bias of about 4% that lasts many cycles. Two deviations of headroom covered it, until
[idle headroom was limited to 2%](interactive-headroom-idles-link.md). An underestimated router has no bulk of its own to displace, and the controller never learned of the drops.

**Attempts.** Simulated, three cycles per seed:

| | Seeds | Interactive loss, mean and worst cycle | Of central, mean and worst cycle |
| --- | --- | --- | --- |
| Before | 10 | 0.99%, 2.2% | 97.8%, 96.4% |
| Idle headroom of up to 4% | 10 | 0.49%, 1.5% | 96.8%, 95.3% |
| Routers report saturated limits | 5 | 0.07%, 0.16% | 97.0%, 96.0% |

Headroom goes to the overestimated routers too, so it uses up the 5% before the loss ends.

**Built and undone.** A router's status listed the interactive rate limits that dropped traffic, and each read raised those estimates by 2%.
On processes the case then lost 0.0%. But that leads a controller to the exact rates, and the scenario format allows a router to tell other
nodes only noisy readings of its traffic.

**A second source of readings.** A router's own readings have an independent bias, so their mean with the counters has a deviation of 3% instead of 4.2%.
We simulated the best case of that, by giving the feed the mean of both biases. Over 20 seeds and 60 cycles:

| Idle headroom | Sources | Interactive loss, mean and worst cycle | Of central, mean and worst cycle | Cycles under 95% |
| --- | --- | --- | --- | --- |
| 2%, as now | 1 | 1.27%, 3.6% | 97.9%, 95.9% | 0 |
| 3% | 1 | 0.95%, 3.2% | 97.5%, 95.3% | 0 |
| Unlimited, as in 0.4.0 | 1 | 0.18%, 1.3% | 94.5%, 91.7% | 39 |
| 2% | 2 | 0.77%, 1.8% | 98.2%, 97.0% | 0 |
| 3% | 2 | 0.52%, 1.5% | 97.7%, 96.3% | 0 |

It would halve the loss and not end it, so we did not build it.

**The conflict.** Five reads of 15 Gbps can come from five rates of 15, or from any one rate of 16.3 (two deviations) and four of 14.7. Nothing that may leave a
router tells these apart. To drop no interactive traffic in each, all five need allowances of 16.3, which idles 6.5% of the link in all of them.
Allowances that overlap would let the link exceed its capacity. So strict priority, 95% of central and no overload cannot all hold, and the last two are the brief's.

**Open.** The limit on headroom stays, because the bug that it fixed broke the promise of 95%.

**Test.** The case `core/interactive-dropped-beside-own-bulk` is an expected failure.
