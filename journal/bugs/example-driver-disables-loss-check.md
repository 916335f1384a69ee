# With the guide's driver, every command predicted no loss

Found by a model that tested 0.6.0.

**Symptom.** `status` showed 0 Gbps offered, and a drain that lost 43% was accepted.

**Cause.** The driver reports only counters. The agent derived rates from them for its policies, but reported the driver's default rates of 0.

**Fix.** The agent reports the derived rates if the driver reports none. It also limits the reported capacity by the driver's failed links.
A driver that does not count admitted bytes still reports 0 of them.

**Test.** `test_counters_and_failed_links_supply_what_a_driver_does_not_measure`, and the case `devices/example-driver-disables-loss-check`.
