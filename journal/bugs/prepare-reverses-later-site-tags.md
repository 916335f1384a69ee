# `prepare` reversed a later change of tags, groups or latency

**Found by** a model that tested 0.6.0.

**How it showed.** A stale deployment that tagged another site removed the tag by which the policy excluded a site, without `--force`.

**Cause.** All sites' tags were compared as one value, and groups, latency and device limits not at all.

**Fix.** `model/network_changes.py` lists every property that an operator sets, and compares each with the target's base. A later policy counts even if the target has its own. `provision --from` prints changes of latency and groups.

**Test.** `test_deployment_with_changes_of_its_own_lacks_a_later_change` in `tests/model/test_network_changes.py`.
