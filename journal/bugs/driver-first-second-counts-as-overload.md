# A driver's repair of 0.4 s counted as an overload

**Found by** a model that tested the running cluster.

**Symptom.** `verify` printed "violated, worst link 150%" although each overload ended within 0.7 s of its failure.

**Cause.** A reading holds until the next. Readings were slightly over 1 s apart, and exactly 1 s is exempt.

**Fix.** A driver is read every 50 ms for one second after a reading has less capacity than the one before. The
exemption is unchanged.

**Cost.** 20 more reads per failure.

**Test.** `test_a_driver_is_read_again_soon_after_a_member_fails`.
