# Unrelated commands kept a router without a plan

**Found by.** Migration schedules that draw only restores, reboots, pauses and link failures (seeds 71700035, 71700082 and 71700085).

**How it showed.** A router with an empty disk had no plan after 5 s.

**Cause.** A router refuses [a plan that undoes a drain](drain-returns-before-undrain-plan.md) once. Every later command, on any subject, repeated that refusal.
The controller's backoff grew with each one, and outlasted the router's restart.

**Fix.** Only a change of that drain, or of the slice's freeze, repeats the refusal. A restart resets the backoff.

**Cost.** A router that restarts with a full disk is sent three more requests before the controller plans without it.

**Test.** `test_command_on_another_subject_does_not_repeat_the_refusal` and `test_refusals_before_a_restart_do_not_delay_the_retry_after_it`.
