# `provision --from` reset the segment depth

**Found by.** A model that tested the running cluster.

**How it showed.** Routers that were provisioned for 4 segments got lists of 5.

**Cause.** Only the slices were copied from the previous deployment.

**Fix.** The depth is copied unless the option is given.

**Cost.** A default depth no longer grows with the diameter. One below the diameter is refused.

**Test.** `tests/model/test_alignment.py`.
