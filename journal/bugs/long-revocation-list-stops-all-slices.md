# One fence with a long list of revoked routers stopped every slice

**Found by** a model that tested 0.6.0.

**Symptom.** A generation that named one router 10 million times was flooded. Routers of every slice missed
their hellos, and a healthy slice admitted 9 to 21 of 70 Gbps per router, without recovery.

**Cause.** `Generation.revoked_sites` was checked nowhere, and every router scans it in each step.

**Fix.** The decoder refuses more than 5,000 entries. The announcing router requires ascending routers of the
sender's slice, and an ID whose round belongs to that slice. A neighbour skips any advertisement above 2 MiB,
and its database ignores a list that is not ascending.

The same review found that two announcements with one ID and different lists left the databases different for
good, since equality ignores the list. A heal would then await the echo of a router that does not count itself
as revoked. The greater list now wins everywhere.

**Test.** `tests/router/test_announcements.py`; the case `core/long-revocation-list-stops-all-slices`.
