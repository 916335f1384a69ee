# A group that an export respelled lost its drain

- **Found by:** a model that tested inputs on the running cluster.
- **Symptom:** Group `7` was drained, and the next export wrote it as `7.0`. A circuit that joined it then carried 80 Gbps.
- **Cause:** Spellings were merged only within one file. The alignment compared an export's names with the deployed ones exactly.
- **Fix:** Groups and circuit IDs keep their deployed spelling, by the rule that `import` uses, if exactly one name matches on each side. `configure` compares in the same way.
- **A second bug:** A tester showed that a group which 0.6.0 had deployed in two spellings lost the second, and with it the drain of a joining circuit (`inputs/upgrade-respells-drained-names`). Each deployed spelling now stays, with all links of the group.
- **Cost:** `provision --from` cannot change only the case of such a name.
- **Test:** `test_a_group_and_a_circuit_keep_their_deployed_spelling`; `inputs/respelled-group-loses-its-drain`.
