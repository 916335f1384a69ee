# Reordered parallel links swapped a drain

**Found by** a model that tested 0.6.0.

**How it showed.** An export without circuit IDs listed links of 400 and 100 Gbps in the other order. The drain passed to the small one, and the large one carried traffic.

**Cause.** Such links were matched by position only.

**Fix.** They are matched by capacity, latency, groups and tags first. If several have changed too, nothing identifies them, so `prepare` refuses to resize a drained one together with an undrained one. Refusing in `provision` was rejected: it does not know the drains, and an upgrade of a whole bundle is common.

**Cost.** Links that are equal in every property can still change rows unnoticed.

**Test.** `test_links_match_by_their_ends_only_without_an_id` in `tests/model/test_alignment.py`, and `test_drain_of_one_of_two_resized_links_without_ids_is_ambiguous` in `tests/ops/operations/test_migration_commands.py`.
