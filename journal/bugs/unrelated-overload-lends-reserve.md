# An unrelated overload made a slice lend its reserve

Found by a model that tested the running cluster and its commands.

- **Symptom:** One slice overloaded a stub. Another, whose bursts fitted its share of a different link, admitted 79 to 83%.
- **Cause:** A regression of [lending reserves](reserve-idles-links-in-series.md) on every contended arc while the network lost traffic anywhere.
- **Fix:** That rule needs two consecutive arcs whose prices together near the drop price.
- **Test:** `test_an_unrelated_overload_does_not_lend_a_reserve` in `tests/router/shares/test_lending.py`, and the case `core/unrelated-overload-lends-reserve`.
