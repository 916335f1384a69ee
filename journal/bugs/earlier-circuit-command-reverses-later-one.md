# An earlier `circuit` command reversed a later one

**Found by** a model that tested 0.6.0.

**How it showed.** A suspended `circuit retire` resumed after a `circuit resize` had restored the old capacity, and retired the circuit.

**Cause.** A later command was detected by comparing capacities, and this one had left them as they were at the start.

**Fix.** Each command writes its version for the circuits that it names or changes. See [the order of commands](../order-of-commands.md).

**Cost.** One more write per command, and one record for each circuit that was ever changed.

**Test.** `test_command_is_overtaken_only_for_the_circuits_of_a_later_one` in `tests/ops/operations/test_migration_commands.py`.
