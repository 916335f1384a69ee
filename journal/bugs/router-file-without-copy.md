# A router did not start if no node had a copy of its own file

**Found by.** The model that wrote [the repair from other nodes](damaged-first-deployment-stops-node.md).

**Symptom.** With a damaged `router-N` part of the first deployment, every start failed until the operator copied it.

**Cause.** No other machine needs that file.

**Fix.** The router fetches the shares and the planning model, and a child process at the lowest priority computes the safe plans again, with the arithmetic of
`provision`. The result is used only if it matches the manifest's checksum.

**Still open.** Another release computes other safe plans, and nothing can replace a lost planning model. A controller's own file is not recomputed.
Starting on any other safe plan was rejected, since it could exceed the allowance that the controller reserves.

**Cost.** Each such start computes all safe plans, also if the checksum then differs.

**Test.** `test_router_starts_without_any_copy_of_its_file_of_the_first_deployment`, whose last case is the expected failure.
