# A second `start` emptied the process list

**Found by** a model that tested the running cluster.

**Symptom.** A second `start` that could claim one node removed the first one's nodes from `processes.json`.

**Cause.** Each supervisor replaced the whole file.

**Fix.** A supervisor keeps the rows of other running nodes, and updates the file under a lock on its directory.

**Cost.** One read per update. On NFS there is no lock, so simultaneous updates can lose a row.

**Test.** `test_second_supervisor_keeps_the_first_ones_nodes_listed`.
