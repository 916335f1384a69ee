# The router of a site without circuits got no plan

A model that tested the running cluster found it. `circuit retire` of a site's last circuit timed out and left the migration
open. Afterwards `GeltrunInFallback` fired without end, and `events` showed a revocation and an incomplete rollout.

## Cause

The controller counted a router without a live link as disconnected, and revoked it in every cycle. The router kept its plan of the old
deployment until the lease ended, which `finish` waits for, and never had another.

## Fix

A router whose circuits are all retired is disconnected only while it does not answer. It gets empty plans, so no command or view needs a
special case. It is polled every 2 s, since no link state shows that it was switched off. It counts for a takeover only in a slice that has
no other router; otherwise an instance that reaches only this router could alternate with the leader.

If it restarts while no retired circuit has a signal, no neighbour confirms its clock, and it accepts no plan. So it exports no remaining
lease, on which the fallback alerts are based. The views still show it as a router without a plan.

## Test

`tests/controller/test_retired_site.py`, and the cases `clients/retiring-last-circuit-times-out` and
`clients/site-without-circuits-fires-fallback-alert`.
