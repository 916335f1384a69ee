# A revoked router and a member used the same allowance after a heal

**Found by.** Reasoning, after the random fault schedules had shown the case that stays open.

**How it showed.** In a scripted run, a revoked router started behind a cut where nobody knew the generation. When the cut healed, the members used its links before it had heard of the generation.

**Cause.** The argument for [revocation](../revocation-and-takeover.md) orders the messages at the revoked router only. A member nearer to the healed bundle hears first.

**Fix.** While a generation is in force, a member has no allowance on the links of newly reachable sites for one flooding time. A revoked router that never heard of the cut is [another bug](revocation-during-a-heal.md).

**Cost.** For a lease after a revocation, that slice uses a returning site for transit 1 s later.

**Test.** `test_member_and_revoked_router_do_not_share_a_link_when_a_cut_heals` in `tests/controller/test_revocation.py`.
