# A router's restart made `prepare` fail as refused

**Found.** A model that tested the running cluster restarted a router during `prepare`, which exited with 2 and reported a missing manifest.

**Cause.** The transfer skipped a node that did not respond. The ballot then waited for that router, which refused it without the files.

**Fix.** After a refusal the command sends the files to the nodes that have missed them, and repeats the ballot. It gives up once no further
node gets them.

**Cost.** None.

**Test.** `test_router_that_restarts_during_the_transfer_gets_the_files_afterwards` in `tests/ops/operations/test_migration_commands.py`.
