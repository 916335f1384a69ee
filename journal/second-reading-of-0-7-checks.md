# A second reading of the checks of 0.7.0

A model that wrote none of the changes read every changed or deleted line since 76a24948 (0.6.0), up to 677d47ee, in `tests/`, `checking/`, `lab/verification/`,
`experiments/promises/` and `.ci/`. A script also compared the test names and the marks of each changed file. No passing test became an expected failure.
It ran code only where a row says so. Test paths are relative to `tests/`.

**Not read:** new files, and most new functions in old files, so it does not say whether the new tests are sound. Of `lab/evaluation/` and `ops/history/`, which feed the verdicts,
it read only the silent controllers, the clock corrections of plans and the dating of signal losses. It did not read `benchmarks/` or the other experiments.

## From 0.6.0 to 41c96333

| File | Change | Verdict |
| --- | --- | --- |
| `lab/simulation/test_several_routers.py` | A drain on safe plans is compared with a stopped router, or without the traffic to the site | **Looser.** The old test passed only because traffic still ended at the drained router. When run, it loses 29.5 Gbps against a limit of 3.7. **Restored** as an expected failure, and now a known issue |
| `lab/simulation/test_open_schedules.py` | Four expected failures became passing tests. Seed 96002657 runs with `FIRST_STATUS_TIMEOUT_S` patched to 0 | Stricter. That seed also passed when run without the patch |
| `verification/traffic.py` | A cycle is unknown only if its verdict depends on a silent controller. A cycle far above the optimum is not `held` | Stricter |
| `verification/fallback.py`, `durability.py` | A lease is shifted by the correction of the clock on which its plan was accepted | Right: the records' times are shifted by as much. No change without a correction |
| `verification/durability.py` | Another database file excuses version 0 only at an early start | Stricter |
| `verification/operations.py`, `policy.py` | Safe plans must leave a drained router. A policy without classes obeys every class's exclusions | Stricter |
| `router/test_ingress.py` | A test of the announcement's state became 24 rows on real cores | Stricter. An undrained router of a frozen slice was expected to be ready, and must now lose no traffic |
| `router/test_restored_images.py`, `ops/operations/test_migration_commands.py`, `test_drain.py`, `test_turn.py`, `lab/verification/test_drivers.py` | Helpers, fixtures and new tests | Same assertions |
| `node/test_frames.py`, `node/test_request_reader.py` | The large requests come from a router or an operator, not a controller | Same assertions. A controller's are now refused unread, which `test_oversized_request_is_not_parsed` requires. No test shows that its largest valid plans are paced |
| `cases/run_cases.py` | A case has at least two cores. It also runs `check.sh` | Same verdicts. It changes only cases that declare one core |
| `cases/operations/rolling_upgrade.py` | A downgrade deletes the store, and a router without a plan is then skipped | **Looser**, by design: 0.6.0 refuses format 3, so going back stops each router until its next plan. The guide says so. The upgrade is checked as before |
| `ops/formats/test_exports.py` | Rows every 600 s need `--traffic-interval` | **Looser**, by design: 0.6.0 read that file, and a regular export of 10 minutes is now refused. The reference says so |
| `protocols/gnmi/test_gnmi.py` | Three assertions wait for their condition | **Slightly looser**: a link that is down for a moment passes. That is not the test's subject |
| `router/test_inheritance.py` | Paths to a drained router must have no weight | Stricter |
| `router/test_service.py` | An invalid link state update ends its stream | Reversed by design, and as exact |
| `router/shares/test_solver_process.py`, `lab/supervisor/test_solver_server.py` | A killed solver fails no job | Stricter. A damaged result still tests the failed job |
| `ops/operations/test_automation.py`, `te/offline/test_upgrade_selection.py`, `shadow/prometheus/test_labels.py` | A group's undrain keeps its links' own drains; a failed link keeps its bundle's candidates; `pod` is ambiguous | Reversed by the fixes of their cases, and as exact |
| `ops/operations/test_fault_search.py` | A limit of 2 bounds, not 4, in another network | Same refusal. The input is fitted to the new search |
| `lab/verification/test_logged_conditions.py` | Only the silent slice misses | Right. The old input is now a row that must be `violated` |
| The cases `fast-clock-reorders-later-commands` and `oversized-plan-stops-transit` | A freeze in a partition has `--force`; the plan may be refused unread | Same verdicts |
| `storage/`, `protocols/bgp/test_announcer.py`, `router/shares/planted_bugs.py` and the other files | Format numbers, signatures, fixtures and more rows | As strict |

## From 41c96333 to 28551a09

| File | Change | Verdict |
| --- | --- | --- |
| `test_open_schedules.py`, `test_recorded_schedules.py`, `ops/operations/test_command_sequences.py` | Five seeds lost their marks because the draws shifted, or for an unknown reason | No proof of a fix, and the known issues kept them |
| `router/shares/test_loans.py` | The planted `keep_cut_after_return` has a script in place of seed 10 | As strict for the invariant. No test shows that random schedules find it |
| `router/test_renewals.py` | A plan's lease is renewed by resending only in short cycles | By design: 0.5.0 cannot join this version |
| `router/test_flooding.py`, `controller/test_restoration.py` | A second link is down; a solve is slower | Same assertions. The inputs keep the code under test in use |
| `checking/liveness.py` | It also checks after a save | Stricter |
| The other files | Signatures, and a mark that is removed | As strict |

## Since 28551a09

A store now reserves its space, so a full disk no longer fails a running router's writes.

| File | Change | Verdict |
| --- | --- | --- |
| The cases `store-failing-alert-silent`, `drain-ignores-router-with-full-disk` and `full-disk-router-leaks-reservations` | The store's directory is also immutable. The second waits two cycles for the failure, and counts the lease from the last plan | As strict: each is a harness error unless writes fail. They no longer test `ENOSPC` itself |
| The case `revoked-router-with-full-disk` | The same fault | It would have passed if the fault had no effect. It **now requires** a failed write, and passed when run |
| The case `full-disk-on-idle-router-idles-link` | Unchanged, and passes | It passes because the writes succeed. The cost of a router that cannot write remains, as an expected failure and a known issue |
| `cases/core/checker/load.py` | Unchanged | **Looser**: its fault `fill` no longer fails a running router's writes, and `check.py` still excuses that router. Not changed, since it needs `xfs_io`, which this machine lacks. `experiments/promises` fails writes by `RLIMIT_FSIZE` |
| The case `nodes-exit-on-full-xfs` | Unchanged | Not run since the store changed, for lack of `mkfs.xfs` |
| `storage/test_store.py` | Two records are ten times as large | Same assertions. They must exceed the reserved space |
| `storage/test_store.py`, a damaged log | It deletes the spare log first | **Looser**: every restarted router now has a reused log, which it no longer covered. **Added** a test of that, which passes |
| The case `rolling-reboot-loses-interactive-traffic` | Stays open, as an inherent limit | Same limit. It would not notice a new loss of `interactive` traffic; only `controller/test_handover.py` does |
| `experiments/promises/analysis.py` | An allowance may also change within one version beside an absent sibling without a controller | **Looser**, by design: heirs on plans do that |
| `checking/inheritance.py` | Declarations have the deadline of claims | Stricter |
| `solver/test_anycast.py`, `te/test_backup_paths.py` | One more backup is allowed | As strict: it must be present exactly where it avoids a common router |
| `controller/test_rollout.py` | A swap sends no empty plan | Stricter |
| `te/test_drained_egress.py` | Two marks are removed. The drain of a site moved to `test_withdrawal.py`, on real cores | Stricter |
| `router/test_inheritance.py`, `router/shares/test_reactions.py`, `test_command_sequences.py`, `cases/open_cases.toml` | Marks are removed, and fixed cases moved to `ci` with their scripts unchanged | Stricter. A drained sibling's planned allowance is a new expected failure |
| `controller/test_returning_routers.py` | Every router has at most one open poll, where a connected one had several | Reversed by design, and as exact |
| `drivers/test_ovs_faults.py` | One pause of the agent became repeated pauses, with a delay of 0.05 s in one step | As strict for the rule. The shipped constants are no longer under test |
| `drivers/test_agent.py` | Equal consecutive states count as one | Same order of states |
| `storage/test_saved_shares_file.py` | The test of another boot is deleted | Right: the file is now in memory |
| `lab/simulation/processes.py` | Saved shares never expired, unlike the real file | It hid the floor after a long restart. Its author has added the expiry |
| `.ci/run` | Two cases share a pair of cores, unless they have dedicated ones | No limit changed. The cases have less CPU time |
| `controller/test_handover.py`, `storage/test_reserved_space.py` | More parameters, with the same defaults; the store is also reopened | As strict, and stricter |
| `ops/operations/test_migration_commands.py` | A target of an unknown base is refused only with the undone value, not with any other | **Looser** than an hour earlier, and right: that refusal failed an older test. Both sides are asserted |
| `ops/formats/test_exports.py` | Other circuit IDs with a zero fraction | As exact. An ID such as `x1.0` is no longer tested |
| `controller/test_returning_routers.py` | A first heartbeat follows an open poll | Stricter |
| The new [drill on Open vSwitch](switch-drill.md) | Three definitions, the traffic and the pause between faults changed after two failed runs | Only that entry was read, not the code. The definitions are plausible, but the drill is **looser** than its first version: it demands no plan after a fault, and its passes say nothing about faults 3 s apart |
| `checking/packet_run.py`, `packet_maintenance.py`, `sequences/`, `cases/run_cases.py` | More output, a new fault and a new check | Same verdicts |

## The known issues

Every test, case and script that `docs/known-issues.md` names exists. The README lacked the late plans while routers are down, and listed two bugs that were fixed. Both are corrected.

Several bugs have no expected failure. Four new rows name no test at all, one of them under safety. Others name a benchmark, a case that usually passes, or a test that passes beside the bug, such as `test_slices_lend_inside_a_partition`.
The expected failure of `test_announcement_that_waited_on_a_stopped_machine_stops_no_router` has no row; `docs/design/time.md` states its assumption.
