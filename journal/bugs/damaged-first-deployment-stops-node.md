# A damaged file of the first deployment stopped its node for good

**Found by** a model that read the code.

**Symptom.** The node exited with 2, although other nodes had the file.

**Cause.** Only later deployments were fetched, from mirrors that the first deployment's files name.

**Fix.** Before it loads, a node checks its files and asks the nodes of its inventory for the damaged ones,
for at most 10 s. If it cannot load after that, it exits with 3 and is retried. No node may have a copy of a
router's own part; only the operator can then restore it. A manifest that is wrong but parses is not repaired.

**Test.** `test_damaged_files_of_the_first_deployment_are_fetched`.
