# A restored disk image resumed an old plan

**Found by.** Reasoning, when the [write marker](../durable-write-marker.md) was designed. Mixed seed 9017907 of 0.4.0 shows it too: the router crashed again before it had saved the erasure, and a restarted witness had forgotten the write.

**How it showed.** In a scripted run, a router's witnesses rebooted while their controller was down. Its restored image then admitted traffic by an old plan.

**Cause.** A witness saved a sequence only with its own next write, which could be minutes later or never.

**Fix.** It saves the sequence 1 s after confirming it. Saving it first would let another slice's slow disk delay acknowledgments. A router that is restored together with its witnesses needs [another mechanism](../restored-regions.md). If the only witness stays silent, the restore cannot be detected, since a router must resume with one neighbour down.

**Cost.** At most one more write per second on a witness, during its neighbours' rollouts.

**Test.** `test_rebooted_witnesses_without_a_controller_expose_a_restored_disk_image` in `tests/router/test_recovery.py`.
