# Removing a link without a signal ended both of its agents

**Found by.** A model that tested this release.

**How it showed.** Going back from an added circuit that had failed raised `IndexError` at `finish`.

**Cause.** The router's own down links outlived the topology in three ways: until the next step, in the driver's next report, and in the damping of a flapping link.

**Fix.** Each keeps only the links of the topology in force.

**Test.** `tests/router/test_runtime_tasks.py`: `test_a_link_without_a_signal_can_be_removed`.
