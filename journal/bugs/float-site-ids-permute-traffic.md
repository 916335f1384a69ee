# Numeric names that were saved as floats permuted the traffic

- **Found by:** a model that tested inputs.
- **Symptom:** With sites `2.0`, `1.0` and `0.0`, a matrix without names went to the wrong pairs, and `--sites` renamed node 0 to `2.0`. With decimal commas, the groups `7,0` and `8,0` shared a group 0.
- **Cause:** Only integers counted as numbered sites, and every comma separated groups.
- **Fix:** Such sites are sorted and matched by their numbers. In a file with decimal commas, a column of groups, tags or circuit IDs that has only cells like `7,0` has floats. A tester showed that deciding by cell cut group 0 from real lists, and that an ID which 0.6.0 had deployed as `7,0` must still match. The Python API also refuses a class's label that is no string.
- **Test:** the three tests from `test_sites_that_are_all_floats_are_sorted_by_number` on; `inputs/float-site-ids-permute-traffic`.
