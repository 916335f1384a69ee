# A deployment that descended from an unused one reversed a resize

**Found by** a model that tested the running cluster.

**Symptom.** After a resize to 800 Gbps, two `provision --from` in a row and a resize back to 400, `prepare` restored 800 Gbps without a message.

**Cause.** The cluster did not know the target's base, and compared with its first deployment, which hides a change that returned to the first value.

**Fix.** For an unknown base, it also refuses a value that an earlier committed deployment had and the present one lacks. The first attempt refused any value of a property that had ever changed, and an existing test showed that this refuses a harmless second attempt at a resize. Storing the whole lineage would be exact, but needs a new format, and does nothing for a target without a base.

**Test.** `test_target_of_an_unknown_base_reverses_no_change_back_to_the_first_value`; `operations/chained-provision-reverses-resize`.
