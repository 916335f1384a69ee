# A long host name stopped the routers

**Found by** a model that tested the running cluster.

**Symptom.** With a name of 103 characters, every router of `start` failed.

**Cause.** The name of its Unix socket held the address, and Linux allows 107 bytes.

**Fix.** A longer name is replaced by its hash.

**Test.** `test_longest_host_name_gives_distinct_unix_sockets`.
