# Nine faults of the web page

Found by a model that tested 0.6.0 in Chromium. The tests are in `tests/ops/web/test_selections.py`.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A drained router that was stopped counted as lost and critical | The page kept its last rate, and knew no drained, stopped state | [One rule](../missing-traffic.md) for its traffic, and the state `off` |
| A panel stayed at "Loading." after a change of layer | Only the panel's key had the layer | It omits it |
| "Worst link" opened the quiet direction | A report has one peak for both directions | The server finds the busier one in that cycle's logs, so older reports work too |
| Another run's "Worst link" opened the main run | The page has panels of only one run | It marks the peak in that run's map and chart |
| A site's failed links looked idle | Their rows had only a utilization | They have a state, and name their failed groups |
| A router's drain was a bar among the faults | The pattern for faults matched `router_drained` | It excludes drains |
| A site's drain was listed as drains of routers | The list did not tell the kinds apart, and logs lacked them | It uses the withdrawn routers, which format 5 of the logs records |
| A short fault's cost opened the cycle's end | The row had only the cycle | It selects its instant as the timeline does |
| `link 21` found row 21 | Only rows had that alias | A numeric circuit ID has it, and the row is then `row 21` |
