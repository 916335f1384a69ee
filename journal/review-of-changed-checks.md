# A second reading of the checks that the fixes changed

A model that wrote none of these changes read their diffs. It ran code only where a row says so. Test paths are relative to `tests/`.

## Compared with 0.4.0

| Check | Change | Verdict |
| --- | --- | --- |
| `router/shares/test_relay_memory.py` | The test of the claims' block size is deleted | Nothing is lost: claims have no blocks now |
| `router/shares/test_restarts_and_clocks.py` | New signatures and a new test | As strict |
| `storage/test_store.py` | A newer format must repeat its number in `application_id` | As strict. The old input is a damaged header now, and a new test requires that its file is kept |
| `verification/traffic.py` | Unknown time does not count among the cycles; unreadable drivers make a ratio unknown | Stricter for overload. A ratio is unknown only where missing data could change its verdict |
| `verification/operations.py`, `lab/verification/test_operations.py` | Freezes are checked across restarts, fallbacks and migrations | Stricter, with one new exemption: a revoked router beside a drained site or a changed network. The manual allows that only for a site on its paths |
| `verification/isolation.py`, `lab/verification/test_checks.py` | Processes whose policies vary are compared by their deliveries | Says `held` only where 0.4.0 did. Still **weaker** at finding a violation: a change under 5% plus the router's loss in the reference is `not_exercised`. That is an expected failure and a known issue |
| `cases/variants.toml`, the sawtooth's `--reverse` | Replaced by an expected failure | Restored, with the same 95% |
| `lab/verification/test_coverage.py` | Only logged pauses are excused; more cycles and the exit status are asserted | Stricter |
| `test_commented_rows_are_no_links` | `#X2` in an ID column is a circuit | As exact, with the opposite meaning. Both rows are newer than 0.4.0 |
| `test_a_second_start_changes_nothing` | Waits until all nodes listen | Same assertions. A second cluster's start while the first is loading is not tested |
| `router/shares/test_unmet_demand.py` | The row (32, 5) became an expected failure | Restored |
| `lab/emulator/test_feed.py` | Reads under 10 s apart were allowed | Restored, per controller instance. Instances get the same noise |
| `te/test_planner.py` | Smaller long pairs | Both original rows are expected failures and known issues |
| `test_random_networks.py`, the long pair | Only the short pairs were bounded | Restored: the long pair's own rate is asserted |
| `router/test_service.py` | A replayer could watch status | Restored |
| `router/shares/test_reactions.py` | The test that short bursts borrow nothing was deleted | **Restored here**, with bursts of 1 s, since a loan now arrives within the original 10 s. With the rule for fluctuating pairs disabled it fails, and its replacement passes. The original row is an expected failure and a known issue |
| The same file | Lending had to wait for three readings, and a shortfall ended all of it | Reversed by design, and as exact. The original wait fails when run; the bursts that it protected are expected failures |
| `checking/containment.py` | The end of a generation was ignored | Restored, and now also checked during migrations. Its new exemption needs an empty safe allowance, which only a migration gives |
| `checking/clock_invariant.py` | A starting router was no time source | **Slightly weaker**: it becomes one after a round trip per connected router, and in 0.4.0 before any message could arrive. That assertion is now an expected failure in `router/test_clocks.py` |
| `cases/audit/checker/check.py` | 64 paths, and any sent plan after a restart | Restored. A plan that was saved but not logged must have been sent under the current fence. The floor is 3% of a share, as in the routers |
| `cases/audit/checker/check_history.py` | `status --time` did not run; either of two polled leaders was accepted, and so was a partition of a controller whose routers all had faults | Restored, **the last two here**: the leader has the highest election ID, and no partition is excused. Two earlier records pass |

## Later changes

| Check | Change | Verdict |
| --- | --- | --- |
| `router/shares/test_lending.py` | Five passing assertions became expected failures, and three other marks are removed | Assertions unchanged. When run, they show that **the system regressed** by 3% for a large lender and by 8 to 9% for frequent bursts; both are known issues |
| `ops/formats/test_exports.py` | The row with every other poll was replaced | Weaker: 0.4.0 read a file that is now refused. **Restored here** as an expected failure, with a known issue |
| `router/test_overload.py` | A relay stops pricing within 50 s, not at once | Looser by design. It still requires the provisioned shares and no lapse, and a new test requires the opposite of the old bound. That bound is an expected failure and a known issue: the rounds that break it follow changed rates, so omitting only the periodic ones would not meet it |
| `checking/loan_invariants.py` | The floor is 3%, not a tenth | Looser [by design](bugs/share-floors-idle-a-link.md). A schedule with a tenth is an expected failure and a known issue |
| `experiments/promises/checks.py`, `analysis.py` | An allowance could be 0 for 1.5 s after any link advertisement | Weaker. **Narrowed here** to the arcs of sites that a link's heal can have reconnected. In two records, the exempt samples fell from 27 and 11% to 6 and 3%. The first now has 4 reports in 38,130 polls, all within 5 s of many link changes. They may be cuts that no poll saw, and were not traced |
| `test_combined_faults.py` | The 40 s after a heal became 20 s | Stricter. The row with overloaded routers now passes too |
| `ops/formats/test_poll_times.py` | Three expected failures and a warning became refusals with options | As exact. A refusal is less than the default reading that they demanded, so it is a known issue |
| `ops/formats/test_edited_files.py` | A mark is removed | Stricter |
| `shadow/prometheus/test_generated_counters.py` | Four marks are removed; one expected failure has another label | Stricter: its old label is a passing test |
| `shadow/prometheus/test_matrix.py` | `job` became `policy` | As strict: `job` names replicas now, which has its own test |
| `te/offline/test_plan_against_highs.py` | A shared function; a mark is removed | Same tolerance |
| `controller/test_generations.py` | A mark is removed, and rows are added | Stricter |
| `controller/test_revocation.py` | Asserts what it had arranged by hand | Stricter |
| `controller/test_demand_changes.py` | The scenario has its default seed | Same seed |
| `router/test_selection.py` | Asserts the share, between deployments that differ | Stricter |
| `router/test_clocks.py`, `router/test_migration_faults.py` | Marks are removed | Stricter |
| `router/test_logged_facts.py` | An unmeasured delivery is NaN | As strict |
| `router/test_adapter_contract.py` | The pause is injected in another method | Same assertion |
| `ops/operations/test_drain.py` | The expected failure of overlapping drains moved to `test_intent.py` | Same interleaving, on real router cores |
| `commands.py`, `lab/supervisor/test_run.py`, `lab/verification/test_share_faults.py` | Only throughput may be violated | Stricter |
| `ops/inspection/test_incidents.py`, `ops/operations/test_routine_changes.py`, `ops/web/test_report_agreement.py` | Assert the exit status or the promises | Stricter |
| `router/loopback_cluster.py`, `protocols/gnmi/test_reader.py`, `ops/operations/test_added_site.py`, `test_guard.py`, `test_migration_commands.py` | Fixtures | Same assertions |
| The cases `restart-ends-loans-of-frozen-slice` and `power-loss-after-configure` | New variants | Stricter |
| `evaluation/baselines.py`, `cycle_range.py` | A missed cycle is solved again with every capacity state | Exact where the baseline was too high |
| The emulator and the simulation | Routers get short readings, with the usual noise, bias and loss | A new input, on which the tests of swaps and bursts depend. An expected failure now runs without it |
| `ops/operations/test_commands.py` | One `prepare` must now be refused, and is repeated with `--force` | Changed by design: the safe plans need a router that has yet to start. The later assertions are the same |
| `ops/operations/test_guard.py` | A harmless recabling is accepted | Right: a case on processes showed that the refusal was false |
| `controller/test_step_reports.py` | A brief step's report is withdrawn | As exact. The withdrawal is a second message within 10 s, without rates |
| `ops/inspection/test_view_agreement.py` | Waits for every router's plan | Same assertions |
| `test_random_networks.py`, the seeds | All marks are removed, and two seeds are new | Stricter |
| `router/shares/test_lending.py`, bursts of 1 s | A passing row became an expected failure | Assertion unchanged. **The system regressed** by 4% with the withdrawal of brief steps. That was [fixed](bugs/short-burst-keeps-planned-limit.md), and the row passes again |

## The remaining changes since 0.4.0

Another model, which wrote none of them, read these.

| Check | Change | Verdict |
| --- | --- | --- |
| `verification/fallback.py` | An early fallback is excused only by as much as the clock is then corrected. So is a late one, and a restored router may have no policies | Stricter for early fallbacks. **Looser** in the other two cases, both only for a router that admits nothing |
| `verification/durability.py` | Weights, corrupt stores and erasures are checked. Other paths than the plan's are excused after a migration step or an older store | Stricter, but **looser** in that case, which also needs a router that admits nothing |
| `checking/liveness.py` | After a pause, deadlines count from its detection. A router with an empty safe allowance need only be ready to admit traffic | As strict for the faults of 0.4.0: slow detection is a new fault, and migrations had no deadlines |
| `checking/operator.py`, `checking/fuzzing.py` | Deadlines also apply after migrations; two new faults | Stricter |
| `checking/loan_invariants.py` | The floor is 3%, not the product's constant of 10%. A release has 3 s, not 15 | Stricter for releases. `division` is **looser** by the smaller floor, which routers of 0.4.0 exceed; `router/shares/test_loans.py` has that as an expected failure |
| `te/shares/test_rule.py` | A constant load's first fall was retained, and is now lent | Reversed by design. **Restored here** as an expected failure |
| `lab/supervisor/test_data_protection.py` | Clusters with one running router start their first cycle after 600 s, not 3. The supervisor's log has one start event, not none | As strict: those tests check authentication, and a lone router that starts after cycle 0 answers nothing |
| `ops/formats/test_exports.py` | The restored row, and a new expected failure | The row has the input and the result of 0.4.0 |
| `ops/operations/test_intent.py` | A drained router is skipped only once its links are down | Stricter |
| `router/test_core.py` | A revoked router reports its stored paths | Changed by design. The test also requires that it has no allowance |
| `compatibility/test_released_formats.py` | The test of old markers names the archive of 0.3.0 | The same archive as before |
| `protocols/bgp/test_announcer.py`, `storage/test_event_log.py`, `ops/web/test_recorded_page.py`, `node/monitoring/test_share_metrics.py` | More inputs | Stricter |
| `node/test_unix_peer.py`, `node/test_certificates.py`, `router/test_unix_streams.py`, `controller/test_reads.py`, `controller/test_reservation_model.py`, `te/provision/test_pipeline.py`, `lab/simulation/test_invariants.py`, `recorded_runs.py`, both `planted_bugs.py`, `checking/share_exploration.py` | New signatures and fixtures | Same assertions |
| `router/test_forwarder.py`, `ops/operations/test_migration.py`, `shadow/test_comparison.py`, `test_classes.py` | Imports | Same assertions |

## Changes after 1ca0719f

| Check | Change | Verdict |
| --- | --- | --- |
| `checking/invariants.py` | `limits` omits the bundles that a starting router blocks | **Looser**, and right: the runtime gives exactly those links to the data plane as down. A new test requires that the bundle stays blocked |
| `simulation/flooding.py` | A paused router opens a stream only when it resumes | Right: a stopped process sends nothing. A new test runs the execution that it had broken |
| `simulation/runner.py` | Another progress bar | No check |
| `verification/operations.py` | A frozen router without a plan in force is excused only if its paths are unusable | Stricter for drained sites and changed networks. **Looser** where all paths of a pair are on drained links, as the manual says; a test has both sides |
| `experiments/promises/analysis.py` | A returning site's arcs are exempt only during a revocation | Stricter |
| `cases/audit/checker/check.py` | A version can repeat after a lost disk, so acceptances are matched by election ID and time | Stricter for acknowledgments. A state that was polled before its plan's logged acceptance skipped the checks of paths and leases: **restored here**. They hold in a record of 5,670 such comparisons |
| `controller/test_standby.py` | An expected failure on `is_standby` became a passing test of the exported metric | As strict for the bug, which was the metric. It adds a lone controller |
| `node/test_start_failures.py` | The expected failure has three rows, and two pass | Same assertion. The first row is the old execution, on a copy of the directory |
| `router/test_driver_state.py` | A mark is removed, and the request allows unmeasured states | As strict. The plain request must still fail, as clients of 0.4.0 need |
| `router/test_damping.py` | The neighbour answers probes, and is no longer exempt from them | Stricter |
| `controller/test_generations.py`, `protocols/gnmi/test_reader.py`, `router/test_clocks.py`, `router/shares/test_lending.py`, `test_combined_faults.py`, `test_random_networks.py` | Marks are removed | Stricter |
| `lab/supervisor/test_machines.py`, `shadow/test_shadow_command.py`, `router/shares/test_reactions.py`, `cases/variants.toml` | More assertions or rows | Stricter |
| `controller/test_session.py`, `ops/operations/test_guard.py`, `router/test_member_failures.py`, `router/shares/test_restarts_and_clocks.py`, `cases/operations/harness.py` | Fixtures and imports | Same assertions and defaults |
| `cases/operations/rolling_upgrade.py` | The new version runs `shares static` | As the upgrade guide says |
| The cases `clock-errors-overload-link-at-fallback` and `drain-misjudges-stopped-frozen-router` | The first also counts admitted traffic. The second loses a variant that never showed the bug | Stricter, and as strict |
| `router/test_audit_reports.py` | Imports | Same assertions |
| `router/shares/test_lending.py`, an overestimated `interactive` lender of 40 Gbps | A new row passed, and then became an expected failure | Assertion unchanged. That part of its fix [caused a worse bug](bugs/flood-takes-interactive-margin.md) and was undone; it is a known issue |
| `te/offline/test_plan_against_highs.py`, the cost of a floor | A new row passed, and then became an expected failure | Assertion unchanged. That part of its fix broke an older test and was undone; it is a known issue |
