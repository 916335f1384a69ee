# `--json` printed no result

**Found by** a model that tested 0.6.0.

**How it showed.** Standard output was empty on an operator's full disk, and for an invalid command line.

**Cause.** `run_operation` did not catch `OSError`, and the parser exits before it runs.

**Fix.** Those errors and SIGINT now have a result. Its outcome and the exit status follow one rule, `is_bad_input`.

**Test.** `test_json_has_a_result_after_a_fault_of_the_operators_machine` and `test_json_has_a_result_for_an_invalid_command_line` in `tests/ops/operations/test_automation.py`.
