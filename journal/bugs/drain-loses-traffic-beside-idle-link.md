# The links of a drained site were never lent

**Found.** A model that tested the running cluster drained a site and one of its circuits. The prediction was no loss, but 4.5% was lost
while the site's last link was 25% full.

**Cause.** An owner held every slice's present share of a drained site's links, for slices that cannot replan. That came before all claims,
but the site's own traffic still uses those links and can change. The prediction knows no held shares.

**Fix.** On such links the present shares are kept only from what the claims and their headroom leave. A frozen slice's share still comes
first.

**Cost.** A slice without a controller loses its transit through a drained site before its lease ends, if the site's own traffic needs that
capacity.

**Test.** `test_the_link_of_a_drained_site_is_lent_for_its_own_traffic` in `tests/router/shares/test_lending.py`.

Another model that tested the running cluster found the same bug as `core/drained-site-cannot-borrow`, at 70% of central, and also after a
restart of the drained site's router. `test_a_drained_site_borrows_again_after_its_router_restarts` covers that.
