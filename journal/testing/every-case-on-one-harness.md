# Running every case again, on one harness

Most of the 358 cases had not run since 0.5.0, and flooding, transport and shares had since been redesigned. CI ran only the open ones.

## The run on the final code

The source is that of e9775738. Each case ran once in its default form, without `--control` or its variants. Three or four cases ran per core, partly beside the test suite.

| Verdict | Cases |
| --- | --- |
| Right in the first run | 344 |
| Right when repeated | 6 |
| Already listed as open | 7 |
| A regression that stays open | 1 |

| Case that was not shown right at once | First run | Repeated |
| --- | --- | --- |
| `core/periodic-burst-loses-to-flood` | 87.8%, where 90% is required | 89.5, 89.4, 90.7 and 90.0%; see below |
| `core/swap-inside-slice-loses-throughput` | 93.4% of central | 97.7% |
| `answers/concatenated-log-hides-deletion` | `status` listed an unreachable node for 60 s | Right |
| `clients/missed-scrapes-delay-a-fall` | A call to a router timed out | Right |
| `connectors/failback-counts-traffic-twice` | `shadow` printed no sample for 150 s | Right. The cause is not known |
| `clients/device-cache-biases-estimate`, `clients/cached-counters-miss-a-ramp` | An import that I had broken | Right after its fix |

Six open cases showed their bugs: `interactive-dropped-beside-own-bulk`, `slow-rise-drops-interactive`, `short-dip-drops-interactive`, `lender-of-higher-class-idles-link`,
`full-disk-on-idle-router-idles-link` and `retire-precedes-its-loans`. The seventh, `gradual-shift-inside-slice-loses-throughput`, depends on timing and just passed at 95.0%.

**The regression.** At five times real time, a lender with periodic bursts admits 89.4 to 90.7% of its traffic in three runs. On 0.5.0 it admits 91.5 to 91.9%, in three runs that overlapped them.
One run in real time admitted 92.6%. The cause was not traced, because the source was frozen. I had dismissed it earlier as lack of CPU time, since one repetition gave 96.0%. A case with a narrow margin needs several.

**The unreachable nodes** looked like a failed restart, since two cases saw them after one. In eight restarts on saturated cores, the restarted router always returned.
Two other routers missed the 2 s timeout of `status`, for up to a minute.

## The first run

An earlier run, on 281b5123, gave 326 right, 6 open and 26 others.

| Cause | Cases | Result |
| --- | --- | --- |
| A drain [skipped its wait for loans](../detours-before-drains.md) | 1 | Fixed |
| [A brief dip](../bugs/short-dip-drops-interactive.md), as in 0.5.0 | 1 | Now listed as open |
| The script was outdated, or had a race | 6 | Repaired |
| The new harness, or a checkout that the case's own mount hid | 3 | Fixed |
| Right when repeated with more CPU time, including the regression above | 15 | |

The repairs pass `--force` to a migration that is now guarded, pass `--repeated-rows sum`, count the demo's routers, upgrade from 0.5.0 instead of 0.4.0, wait for a killed router's port,
and judge the first read that shows a recovered plan. No case was deleted, and no limit changed.

A forked solver printed a traceback if its router exited with an unread result. Its read then fails with `ConnectionResetError`, and it had expected only `BrokenPipeError`.

## One harness

Eleven harnesses and three helpers had 3,977 lines. `tests/cases/harness/` has 2,276: one workspace, one base cluster, and seven subclasses that differ in their networks and machines.
One class with one network would have changed what the cases test, so each case keeps its scenario. The shared writers produce the same files as the old ones.

The scripts were rewritten by a program, and mypy on annotated copies found most of its errors. It missed imports by path, which only a run showed.
To check that cases can still fail, eleven ran against 0.4.0, and nine showed their bugs. `past-capacity-in-open-migration`, a repaired one, and `duplex-rows-read-as-directions` did not.

## Cases in CI

A case uses about 30 CPU seconds in 100 s, so the runner now lets cases share cores. CI runs 157 fixed cases beside the open ones, and repeats no failure.

| Run of the candidates | Cases per core | Failures |
| --- | --- | --- |
| 214 that had passed the first run | 3 | 1 |
| 203 of those | 3 | 1 |
| 173 without a narrow margin, on the final code | 3.2 | 1 |

The last failure was that of `shadow`, so its 16 cases were left out too. CI gives each core 1.5 cases, and its first run, which still had the 173, passed them all in 344 s.
Cases that measure throughput, need a wrong clock, XFS or an old release, or take over 135 s stay manual.

With `PYTHONDONTWRITEBYTECODE` set, every process compiled numpy and gRPC again. Importing a node took 2.6 to 3.1 CPU seconds instead of 1.0, in single runs. CI now compiles the bytecode first.
