# Unchanged link sets were new objects

**Found by.** A model that tested 0.6.0.

**How it showed.** A driver that compared by identity reprogrammed its ports at each call.

**Cause.** The next state was built from fresh, equal values.

**Fix.** It replaces only the fields that differ.

**Test.** `tests/drivers/test_agent.py`: `test_the_unchanged_parts_of_a_state_are_the_same_objects`.
