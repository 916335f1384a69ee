# `--traffic-interval` multiplied the rates of the other file

Found by a model that tested the running cluster and its commands.

- **Symptom:** `import` asked for `--traffic-interval 300` for the history, and then summed five polls of the traffic: 50 of 10 Gbps.
- **Cause:** The three options for ambiguous files applied to both files.
- **Fix and cost:** The history has its own options, which its errors name. If its rows are more frequent than `--traffic-interval`,
  it may have the same unnamed routers, so it needs `--history-interval`.
- **Test:** `test_the_interval_of_the_history_leaves_the_traffic_unchanged` in `tests/ops/formats/test_router_rows.py`, and the case `clients/traffic-interval-multiplies-other-file`.
