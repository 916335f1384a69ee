# A router started with another node's certificate

**Found.** A model that tested the running cluster listed it as a lead. With `router-1`'s files under `router-0`'s names, that router
started, but no controller or command could reach it. Beside other routers of its supervisor it carried its safe plan.

**Cause.** A node verified its own certificate without its name.

**Fix.** It verifies the name too, logs a mismatch, and exports an expiry of 0. A router without Unix streams to other routers
can have no link, and exits with an error that names the file. The others keep running, because a refusal would stop their traffic.
A key that does not match its certificate now gives an error with the files' names, not a traceback.

**Test.** The two tests of `the_certificate_of_another_node` in `tests/node/test_start_failures.py`.
