# The bins of periodic traffic were summed

Found by a model that tested the running cluster and its commands.

- **Symptom:** In bins of 60 s, all pairs were active for 3 of every 5 minutes. `import` summed those to 2.3 times their peak. Release 0.4.0 had the right peak.
- **Cause:** The times of three routers that are polled a minute apart are the same.
- **Fix and cost:** Times on whole minutes need `--traffic-interval` if a poll would have two of one named router, or three of an unnamed one.
- **Open:** Two such bins without a router's name are still summed, like two routers.
- **Test:** `test_the_active_bins_of_periodic_traffic_are_not_summed` in `tests/ops/formats/test_router_rows.py`.
