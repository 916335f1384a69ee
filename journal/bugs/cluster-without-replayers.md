# A cluster without replayers cannot be configured

Found by a model that tested the running cluster and its commands.

- **Symptom:** `configure --gnmi-reads` required rows for replayers, and `status` and `GeltrunNodeDown` then reported them as down.
- **Cause:** Every list of a cluster's nodes included one replayer per slice.
- **Fix and cost:** With `--gnmi-reads`, the inventory may omit all replayers, and so may that of `migrate`. Targets and certificates cover only the listed ones. An existing cluster removes them from `inventory.json` and `prometheus-targets.json`.
- **Test:** `tests/node/test_inventory_without_replayers.py`.
