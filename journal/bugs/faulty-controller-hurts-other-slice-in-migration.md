# A faulty controller hurt another slice during a migration

**Found by.** A model that tested the running cluster.

**How it showed.** After `commit`, a link's policers passed 124% of its capacity. A faulty controller used that, and another slice lost 15% of its traffic.

**Cause.** Each policer passed the larger of its slice's two shares until `finish`.

**Fix.** A router commits only once all are prepared, and none returns to the old shares before this one has prepared again. So a committed router polices at the new shares.

**Still open.** A prepared router cannot tell whether a headend is still on the old shares or already on the new ones. Policing at either would drop healthy traffic, and avoiding that needs a fourth step, which 0.4.0 lacks.
Links with loans keep their reservations, which include the larger share.

**Test.** `tests/router/shares/test_migration_policers.py`, with an expected failure for a prepared router, and the case of this name.

**Fixed after 0.5.0:** see [policers-of-an-open-migration.md](../policers-of-an-open-migration.md).
