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

**Fix.** A router's status lists the interactive rate limits that drop traffic. Each is a lower bound of its pair's rate, and each read raises
the estimate to 2% above it (`controller/rate_corrections.py`). Under real overload the limit is below the estimate, so nothing changes.
On processes the case loses 0.0%, and 0.2% of one pair.

**Cost.** One field in the status, and about one plan per 2% of the bias. These repeat when a correction expires, in every fourth cycle.
The pair drops traffic until the last of them, 10 s per plan.

**Tests.** `tests/controller/test_rate_corrections.py`, and the case `core/interactive-dropped-beside-own-bulk`.
