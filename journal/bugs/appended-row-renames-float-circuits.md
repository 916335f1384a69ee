# An appended row renamed every circuit, and a drain lapsed

- **Found by:** a model that tested inputs on the running cluster.
- **Symptom:** pandas had written the IDs as `1007.0`, which were deployed as `1007`. With one more row `1010`, `provision --from` retired and added every circuit, and a drained one carried 80 Gbps.
- **Cause:** `import` removes `.0` only if every ID has it, and the alignment matched an exported `7` to a deployed `7.0`, but not the reverse.
- **Fix:** It matches both ways, if the export lacks the deployed spelling.
- **Test:** `test_circuit_keeps_the_id_that_was_deployed_as_an_integer`; `inputs/appended-row-renames-float-circuits`.
