# A second test of restored routers, gRPC's window and the upgrade to 0.7.0

A model that had not written these fixes tested them, on real processes that shared four busy cores. Each run was made once, unless it says otherwise.

## What broke

**A region that is restored in two steps keeps an old plan.** It is open, and a cost of [ignoring a write that follows a start](../bugs/restore-stops-routers-that-restarted-earlier.md).
On the line a - b - c - d - e - f, the controller of a, b and c is down. Their volume returns to a snapshot without a reboot, and only a and b start.
Router d gets another plan, and then returns to the snapshot too. When c and d start, the announced lost write is later than a's start, so a ignores it.

| Run | Router a, which had acknowledged version 4 |
| --- | --- |
| As described, 2 of 2 | Admits 24 Gbps by version 2 |
| a and b start last | Quarantine |
| Before that fix | Quarantine |
| On a line of four, where a starts without any neighbour, 3 of 3 | Quarantine |

No fix was tried. Undoing the earlier one would again stop healthy slices after a plain restart, which is the likelier fault. Deleting the markers, as the manual asks, prevents this one.
`test_a_region_that_is_restored_in_two_steps_resumes_no_old_plan` is an expected failure.

The upgrade guide's rows on drivers and on another user's nodes were out of date, and are corrected.

## What held

| Run | Result |
| --- | --- |
| `drains-survive-upgrade`, `group-drain-prevents-downgrade`, `restart-races-with-revocation` | Right |
| `rolling_upgrade.py --controllers-first`, with `--tls` and with `--open-migration` | No violation |
| `guided-upgrade-keeps-traffic --unfrozen` | No violation |
| 200 concurrent gRPC requests of 900 kB | All answered in 6.7 s, at 112 MiB; 0.6.0 took 4.4 s and 230 MiB |
| Requests at the window's size of 128 KiB, alone and 40 at once | All answered |
| 100 subscriptions that each send 8 MiB | 140 MiB; 0.6.0 took 246 MiB |

## `guided-upgrade-keeps-traffic` fails now and then

It passed 2 of 3 plain runs, and failed its one run with `--go-back`. The case is unchanged.

- With `--go-back`, `verify` found 86% of central in a cycle of 15 s with two undrained restarts. The case allows that loss, but also requires `verify` to pass, which it does only if all such cycles are unknown.
- The plain run that failed was short of CPU time. It saw traffic to the drained a2 while a1, its only sibling, restarted. That is the documented last resort. Its `verify` failed too, and the details were not kept.

## Leads, only simulated

- Restored routers that start without a reboot, and with a clock from before cycle 0, resume their old plans: `test_a_region_that_is_restored_with_a_wrong_clock_resumes_no_old_plan`.
- A correction of the clock dates a start again. A healthy restarted router without a plan then enters quarantine for a lost write that it had ignored.

The fixes of the replayer's moves, drained groups, scrapes, expired generations and the key's owner were only read.
