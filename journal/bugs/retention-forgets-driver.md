# Deleted log segments took a driver, a fallback and a takeover with them

**Found by** a model that tested the running cluster.

**Symptom.** `report` returned to the scenario's traffic once a driver's start was deleted. Looking for the same mistake
showed four more. A deleted fallback failed the fallback check. A router without a later plan stayed unreachable in past
states. A deleted takeover left the slice without a leader. A drain that a full disk kept from the log stayed missing.

**Cause.** Checkpoints lacked those three facts, and none followed a full disk's gap. Past states read no policies, so
only a plan ended a gap.

**Fix.** Checkpoints hold the driver, the lease state and the leadership, and the state follows every gap that a writer
causes. Past states look up the first policies after each gap.

**Test.** `test_a_driver_outlives_the_segment_with_its_start`, `test_a_fallback_outlives_the_segment_that_recorded_it`,
`test_a_takeover_outlives_the_segment_that_recorded_it`, `test_the_state_that_changed_on_a_full_disk_follows_the_gap`,
and the case of this name.
