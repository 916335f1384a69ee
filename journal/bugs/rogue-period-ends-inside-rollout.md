# `verify` ended a rogue period inside the next rollout

- **Found by:** a model that audited 180 sites under faults.
- **Symptom:** "rate limits exceeded the shares by 2.258%" for 11 ms, directly after a rogue period. Only the rogue slice exceeded its share, and no honest plan had raised anything.
- **Cause:** The period ended when the last rogue plan was replaced. Its replacement is a shrink plan, which may keep allowance that fits only once the other routers have shrunk too.
- **Fix:** The period lasts until the slice's other routers have their first later plans, if those follow within 5 s. Without that bound, an unreachable router would hide a real excess.
- **Test:** `test_a_slice_is_rogue_until_all_of_its_routers_have_shrunk`.
