# `commit` did not wait for the last slice's plans

**Found by.** A model that tested the running cluster.

**How it showed.** It exited with 0 although the last slice's controller could not plan.

**Cause.** It waited only before the next slice's step.

**Fix.** It also waits at the end, for every slice of the step. A slice that gains a site is exempt, since its router starts after the command.

**Cost.** `commit` takes one controller start longer.

**Test.** `tests/ops/operations/test_migration_commands.py`.
