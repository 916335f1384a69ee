# A router without its store stayed empty for a cycle too long

**Found by.** `test_the_correct_protocol_raises_no_alarm`, seed 20, after other changes had shifted its random draws. The bug is older.

**How it showed.** The router admitted nothing for a further cycle after every earlier lease had ended, unless a controller sent it a plan. That violates promise 4.

**Cause.** The router counted its quarantine again at the end of its start, once its neighbours had confirmed its clock. If the start spanned the instant at which the bound on leases grows, that added a cycle.

**Fix.** It accepts no plan during a start, so it counts from the process's start. After a step of the clock, a pause or a rollback that time proves nothing, and it counts from the end as before.

**Test.** `test_a_lost_store_counts_its_lease_from_the_start_and_not_from_the_end_of_the_start`.
