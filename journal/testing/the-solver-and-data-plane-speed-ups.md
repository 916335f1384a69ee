# A second reading of the faster solves and emulated renewals

A model that wrote none of these changes read them, from 41c96333 on: `solver/`, `te/`, `controller/backup_policies.py` and `lab/dataplane/`.

## What it found

One bug: [a late renewal waited for its round](../bugs/late-renewal-waits-for-its-round.md). It is fixed.

## What it ran

| Check | Result |
| --- | --- |
| Leases extended 0.5 to 8 s before their end, in four phases of the clock, on a ring of forwarders | the bug above |
| 24 sequences of 8 planning jobs on `small`, against 41c96333. They have outages of up to all sites, a bundle that stays down, traffic from 0 to twice the peak, and classes in half | no exception; planned traffic +0.03% on average, and -0.36% at worst |
| The same sequences for a relay's bids | no exception; carried traffic -0.01% on average, and -0.38% at worst |
| The backward search against the forward one, for all pairs of `fleet` with weights of 0 and infinity, and hop limits of 3, 6 and 14 | equal pairs and weights; each path enters its site once |

None of these ran as processes. The backup policies, the cancellation and the commits after 50174b84 were only read.

## Leads

- While any bundle stayed down, the solution from before an outage was never replaced, so a later warm start could be days old. A later change renews it unless an outage lasts.
- A new path is dropped if it gains under 3% of its round's mean. A small pair may so keep a congested path in a relay's solve or a joint one.
- `SolverStatus.SOLVED` now also covers a gap that missing paths or small overloads explain, so the warning about a gap is rarer.

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_the_lease_of_a_plan_is_renewed_by_resending_as_version_0_5_expects` became `test_a_lease_in_short_cycles_is_renewed_by_resending` | Its subject, a peer of 0.5.0, is no longer supported. The new one permits requests and reports, but still no announcement, and checks the delivered traffic as before. |
| `test_second_directory_follows_a_migration_whose_files_it_has` skips `.staging-*` when it copies the cluster | As strict: no command reads those directories. |
