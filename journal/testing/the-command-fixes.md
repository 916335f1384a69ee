# Testing the command fixes

These runs are from a model that tested the running cluster, at 122abb7. Each used six or seven routers as separate processes.
The cases are in `tests/cases/operations/`. Each showed in 2 of 2 runs, and passed its one control run.
All four have since been fixed.

| Case | At 9ade125 (one run) |
| --- | --- |
| `added-id-swaps-bundle-members` | right |
| `going-back-skips-loss-limit` | right |
| `freeze-fails-beside-switched-off-site` | right |
| `migration-replaces-added-circuit` | same bug |

An earlier form of `going-back-skips-loss-limit` stopped after `prepare`, and lost nothing. The loss begins at `commit`.

## Runs without a find

- Two runs added a site, with `freeze`, `drain --dry-run`, `unfreeze`, `drain` and `undrain` after every step. One went back. The other
  finished, wiped the added router's store, and killed and repeated `circuit add` and `circuit resize`. Every command that was not killed
  exited with 0, including `events`, `status`, `verify` and `report`.
- A recabled router that started without a store while its only neighbour was down rejoined the cluster, in 2 of 2 runs.

The load script of `tests/cases/audit/checker` was not run, and no node was paused or cut off.

## The changed checks, by reading

- The changes to `test_intent.py`, `test_routine_changes.py` and `test_released_formats.py` are at least as strict as before.
- `verify` is less strict about durability. An invalid marker in the same boot excuses any loss of acknowledged versions, so a bug that
  damages both marker and record would pass. A28 says that a restore from an older backup is a violation.
- The exemption after a restart has no time limit: a router is out of the replay for as long as its neighbours keep its links down.
- The rules for states that admit nothing, late first starts, pauses, missing heartbeats and the healthy slices' baseline are looser,
  but each requires evidence in the logs.
- Not read: the changes to `test_invariants.py`, `test_report.py` and the test of deleted segments, and the rule for traffic that is
  not offered after a start.

## Leads

- Just after `drain` returns, the routers' readings show 93 to 99% delivered, for under 1 s. This was not compared with 9ade125.
- By reading: a deployment that was provisioned before a `circuit retire` or `resize` reversed it without a warning ([fixed](../bugs/migration-replaces-added-circuit.md)).
- By reading: repeating a `prepare` that was killed after its step leaves its proposals set ([fixed](../bugs/killed-prepare-keeps-proposals.md)).
- By reading: in an open migration, `Guard` counted an earlier drain of an added link as concurrent, depending on the order of the IDs
  (fixed; see `test_earlier_drain_of_an_added_circuit_is_not_concurrent`).
