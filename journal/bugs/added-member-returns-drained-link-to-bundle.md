# A drained link carried traffic once its bundle gained a member

**Found by.** A model that tested the operator's tools.

**How it showed.** The only circuit between two routers was drained, and `circuit add` added its replacement. The device then divided the traffic over both.
So it did for a member that was added to a drained group, and for one that 0.6.0 had drained.

**Cause.** A device leaves out only the members whose drain is enforced. Only `drain` enforced one, and only if the bundle had another member at that time.

**Fix.** Every step of a migration, and `shares`, which ends an upgrade, enforces the drains of all members that the responding headends avoid. They wait for nobody, so they fail in no new case.
A link that joins a drained group while it carries traffic is enforced by the first step after its headends have left it, at the latest by `finish`.

**Cost.** One more round of reads per step while any link is drained.

**Test.** `tests/ops/operations/test_drained_members.py`, and the case `tools/added-member-returns-drained-link-to-bundle`.
