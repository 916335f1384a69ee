# A flood took the margin of interactive traffic

Found by a model that tested the running cluster and its commands.

- **Symptom:** Beside another slice's flood of `bulk`, `interactive` traffic that alternated between 10 and 13 Gbps lost 3.8%.
- **Cause:** A regression of [the limit on class margins](class-margin-idles-link.md). Without a margin, a rise of under 35% is dropped until the next reading.
- **Fix:** That limit no longer applies to `interactive` traffic, whose margin can therefore idle over 5% of a link again.
- **Test:** `test_interactive_traffic_keeps_its_margin_beside_a_flood_of_bulk` in `tests/router/shares/test_lending.py`, and the case `core/flood-takes-interactive-margin`.
