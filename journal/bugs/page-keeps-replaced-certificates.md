# The page kept replaced certificates

**Found by** a model that tested the running cluster.

**Symptom.** After new certificates and a restart of the nodes, a running `geltrun web` stayed `unreachable`.

**Cause.** It opened its channels again only when the inventory changed.

**Fix.** It also does so when a file of its credentials changes.

**Tests.** `test_the_page_opens_its_channels_again_with_replaced_certificates`, and `tests/cases/clients/page-keeps-replaced-certificates`.
