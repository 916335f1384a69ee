# A revocation on a cut that was younger than one flooding time

**Found by.** The random fault schedules (mixed seed 61070 at 1a3acb5), and reasoning about [an earlier fix](revoked-router-shares-link-after-heal.md).

**How it showed.** In two ways.

- A hub returned, and its bundle to the only router that the controller reached came up 10 ms before the others. For that moment a healthy router seemed to be behind a cut. It was revoked, and admitted nothing. This was no regression: the rule is that of 0.4.0.
- A cut of 0.7 s healed before a distant router had heard of it. Its allowance had been given away, and the slice held 133% of its share.

**Cause.** The controller revoked on a view that was milliseconds old.

**Fix.** If a disconnected router still has a live link, the generation is announced only once the cut has been unchanged for 1 s. A router whose own bundles are all down learns the generation before any of them is up, and needs no wait.

**Cost.** After a partition, or the failure of two adjacent routers, the slice's next plans come up to 1 s later.

**Test.** The first two tests of `tests/controller/test_generations.py`.
