# A second spelling of a group escaped its drain

**Found by** a model that tested the running cluster.

**Symptom.** `circuit add --srlg Rhine-Duct` made a second group beside `rhine-duct`, whose drain then left the circuit in use.

**Cause.** `import` folded the spellings of groups, and `circuit` did not.

**Fix.** It takes the spelling of an existing group. A scenario that was written by hand can still have both, because folding there would change stored deployments.

**Test.** `test_circuit_that_is_added_to_a_drained_group_is_drained`; `operations/circuit-add-splits-group-by-case`.
