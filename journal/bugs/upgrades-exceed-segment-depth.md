# Upgrades relied on a path beyond the segment depth

Found by a model that tested 0.6.0.

- **Symptom:** `plan` bought 13 circuits along a route of 13 hops. A cluster with the default depth of 12 then lost 54% in the swept failure.
- **Cause:** The selection had no hop limit, and the default depth covered only the failure of a bundle.
- **Fix and cost:** The default depth also covers the failure of any router, site or group. Without a deployment, the selection and its last sweep use that depth for the upgraded network. A limit alone would have declared the failure beyond repair. A depth in the scenario file would have needed a new format, and would have followed whatever long detours the solver chose. Searching all pairs for each failure took 21 s on `fleet` and 161 s on `growth`; a bound from one router skips nearly all of them, and takes 0.9 and 2.1 s. The depths of the presets are unchanged.
- **Test:** `test_the_default_segment_depth_fits_the_only_detour_of_a_group` and `test_upgrades_do_not_rely_on_a_path_beyond_the_default_segment_depth` in `tests/te/offline/test_upgrade_selection.py`.
