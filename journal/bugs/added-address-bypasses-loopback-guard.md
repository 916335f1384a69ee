# An added address bypassed the loopback guard

**Found by** a model that tested the running cluster.

**Symptom.** Nodes without certificates or `--insecure` sent their tokens in plain text to an added router
beyond loopback.

**Cause.** Only a node's start checked the inventory.

**Fix.** A node's `Connector` carries the restriction, and opens no such channel. The node refuses to store
such an address, and ignores it in its file, so it refuses the migration and keeps running. `migrate prepare`
refuses to add it to a cluster on loopback.

**Test.** `test_added_address_beyond_loopback_reaches_no_connector`, and
`test_operator_adds_no_address_beyond_loopback_without_certificates`.
