# The report miscounted the traffic of failed routers with a driver

- **Found by:** the case `answers/views-agree-on-switches`, at its first run.
- **How it showed:** Of 360 Gbps, the report had 406 offered with a router down, 451 with a site down, and 270 with a site cut off. Every other view had 360.
- **Cause:** A stopped driver's last reading stayed in force beside its sibling's, or beside the traffic that the report adds for a site without a router in service.
  That addition used the drivers' readings, which are 0 for a site that is cut off.
- **Fix:** The last reading ends when the traffic leaves the router. While a replayer withholds a site's traffic, that is the scenario's.
- **Test:** `test_the_report_counts_a_drivers_traffic_once_after_a_failure`, and that case.
