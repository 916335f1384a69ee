# A rerun overwrote an edited scenario in a run of 0.4.0

**Found by** a model that tested the running cluster.

**Symptom.** `simulate` replaced the user's only copy of a scenario, which had been the input of a run in the
same directory.

**Cause.** Release 0.4.0 recorded no checksums, so an earlier fix took all such files for the run's copies.

**Fix.** In such a directory, a scenario is refused if its modification times are not in the order in which
0.4.0 wrote them. Any other may still be an input, so it is copied to `scenario.previous-*` before a different
one replaces it. Refusing every different scenario was tried, and broke a plain rerun with other `--cycles`.
The deployment is still replaced, since it can be provisioned again.

**Cost.** One backup per such directory.

**Test.** `test_an_edited_scenario_in_a_run_of_an_earlier_release_is_kept`, and
`test_a_run_of_an_earlier_release_is_replaced`.
