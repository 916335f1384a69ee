# A pause during a drain failed the fallback check

**Found by** the comparison of past states with live polls.

**Symptom.** `verify` reported that a router, which was paused for 45 s without a supervisor, "kept version 249433 for
11.25 s past its lease".

**Cause.** A resumed router dates the expiry of its policies back into the pause. During a drain, the history derives a
record from that expiry, and took it as proof that the router ran.

**Fix.** The derived record is no such proof.

**Test.** `test_a_pause_during_a_drain_lasts_until_the_router_resumes`.
