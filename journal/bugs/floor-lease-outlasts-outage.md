# A floor's lease outlasted the bound of a share outage

Found by loan schedule 42000130, as a violation of `provisioned`.

**Cause.** A router reset, received grants, and lost all share messages half a second later. The lease of its floor also binds those grants, because its relay may have
acknowledged that lease. With leases of 30 s it lasts 45.25 s, and the bound is 44.1 s. The router checked for missing grants only once, 3.5 s after the reset.

**Fix.** It checks again one renewal interval before that lease ends, and revokes the loans if a grant is missing. Loans that were renewed recently end later, and continue.

**Test.** That seed is in `test_a_rare_schedule_keeps_every_invariant`. A loan schedule's faults do not depend on the routers' messages.
