# A retirement loses more than it predicts

**Found.** A model that tested the running cluster retired a circuit under heavy load. The command predicted no loss, and 1.3 to 2.1% were lost.

**Cause.** The prediction runs the share rule without the state of a running lender, such as its reserves. On the bottleneck of 300 Gbps it left the
lender 197, where the running one kept 244 and used 204. Which of its rules keeps the rest is not traced.

**Still open.** [Holding the shares of frozen slices](bug-drain-beside-frozen-slice-exceeds-limit.md) does not help, since it needs no freeze. Predicting
with static shares was rejected: it would refuse every change that needs a loan.

**Test.** The case `operations/retire-loses-more-than-predicted` is an expected failure.
