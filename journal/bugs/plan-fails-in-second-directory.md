# `plan CLUSTER` failed in a second operator's directory

- **Found by:** a model that tested the operator's tools.
- **Symptom:** After any migration or `circuit` command it exited with "has no valid manifest.json", naming a temporary directory.
- **Cause:** A poll copies only one router's files of a missing deployment, and deletes them. `plan` needs the whole deployment.
- **Fix:** It downloads that from a mirror.
- **Test:** `test_second_directory_plans_from_a_deployment_that_it_lacks`; `tools/plan-fails-in-second-directory`.
