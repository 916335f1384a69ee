# A migration silently removed a circuit from its group

**Found by** a model that tested 0.6.0.

**How it showed.** No command named the change, and a later `drain --group` missed the circuit.

**Cause.** `provision --from` and `prepare` did not compare groups.

**Fix.** The first prints each such change, and the second [refuses to reverse one](prepare-reverses-later-site-tags.md).

**Test.** `test_deployment_with_changes_of_its_own_lacks_a_later_change` in `tests/model/test_network_changes.py`.
