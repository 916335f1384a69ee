# A burst of one second kept a limit below its share

**Found by** a test that a model added for the shares of bursty traffic.

**Symptom.** A pair offers 150 Gbps for 1 s in every 6 s, and 5 Gbps otherwise. It carries 11.95 Gbps; its provisioned share would carry 12.5.

**Cause.** Its plan was computed while the share was 46.7 Gbps. The share and the allowance then grow to 50, but the rate limit is still 46.7
at every burst. The mean traffic fits, so no plan follows, and the router meters a burst only once it has ended.

**Fix.** With dynamic shares, a router whose plan needs no refit raises its limits into the spare budget, if their sum gains over 1% (`raise_limits`). The weights stay.

**Cost.** A share that only grows can now change a router's policies, which is one more log record.

The test passed until [brief steps were withdrawn](two-short-bursts-idle-link.md), probably because their reports caused another plan.

**Test.** `test_short_bursts_of_a_borrower_cost_neither_slice_its_static_share[1.0]` failed without it.
