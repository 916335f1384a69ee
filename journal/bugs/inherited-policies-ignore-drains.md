# A restarted controller announced a path over a drained link

- **Found by:** a model that tested 0.6.0.
- **How it showed:** Without telemetry, its predecessor's policies stayed for up to four cycles after their lease had ended and a drain had returned.
- **Cause:** The announcer knew only the keys of the inherited routes, and kept them for one lease from its own start.
- **Fix:** They end with the lease that their router reports. It also decodes their segment lists, and withdraws a router's policies if one crosses an enforced drain. Taking the plan from the reply to a fence was rejected, because an enforced drain concerns exactly the routers that do not reply.
- **Test:** `test_inherited_policies_end_with_the_lease_that_their_router_reports`, `test_inherited_policies_end_if_one_crosses_an_enforced_drain`, and the case `connectors/inherited-policies-ignore-drains`.
