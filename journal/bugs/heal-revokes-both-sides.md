# A heal stopped the routers on both sides of a cut

**Found by.** A model that checked the record of a running cluster.

**How it showed.** Each side had a leader. At the heal the later generation revoked one side, as it must. The other side stopped 0.25 s later, for 1.1 s.

**Cause.** A generation crosses a healed bundle up to 1 s before that is advertised as up. The revoked side's leader adopted it, still saw the cut, and announced an even later one.

**Fix.** An instance that has revoked routers, and then hears of a later generation, announces none until its campaign's timeout of 2 s.

**Cost.** If the cut persists, the routers of that side wait 2 s longer for their plans.

**Test.** `test_heal_whose_bundles_come_up_late_stops_only_one_side` in `tests/controller/test_revocation.py`.
