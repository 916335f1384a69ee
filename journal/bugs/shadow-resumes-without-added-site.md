# `shadow` resumed without an added site

Found by a model that tested the running cluster and its commands.

- **Symptom:** After a site was added, a restart accepted the earlier topology file. In one run, 2 to 17% of the traffic was then delivered.
- **Cause:** The file had to match any stored deployment, not the sites of the one in force.
- **Fix and cost:** A file with fewer sites than that deployment is refused, at no cost.
- **Test:** `test_a_restart_runs_and_measures_an_added_site` in `tests/shadow/test_shadow_command.py`.
