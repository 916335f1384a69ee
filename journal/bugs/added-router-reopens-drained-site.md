# An added router reopened a drained site

**Found by** a model that tested 0.6.0.

**How it showed.** After a migration added a router to a drained site, all 80 Gbps of transit traffic crossed the site again.

**Cause.** A site's drain was one record for each router that existed then. A circuit that joined a drained group was left out in the same way.

**Fix.** `prepare`, and each slice's commit, extend the drains of sites and groups to their new members. See [drains by name](../drains-by-name.md).

**Test.** `test_router_that_is_added_to_a_site_has_the_drain_of_that_site` and `test_circuit_that_is_added_to_a_drained_group_is_drained` in `tests/ops/operations/test_drain_names.py`.
