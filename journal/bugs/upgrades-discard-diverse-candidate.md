# Upgrades discarded a diverse candidate

Found by a model that tested 0.6.0.

- **Symptom:** With `--fail-group` or `--fail-link`, `plan` bought circuits for 200 and called that the lower bound, where one for 10 sufficed.
- **Cause:** The failed bundles, routers and groups were inferred from the set of down links.
- **Fix and cost:** They are those that the what-if names, so the API has `down_bundles` and `down_routers`. A cluster names none: there a silent router without links has failed, and a group of several circuits that are all down.
- **Test:** `test_a_candidate_is_discarded_only_if_the_what_if_names_its_risk` in `tests/te/offline/test_upgrade_selection.py`.
