# Views counted the traffic of a failed router twice, and that of a failed site not at all

- **Found by:** a model that tested 0.6.0.
- **How it showed:** The page, and `status` with a driver, showed 320 Gbps offered instead of 220 after a sibling had taken a router's traffic. For a site without a router in service, `status` and `plan CLUSTER` showed 270 Gbps instead of 360.
- **Cause:** Each view had its own rule. They added a router's last rate whatever its siblings had, or multiplied by an ingress fraction that is 0 for every router of such a site.
- **Fix:** `ops/inspection/missing_traffic.py` adds only the site's total less what its routers measure, and only where `LinkState.find_routers_in_service` says that traffic is missing. See [the decision](../missing-traffic.md). The replayer of a packet network now listens on its port, so it is no longer listed as unreachable.
- **Test:** `tests/ops/inspection/test_several_routers.py`, and the cases `devices/page-counts-moved-traffic-as-lost`, `devices/packet-run-status-invents-losses`, `planning/status-omits-traffic-of-failed-site` and `planning/plan-omits-traffic-of-isolated-site`.
