# A retired site keeps the shares static for good

Found by a model that read the code.

- **Symptom:** All circuits of a site were retired, and its router was switched off. `shares dynamic` then always failed. The upgrade guide starts with
  `shares static`, so such a cluster would have lost its loans at the upgrade.
- **Cause:** The command required an answer from every site of the topology, which keeps a retired site's row.
- **Fix:** It requires the sites that have a circuit, and any other whose router answers. `drain` and the guard already count only linked sites.
- **Cost:** The version of a retired site's router is not checked. Upgrade it before its site gets a circuit again.
- **Test:** `test_shares_become_dynamic_without_the_router_of_a_retired_site` in `tests/ops/operations/test_routine_changes.py`, on processes.
