# The guard ignored inherited allowances

Found by a model that tested 0.6.0.

**Symptom.** `migrate prepare` predicted no loss, and ended the inheritance with which a router carried 30 Gbps of interactive traffic.

**Cause.** The model had only each router's own safe allowance, so that traffic was lost before the command too.

**Fix.** It calls the routers' `find_absent_routers` and `Inheritance`. That alone would have accepted a router's drain without a controller, whose sibling inherits only after the leases.
So a router's drain is also predicted with the plans in force.

**Test.** `test_migration_is_refused_if_it_ends_an_inheritance`, and the case `sites/prediction-ignores-inherited-allowance`.
