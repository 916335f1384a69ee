# A stopped counter keeps its rate for 7 updates (open)

Found by a model that tested counter faults with a real Prometheus.

- **Symptom:** Traffic that stops is offered for 7 more updates of its counter.
- **Cause:** Until a stalled collector catches up, its samples are those of a stopped counter. Any rule that reads the stop as 0 sooner reads the stall as 0 too, and gives the capacity of live traffic away.
- **Fix and cost:** None. Other counters that still change prove nothing, because a collector can stall for one router or one part of a table. The promise to bridge 7 missed updates stays.
- **Later corrections, considered but not built:** Repaying the bytes from later rates makes those rates wrong, and cannot repay a final stop. Correcting the report needs geltrun's outcome for traffic that its routers were never offered. Offering all traffic 8 updates late would be exact, but breaks the promise that it is one scrape late.
- **Test:** An expected failure in `tests/shadow/prometheus/test_matrix.py`, beside a test that shows the equal samples.
- **Failed attempt:** With 2 instead of 7 missed updates, that test passed, and five of six stalled collectors had wrong rates.
