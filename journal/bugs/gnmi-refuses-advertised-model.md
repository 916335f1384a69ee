# gNMI refuses an advertised model

Found by a model that tested the running cluster and its clients.

- **Symptom:** A Get with `use_models` of `openconfig-srte-policy` got `UNIMPLEMENTED`.
- **Cause:** Each leaf belonged only to the module of its root.
- **Fix and cost:** The leaves under `segment-routing` belong to that model too. No cost.
- **Test:** `tests/protocols/gnmi/test_gnmi.py`.
