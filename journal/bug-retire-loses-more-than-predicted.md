# A retirement lost more than it predicted

**Found.** A model that tested the running cluster retired a circuit under heavy load. The command predicted no loss, and 1.3 to 2.1% were lost.

**Cause.** The prediction was right, and the lender wrong. One high reading recalled 1.1 times its load: 246 Gbps of a link, of which it used 204.
Only a new publication ends a recall, but the deadband compared the new bids with shares that left the recall out. So on constant traffic it never ended.

**Fix.** A lender with a recall also applies the deadband to the shares that include it. In simulations of the case, three of six seeds lost 1.2 to 2.0%
before, and none over 0.03% afterwards. Predicting with static shares was rejected: it would refuse every change that needs a loan.

**Cost.** One more transfer after a recall that another slice needs back.

**Test.** `test_a_recall_ends_once_the_lender_no_longer_needs_it`, and the case `operations/retire-loses-more-than-predicted`.
