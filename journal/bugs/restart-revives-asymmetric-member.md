# A failed member with unequal directions was advertised as up

**Found by.** A model that tested the running cluster.

**How it showed.** Both ends of a failed member restarted while their replayers were down. The live member then carried 350% of its capacity.

**Cause.** [An earlier fix](restart-revives-failed-member.md) keeps the smallest member of such a bundle, and compared only one direction.

**Fix.** The routers keep the smallest member of each direction. If these are two, they advertise both as unverified, and headends count the smaller capacity of each direction.
No single member fits then, and taking the bundle down would stop its traffic.

**Cost.** A new field in `LinkAdvertisement`. Routers of 0.4.0 ignore it and do not pass it on.

**Test.** `test_bundle_of_unknown_signal_fits_either_member_in_both_directions` in `tests/router/test_member_failures.py`.
