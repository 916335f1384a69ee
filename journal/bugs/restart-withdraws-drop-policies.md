# A restarted controller withdrew the policies that drop excluded traffic

- **Found by:** a model that tested 0.6.0.
- **How it showed:** One lease after a restart without telemetry, excluded traffic followed the IGP.
- **Cause:** The announcer took any instance without an acknowledged plan for a standby.
- **Fix:** It is a standby only if its slice has several instances and it has not campaigned, or once it has been replaced.
- **Test:** `test_a_leader_without_a_plan_keeps_the_policies_that_drop_traffic`, and the case `connectors/restart-withdraws-drop-policies`.
