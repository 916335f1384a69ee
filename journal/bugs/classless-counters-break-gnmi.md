# Counters by site broke gNMI in a deployment with classes

**Found by.** A model that tested 0.6.0.

**How it showed.** A Get of `/geltrun` failed with `IndexError`.

**Cause.** The times of a counter with one row were indexed by class.

**Fix.** The index follows the counter's shape.

**Test.** `tests/protocols/gnmi/test_demand_timestamps.py`: `test_counters_by_site_are_dated_although_the_policies_have_classes`.
