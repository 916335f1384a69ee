# An upgraded `start` killed the nodes that it should adopt

**Found.** A model that tested the running cluster killed the `start` of 0.4.0, and ran the new one.

**Cause.** [An earlier fix](moved-data-directory-leaves-node-running.md) compares each node's listed data directory with the inventory. 0.4.0 lists none.

**Fix.** Such a row is compared only by its address. A node of 0.4.0 whose directory has moved therefore keeps running, as it did in 0.4.0.

**Test.** `test_orphans_that_are_listed_without_a_data_directory_are_adopted`.
