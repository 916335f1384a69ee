# A group's second spelling escaped its drain

- **Found by:** a model that tested inputs on the running cluster.
- **Symptom:** `drain --group` succeeded while a circuit of the group carried 80 Gbps. Its cell had a zero-width space, or, in a scenario's own `links.csv`, another case.
- **Cause:** Only `import` merged spellings, and only names of sites and devices lost their invisible characters.
- **Fix:** Every topology that is read merges its groups, with a warning. One rule folds all names, so tags lose invisible characters too. A scenario's event can name a group in any spelling.
- **Cost:** `configure` refuses such a scenario beside a deployment that has both spellings, and says to provision it again.
- **Test:** `test_an_invisible_difference_splits_no_group_or_tag`, `test_a_stored_topology_has_literal_sites_and_one_spelling_of_a_group`; `inputs/second-group-spelling-escapes-drain`.
