# A second reading of the changed tests

The redesign for 0.3.0 changed or deleted lines in 42 existing test and checker files. Someone who wrote none of them read each change,
and ran the old assertion where it still had a meaning.

## Made strict again

| Change | Finding | Now |
| --- | --- | --- |
| The random operator runs the shipped commands | A step needs every router and an unsuperseded ballot. Seeds 1 to 15 applied 25 router steps, in 2 seeds; they had applied 644 | `MigrationSchedule` has short faults and few overlapping commands: 395 steps, in 8 seeds |
| The planted `check_step` bug was dropped | No seed of 29 found it, for that reason | Restored; 3 of the first 11 seeds find it |
| Two planted bugs ran without the wait after a skipped step | Both are found with it | The wait stays on |
| The capacity invariant left out routers that call themselves untrusted | It relied on the code under test | Their allowances count |
| `omit_bridge` had to violate `fallback` in place of `overload` | Seed 790 overloads a link (107.4%), and `verify` sees it | Both |
| Plans in three cycles: exactly 18 became at most 18 | 17: one router's first plan is already final | Exact, by cycle and router |
| Load of an undrained site: above 15 became above 6 Gbps | 15 was wrong: shortest paths give 7 to 11 | At least 7, less 1% |
| A new gNMI demand's first rate was no longer tested | Still right | Restored, within 0.5% on the fake routers' shared clock |
| The trace was recomputed only with dynamic shares | | Static too |
| The page tests ignored every network error | | Only those of queries to the test's server |
| The class metrics were excused from the scrape test | Nothing scraped them | A test of their own |

A serial operator alone gave only 72 steps: long outages, more than competing ballots, had stopped the migrations.
The stronger schedule then found a bug in 1 of 600 seeds (602). A router that lost its store, restarted, and had its clock step
forward moved to its safe plan 71 s early. Widening the capacity invariant also widened a check of share modes by mistake, which gave false alarms.

## Accepted

| Change | Why it is right |
| --- | --- |
| The trace lists policies without weight | The trace format requires it. The test requires that one exists, with a limit of 0 |
| `verify`'s planted bugs take the first seed with a true overload | The choice does not ask `verify`, the nodes' own clocks are back, and the correct run must hold four promises in place of one |
| The lease invariant excuses a paused router or a wrong clock; `verify`'s tests inject no such clock | Both faults are new, and the excuse holds only within the bridge. Two controller tests had switched the invariant off |
| The capacity invariant leaves out a router whose traffic no neighbour accepts | That traffic loads no link |
| A witness forgets sequences at its restart | Its own store may be restored. `test_recovery.py` covers what replaced it |
| `test_runtime.py` and the scavenger tests are gone | So is their code: routers change topology in place |
| The test of another slice's generations moved from the forwarder to the service | So did the filter |
| Hand-written plans have no bridge | `verify` now checks the bridge, which those logs never contained |
| The gNMI rate is taken within one read | The tolerance is the same |
| A running cluster's page stays live after a report | The old assertion described the bug |

## Later changes

Another reader, who wrote none of them, reviewed these. The old checker rejects all four correct executions in `test_invariants.py`.

| Change | Was the old check wrong? | Is the new one as strict? |
| --- | --- | --- |
| 6fa5cf5, capacity: both ends must have a link up | Yes: a sender uses no link that it has down | Yes, but it relies on the routers' own link state |
| 6fa5cf5, limits: flooding blocked by a pause | No: the overload is real, though the headend cannot know of it | No: 4.5 s in place of 1 s, only without another flooding path. Accepted as a limit of the product, not as a false alarm |
| 6fa5cf5, recovery: a plan stored by a write that crashed | Yes: that plan is newer than the acknowledged one | Yes: an older stored plan still violates it |
| 6fa5cf5, recovery: 1 ns of tolerance | Yes: rounding | Yes: 1 µs violates it |
| c0b333e, event log: 149 in place of 128 | Yes: old events but the last may be omitted | Yes: still an exact list, with every recent event |
| d6135ab, two restart tests discard the checkpoint | Their setup no longer lost the grants | Yes: same assertions. The new restart test checks only which grants are nonzero; exact equality fails |
| d6135ab, the two share restart faults discard the checkpoint | Likewise | Yes for lost grants, but only random crashes resume a checkpoint. With it kept, 90 schedules had no violation |

## Still weaker

- The schedules do not draw two clocks with the same error, after such a seed broke an invariant. Those clocks confirm each other.
- Bytes that are no protobuf reach the gNMI reader as a stub's `None`, and no longer through gRPC.
- No schedule completes a migration after the faults have healed.
