# An expired generation could name the routers of other slices

**Found by** a model that reviewed the validation of generations.

**Symptom.** With `until_s` one second in the past, a fence of slice 1 that revoked all routers of slice 0 was accepted. Each of
them flooded an echo, again for each new generation. So one controller could make every router of the network advertise every 2 s.
On eight routers that cost no traffic.

**Cause.** The check skipped expired generations, since a controller may repeat one from before a migration. Echoes do not expire.

**Fix.** The announcing router removes the routers of other slices from an expired generation.

**Test.** `test_expired_generation_is_flooded_without_the_routers_of_other_slices`.
