# A router's list of neighbours could lag a migration step

**Found by** a model that read the code of 0.6.0.

**Symptom.** Not seen on processes. If a timer applied a step that adds or removes a neighbour, the router could exit
with `KeyError` before it had published that step.

**Cause.** The adapter rebuilt its adjacencies only when it published the core's output.

**Fix.** Reading them rebuilds them if the core's bundles have changed.

**Test.** `test_neighbours_follow_a_migration_step_before_its_output_is_published`.
