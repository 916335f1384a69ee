# A short file of candidates lost its devices

Found by a model that tested 0.6.0.

- **Symptom:** A candidate from `lon-2` was refused, because `London` is a site.
- **Cause:** The file was imported as a network of its own, which keeps devices only if some site has several.
- **Fix and cost:** Its ends are resolved against the routers of the network, also where those are named `SITE/DEVICE` or the network has one router per site.
- **Test:** `test_the_devices_of_candidates_are_routers_of_the_network` in `tests/te/offline/test_plan_inputs.py`.
