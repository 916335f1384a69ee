# `circuit retire` cut off a drained site while its router restarted

**Found.** The model that wrote [the check of the recovered cluster](fault-hides-loss-of-drain.md) noted it.

**Cause.** For a migration, a drained site that did not respond was taken to stay off, so that its circuits could be replaced.

**Fix.** The exemption is gone, so `circuit` and `migrate` follow the rule of `drain`. Waiting for the router was rejected: no timeout tells a
reboot from a site that is switched off, and that site is as cut off when it returns.

**Cost.** Retiring the last circuit of a switched-off site needs `--force`, which 0.4.0 did not. Adding the new circuit first, or replacing all
in one migration, does not.

**Test.** `test_last_circuit_of_a_site_is_not_retired_while_its_router_is_down` in `tests/ops/operations/test_guard.py`.
