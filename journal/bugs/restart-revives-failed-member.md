# A failed member was advertised as up after both of its routers restarted

**Found by.** A model that tested the running cluster.

**How it showed.** The routers at both ends of a failed member restarted before their replayers. Every headend refitted to the whole bundle, which then read 124 to 133%.

**Cause.** A starting router took every link to have a signal until its data plane reported otherwise, and so withdrew its advertisement of the failure.

**Fix.** Each update says whether its sender knows the signal. While neither end does, both advertise only the bundle's smallest member as up: a load that fits it fits any live member.
Keeping the earlier advertisement was rejected, since a neighbour's outage replaces it with the whole bundle. Storing the signal would miss a member that fails during the restart.

The first version waited without limit, so a driver that reports only changes left its bundles at one member (`idle-driver-keeps-members-down`, found by a model that tested the running cluster). A driver now has 3 s for its first report. One that reports a failure later than that still has the old bug.

**Cost.** A bundle between two restarted routers has one member's capacity until one of their data planes reports, or for 3 s with drivers. A new field in `LinkStateUpdate`, which 0.4.0 ignores.

**Test.** `test_bundle_fits_either_member_until_one_end_knows_the_signal` in `tests/router/test_member_failures.py`, and `tests/cases/core/restart-revives-failed-member`.
