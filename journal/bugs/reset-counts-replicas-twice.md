# Replicas counted twice after a reset

Found by a model that tested the running cluster.

- **Symptom:** 40 Gbps read as 80 after a reboot of the router.
- **Cause:** Two `instance` labels are replicas if their values agree to 0.01%, which a delay exceeds while the values are small.
- **Fix and cost:** A replayer remembers the pairs that have agreed, and after a reset requires only the bound on the delay. It keeps
  one entry per pair until it ends, because a rebooting router has no series for minutes.
- **Open:** A young counter that the replayer has not seen before its reset still counts twice. Without the 0.01%, two
  routers that share a new policy's load would count once.
- **Test:** `tests/shadow/prometheus/test_generated_counters.py`.
- **Failed attempt:** At first one agreement lifted the 0.01% for good, so two routers whose counters crossed counted once. A model that
  tested the fix found that (`crossing-counters-stay-replicas`).
- **Failed attempt:** Without the 0.01%, the young replicas counted once, but so did the routers of `test_two_routers_count_again_after_their_counters_have_crossed`.
