# Emulated links lag behind the policies

- **Found by:** a model that audited the operator's policy.
- **How it showed:** `status` had load on a newly excluded link a second after the routers had left it, and too much loss for seconds after a rerouting.
- **Cause:** The emulator moves a change by one hop per step of up to 1 s, to leave the CPU to the control plane.
- **Fix:** A change of the exclusions uses the step of a drain, 50 ms, for 5 s.
- **Open:** The loss after a failure. The short step would cost twenty times the steps while recovery is limited by CPU time. `status` could
  ignore what emulated endpoints count, but it would then miss real losses that the policies do not show, and so would the tests that read it. Neither was built.
- **Tests:** `test_traffic_leaves_a_newly_excluded_link_ahead_of_the_step_interval`, and the expected failure `test_rerouted_traffic_arrives_soon_after_a_failure`.
