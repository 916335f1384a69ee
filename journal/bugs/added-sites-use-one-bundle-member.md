# A bundle between two added sites used one member

Found by a model that tested the running cluster and its commands.

- **Symptom:** One of two intact circuits stayed down, and 85% was delivered.
- **Cause:** While neither end of a bundle knows its signals, only its smallest member is advertised. An emulated router learns them from its
  replayer, and no replayer serves an added site.
- **Fix:** The emulated data plane of [an added site](added-site-stops-lending.md) reports that all its links have a signal, at no cost.
- **Test:** `test_a_bundle_between_two_added_sites_uses_both_members` in `tests/ops/operations/test_added_site.py`, and the case `operations/added-sites-use-one-bundle-member`.
