# `prepare` could not repair mirrors that lacked an address

**Found.** A model that tested the running cluster restored the mirrors from before a site was added. The command that `migrate status`
named was refused, and 40 to 83% of the traffic was delivered.

**Cause.** A step sent only the addresses of the sites that its own migration adds.

**Fix.** Every transfer of a deployment also offers the addresses of all of its added sites. A node stores those that it lacks. Only
`--inventory` replaces an address.

**Cost.** None.

**Test.** `test_prepare_repairs_an_address_that_no_mirror_has` in `tests/ops/operations/test_added_site.py`.
