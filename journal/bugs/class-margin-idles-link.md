# The margin of a higher class idled a full link

**Found by** `benchmarks.random_networks`: seed 9230 carried 94.2% of central. A model that tested the running cluster found the
case `core/lender-of-higher-class-idles-link`, which stays open.

**Cause.** A lender's 32 Gbps of `default` traffic were read as 35 to 38. The link's owner added its class margin of 10%, which was not part of the 5% that margins and reading errors may idle.

**Fix.** While the network loses traffic, the margin of `default` traffic on an arc that `bulk` contends for is at most what remains of those 5%. A slice obtains that by claiming a part as `bulk`,
so no message changes. The seed carries 95.3%.

**A regression.** At first the margin of `interactive` traffic was limited too. A model that tested the running cluster found 3.8% of it dropped beside a flood of `bulk`
(`test_interactive_traffic_keeps_its_margin_beside_a_flood_of_bulk`). That part is undone, so an overestimated `interactive` lender or borrower stays open.

**Cost.** Underestimated `default` traffic has less margin against another slice's `bulk` in a small network.

**Open, and the failed attempts.** A lender whose one pair is over half of the network's throughput keeps its class margin. Without it, 85 Gbps of `interactive` traffic
lost 0.8% to `bulk`. Also claiming the discounted part of its readings as `bulk` kept an overestimated `default` lender of 70 Gbps above 95%, but those 85 Gbps then lost 3.5%.
Both break the tests that a class carries its forecast, in `tests/test_classes.py`.

**Tests.** Seed 9230, and `test_an_overestimated_lender_of_a_higher_class_idles_under_5_percent`, which had 92.8% and has the expected failure.
