# `provision --from` restored a circuit without a message

**Found by.** A model that tested the running cluster.

**How it showed.** A retired circuit that the export still listed had its capacity again.

**Cause.** Only retired and appended rows were printed.

**Fix.** Restored rows are printed too.

**Cost.** None.

**Test.** `tests/model/test_alignment.py`.
