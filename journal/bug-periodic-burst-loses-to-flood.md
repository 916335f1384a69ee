# A periodic burst loses to another slice's overload (open)

Found by a model that tested the running cluster.

**Symptom.** A lender offers 45 Gbps for 20 s of every 150 s, beside a slice that fills the link. It admitted 44% of what static shares carry,
and the cycle carried only 92.5% of central.

**Why the loan takes 13 s.** A reading is the mean of 10 s and arrives 1 s later. The rounds, the transfer and the plan take the rest. The
router's exact meter knows after 1 s, but a router may tell others only its readings, and its drops depend on its controller.

**The conflict.** A reserve between the bursts idles 37% of the link. Predicting them needs two bursts to learn the period, and fails for irregular ones.
So the capacity is either idle or 13 s late. We keep the 95% of central where lending can reach it.

**What changed.** Simulated, on one link of 100 Gbps, in the second cycle:

| The lender's bursts of 20 s | Of central, before | After | The lender, of static shares, before | After |
| --- | --- | --- | --- | --- |
| 45 Gbps every 150 s | 92.4% | 94.8% | 52% | 53% |
| 15 Gbps every 120 s | 88.7% | 97.6% | 98% | 67% |
| 15 Gbps every 60 s | 90.4% | 96.2% | 97% | 58% |
| 45 Gbps every 60 s | 69.4% | 69.1% | 96% | 94% |

- The end of a burst was retained for one more reading. That now applies only to a first burst of one reading, which may start an alternation.
- Small repeated bursts are lent, but only where the price shows that others drop traffic, and not beside a faulty slice.
- Large frequent bursts stay retained. The 13 s after each would idle over 5% anyway, so lending would break both promises.
- The retained size decayed between two bursts, which cost the lender 1.4% with exact readings. The table predates that fix.

**Tests.** `test_small_or_rare_bursts_of_a_lender_idle_under_5_percent_of_a_full_link`, `test_repeated_bursts_carry_what_static_shares_would` and
`test_fast_swaps_carry_what_static_shares_would`. Expected failures beside them show each side of the conflict.
