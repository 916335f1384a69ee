# Traffic above a circuit's old capacity is omitted

Found by a model that tested the running cluster and its commands.

- **Symptom:** After `circuit resize`, 200 Gbps on a link of 400 read as 0.
- **Cause:** Each site's limit came from the topology file, once.
- **Fix and cost:** Replayers and a resume use the highest limit of any of the cluster's deployments, so a reduction does not lower it. A poll lists one directory more.
- **Test:** `tests/shadow/test_restarts.py`.
