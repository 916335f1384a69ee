# Testing the guard and controller fixes

A model that tested the running cluster read the fixes since `64db8e5` to the guard of drains and migrations, BGP, the estimator,
replanning, lending and the planner. It then ran the unchanged programs on four shared cores, for about a quarter of an hour.
The estimator and lending were only read and simulated. No long run under random faults was made.

## Finds

Each showed in at least 2 of 2 runs, and not in its control. The regressions did not show on 0.4.0 (one run each).

| Case in `tests/cases/` | Regression | What happens |
| --- | --- | --- |
| `core/healed-link-waits-for-plan-budget` | yes | After a rolling restart, a healed link stays idle for 38 s, where 0.4.0 takes 0.5 s. 62% of the traffic is dropped meanwhile. |
| `operations/unweighted-policy-is-announced` | yes | Policies to which the plan gives no flow are announced with an even split over all paths, instead of being withdrawn. |
| `operations/restored-directory-reverses-retirement` | no | From an old copy of the operator's directory, a migration silently restores a retired circuit. |
| `operations/failed-drain-cancels-enforcement` | no | A repeated `drain` that times out lets a returning router use the drained link. |

## What held

Each of these ran once. No command was refused falsely.

| Run | Result |
| --- | --- |
| New commands against nodes of 0.4.0: forced `circuit add`, drains, a repeated freeze, a resize beside a switched-off site, and going back | All succeeded, and old commands worked afterwards. A stale copy of the directory cannot fetch from those nodes, as the journal says. |
| An added site: commit of one slice, a freeze, dry runs, the second commit, going back, and commands from two directories in turn | All succeeded, and all traffic was delivered. |
| `circuit add` beside a slice that was frozen during its fallback; drains and a retirement beside a switched-off site | All succeeded. |
| 16 random networks with link failures, simulated, most with classes | No crash or failed plan. One violation, which is the first lead. |
| 1,895 random calls of the planner in both releases, not on processes | No exception. Three results carried under 95% of 0.4.0's, each at an overload above 30 times. |

## Changed checks

| File under `tests/` | Compared with `64db8e5` |
| --- | --- |
| `te/test_planner.py` | **Weaker.** The long pair's protected fifth is checked at 1.5 Gbps instead of 10, and the floor at 200 Gbps is now an expected failure. This follows the documented limit on what floors may cost. The path count is as strict. |
| `lab/emulator/test_feed.py` | Changed with the behaviour. Reads under 10 s apart are no longer repeated, but share their noise. Independence of other reads is stricter than the test of a restart that it replaces. |
| `ops/web/test_report_agreement.py` | As strict for the page, since the two figures still differ. The test edits them in `report.json`, so it no longer shows that a run's report has different values for them. |
| `ops/operations/test_guard.py`, `test_routine_changes.py`, `test_migration_commands.py` | Stricter. Two accepted drains must now be refused, dry runs are checked too, and the fake routers require their files. |
| `ops/operations/test_added_site.py` | As strict, on other latencies. |
| `te/provision/test_pipeline.py` | As strict, but the expected ID now comes from the command's own wrapper. |
| `controller/test_reads.py`, `router/shares/planted_bugs.py`, `test_lending.py` | As strict; only arguments changed. |
| `cases/audit/checker/check.py` | Stricter: the floor of a share is 3% instead of a tenth. |
| The other changed tests of these areas | Only additions. |

## Leads

- One simulated, overloaded network with classes violated isolation at 94.7% of static shares. On 0.4.0 it violated throughput instead.
- The solver warned of its gap 16 times in those planner calls, up to a gap of 1, and 5 times in 0.4.0.
- By reading: backup policies make traffic to a dead site count as planned loss. The slice then counts as overloaded, and may ignore
  gains under 4% of that loss.
- By reading: a real rise that is followed by an equal fall is retracted as a corrupt read, so the fall is seen one read late.
- By reading: `circuit resize` of a failed link takes it to stay down, so the loss after its heal is not checked.
- By reading: BGP keeps a switched-off router's policies over a link that is drained meanwhile, until their lease ends.
- Not tried: BGP with standbys or a removed site, and the planner's further solves on 180 sites.
