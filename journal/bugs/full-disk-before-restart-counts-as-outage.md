# A full disk before a restart counted as an outage

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A router restarted within a second, after 66 s with a full disk. `events` showed an outage of 66 s, and `verify` failed throughput at 70%, while all traffic was delivered.
- **Cause:** Without a neighbour's timeout, an outage started at the router's last record.
- **Fix:** If that record is over two heartbeats earlier, the outage starts one hold time before the last neighbour lost its link, or before the restart. Only neighbours count that ran and logged throughout. The time before that stays unknown.
- **Test:** `test_a_router_without_records_ran_while_its_neighbours_kept_its_links`; `tools/full-disk-before-restart-counts-as-outage`.
