# A lender trusted prices that a late relay had not agreed to

Found by a model when a faster recall of loans made a test of relay bugs fail.

**Symptom.** The borrower's relay sent no claims. Twenty seconds after its traffic rose, the lender fell from 80 to 38 and then 76 Gbps, for 10 s in all.

**Cause.** A slice that is far short retains its static load until the prices converge. Rounds without the late relay counted as converged, although its owners never granted the loan that they assumed.

**Fix.** The slice retains that load while any relay is late.

**Cost.** Beside a late relay, a slice that is far short lends less.

**Test.** `test_a_lender_regains_its_shares_whatever_bug_the_borrowers_relay_has[sends no claims]`.
