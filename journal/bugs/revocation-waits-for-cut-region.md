# A revocation waited 14 s for a region that was cut off

Found by loan schedule 55000136, and by an audit that compared the check with the manual.

**Symptom.** A router that restarted without share messages stayed on 3% of its shares for up to 14 s, if adjacent routers had just been cut off.
`shares static` took as long. The manual says 6 s, and the check excused 15 s after every break.

**Cause.** The inner routers of a region can take 12 s to detect a cut. Until then they send on their loans, and would do so across a healed link before they
had heard of the revocation. So every owner waited that long. In the seed, an owner had resumed from a pause and counted from then.

**Fix.** The heal waits instead of the owners. A router keeps a healed bundle down while a router that it would reach has not advertised the latest revocation,
for at most the flooding bound of 1 s. Owners wait 2 s for any router that is cut off. The check now excuses 3 s.

**Cost.** A heal after a missed revocation takes a round trip longer. A router of 0.4.0 does not delay its heals, so during an upgrade the policers can drop a
borrower's traffic for one flooding time. A region still counts as isolated only after 14 s.

**Tests.** That seed, `test_a_restarted_router_leaves_the_floor_within_six_seconds_beside_a_recent_cut`, and
`test_a_healed_link_stays_down_until_the_borrower_behind_it_has_heard_of_a_revocation`. The last one is scripted, because none of 90 schedules of one-sided
partitions and mode changes noticed a missing delay.
