# Disconnected halves never lent

Found by a model that tested the running cluster.

**Symptom.** A topology of two equal parts carried 107 of 190 Gbps.

**Cause.** A majority was counted among all sites, so each part acted as the smaller side of a partition.

**Fix.** It is counted among the sites that the topology connects. The owners of other parts always count as foreign, so a router resets its grants of them when a migration joins the parts. No fault schedule draws such a migration.

**Test.** `test_each_part_of_a_disconnected_topology_lends` in `tests/router/shares/test_lending.py`.
