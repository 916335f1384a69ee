# Constant interactive traffic was dropped beside its own slice's bulk

Found by a model that tested the running cluster.

**Symptom.** Five routers sent 15 Gbps of interactive traffic each over a link of 100 Gbps that a sixth filled with bulk. They lost 1.8%, and one pair 3.5%.
Release 0.4.0 lost 0.1%.

**Cause.** The reads have a bias of about 4% that lasts many cycles. Two deviations of headroom covered it, until
[idle headroom was limited to 2%](bug-interactive-headroom-idles-link.md). An underestimated router has no bulk of its own to displace, and the controller never learned of the drops.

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

**Open.** The limit on headroom stays, because the bug that it fixed broke the promise of 95%.

**Test.** The case `core/interactive-dropped-beside-own-bulk` is an expected failure.
