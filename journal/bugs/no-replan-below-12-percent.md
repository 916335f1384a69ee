# A shift of 11% lost 5.7% and caused no replan

**Found by** a model that tested the running cluster.

**Symptom.** Two pairs on a full link changed from 50 to 55.7 and 44.3 Gbps. With exact telemetry, no plan followed in 100 s.

**Cause.** The gain estimate took every change under 12% for noise, whatever the telemetry's real noise.

**Fix.** The threshold is 15 times the median change between two reads, over the last five reads, and at most 12%. It is 0 for exact
and constant rates.

**Cost.** None on `demo` with 30 rows per cycle. Where most estimates change by over 0.8% in every read, the threshold stays at 12%.

**Test.** `test_a_small_change_of_exact_rates_that_loses_traffic_causes_a_plan`.
