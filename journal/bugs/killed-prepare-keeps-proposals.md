# Repeating a killed `prepare` left its proposals set

**Found.** A model that tested upgrades and restores noted it by reading, and a test on processes confirmed it.

**Cause.** The repeat found every slice prepared, and so neither wrote nor withdrew a proposal. Later drains were refused for a command that
had ended.

**Fix.** Each step withdraws the proposals of its own migration that were set at its start.

**Cost.** None.

**Test.** `test_repeat_of_a_killed_prepare_withdraws_its_proposals` in `tests/ops/operations/test_migration_guard.py`.
