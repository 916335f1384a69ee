# A partition into halves ended all loans

**Found by.** A model that tested the running cluster.

**How it showed.** One failed link split the network evenly. A slice then carried 74% of its deliverable traffic in every cycle, on a link without other traffic.

**Cause.** Only a side with 60% of the routers acknowledged grants for those that were cut off. The other side, with at most 50%, then knew that it had to reset. The gap covers a migration that adds or removes sites.

**Fix.** The two bounds are exchanged: a side acknowledges from 50%, and resets below 60%. The gap remains. The argument holds for each owner by itself, so two equal sides can
each acknowledge for the other. Routers of 0.4.0 reset at up to 50%, which suffices unless a migration changes the sites during the upgrade.

**Cost.** At a heal, a side with 50 to 60% of the routers now uses the floor on the other side's links for about half a second.
Loans from the partition must also be returned. With overloaded routers on a ring, the 40 s after the heal carried 95.0% instead of 96.3%.

**Still open.** A side with under half of the routers does not lend. The other side would have to reset whenever any router returns, which costs all traffic through that router for
half a second in the common case. And a majority that runs 0.4.0 would not reset, so a heal during an upgrade could overload a link.

**Test.** `test_slices_lend_inside_a_partition` in `tests/test_combined_faults.py`, with an expected failure for a third of the routers.
The case `core/even-partition-stops-loans` now carries 99.9%, and carried 91.5% in a run at idle priority on busy cores. 158 loan schedules that cut or paused half of the sites violated no invariant.
