# Provisioned shares ignored the latency bound

Found by a model that tested with `simulate`.

- **Symptom:** With static shares, only 50 to 70% of a slice's interactive traffic was within its bound beside another slice's bulk traffic.
- **Cause:** Provisioning checked only that interactive traffic fitted on some path. Also, a headend kept a plan's paths above the bound
  while its rate limits sufficed, even if its real traffic fitted the short ones.
- **Fix:** Provisioning reserves shares on paths within the bound, and gives the other slices the capacity that this frees.
  A headend refits if that returns interactive traffic to its bound.
- **Failed attempt:** Training the shares again above that reservation. Samples with failures kept the detour's share with the interactive slice, and the total fell to 89%.
- **Cost:** The shares of such networks change at their next provisioning. Those of `backbone` do not.
- **Test:** `test_provisioned_shares_keep_interactive_traffic_within_its_bound_beside_bulk` in `tests/te/test_priorities.py`.
