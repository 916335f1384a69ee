# A drifting poller inflated the peak

Found by a model that tested the running cluster and its commands.

- **Symptom:** Two named routers of a constant 40 Gbps each, polled 150 s apart, gave `plan` a peak of 120 Gbps.
- **Cause:** Their times were divided on a fixed grid. Where the poller's drift crossed a boundary, a row summed two samples of one router.
- **Fix:** The steps of each router's times are counted, so drift does not accumulate. [Ambiguous files](ambiguous-traffic-files.md) has the first version.
- **Test:** `test_the_poller_of_several_routers_may_drift` in `tests/ops/formats/test_poll_times.py`, and the case `clients/drifting-polls-inflate-peak`.
