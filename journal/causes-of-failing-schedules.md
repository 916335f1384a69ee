# The causes of the last fault schedules

About 1 in 300 [random schedules](../docs/design/fault-checking.md) failed, and [seven were open](schedules-with-skewed-clocks.md#open). Each was traced by printing the
nodes' state after every event. Seeds are those of `--mixed`.

## Fixed

| Schedule | Invariant | Cause | Change |
| --- | --- | --- | --- |
| 71000469, 71000523, 81001263 | `containment` | The rollout for a drain first grants what each router *needs*. A router without estimated traffic needs nothing, and got exactly that | Such a router needs its target. The release phase also withholds a plan that admits nothing |
| 91002272 | `floor` | A returning router held its links for 3.45 s. It awaited the echoes of a new generation, and the flooding tree does not cross a held link | An echo has the short repair delay toward a neighbour outside the tree. The hold is 0.37 s |
| the same | none | Meanwhile it was alone and on the floor, so it revoked all loans | A router without live links revokes nothing |
| 94400005, on a branch | `containment` | A new controller adopted a forgotten generation from a router without links, and announced it to a router that it revokes | It adopts none from a disconnected router |
| 93002197 | `containment` | An instance was cut off during an announcement. It later repeated that to a member that had lost its disk and had a plan of another instance | It discards its generation if a member has lost the fence |
| `--inheritance --devices` 71062 | `clock` | A slow device held a response for 3.1 s, which hid an offset of 2 s. The votes in that response were placed 2 s too high, and elected a time 2 s ahead | A vote does not count if the response's round trip leaves its position uncertain by over 0.25 s |
| 94500071 | `division`, by 1.3% | Two routers started alone with clocks before time 0. The time until which leases are released began at 0, so a lender took all of its leases for released | It begins at -inf. On a real machine, this needs a clock before 1970 |

The first diagnosis of 71000469 was wrong. It blamed an overbooked table, and proposed intermediate plans. The table showed that the router's own bridge covered its
whole target, so no reservation had withheld anything. Two seeds of `--inheritance` passed with the same change.

On processes, a hello also carries the echo. That takes 0.2 s between machines, but up to 4 s on one machine. The gain was measured only in that one simulation.

## Traced, and not fixed

| Schedule | Cause | Why it stays |
| --- | --- | --- |
| 71000036 (`floor`) | A vote that times out sets a running clock back, which restarts the floor | The share agent needs a clock that never steps. Holding the clock still would avoid the step, but would delay every timer by up to 2 s, and neighbours would copy a time that is about to change |
| 81000371, 91005377, 94100129 (`floor`) | A link heals 1 to 2 s after the fault, and the revocation follows the last change by 3 s. Most schedules delay each share message by 0.4 s, so the rounds do not finish first | A shorter delay would end all loans for 20 s after returns that the rounds now handle |
| 81000137 (`containment`) | A member on its safe plan returns from a partition with a generation that revokes a running router | The router cannot know that no plan for the member is in flight; see [the limits of elections](limits-of-elections.md) |
| 81000098 (`containment`) | Both running routers had lost a finished migration with their disks. When it returns, their old plans are limited to the new safe allowance, which the schedule makes empty | The new deployment's controller may have given away all the rest |
| 95000365 (`containment`) | A router held its link to a returning hub for 4.4 s, awaiting the echoes of revoked routers behind other held links, and was revoked meanwhile. The schedule has devices. A slow one may have held an echo, or an unreachable router's echo had the long repair delay; which was not established | It was found last |

Any change of the protocol shifts a schedule's later draws, so the first seed of each of the first four rows began to pass by chance. They are now scripted expected failures.
81000371 had been suspected of following from a clock fix. No clock takes part in it.

## A second reading of two clock fixes

7d7de9ff detects a neighbour's restart by the router's own vote in that neighbour's table. But a restarted neighbour can send other routers' votes before it has measured this one.
A unit test then produced the same step of 2 s. The votes of such an update are now ignored if it seems over 0.25 s late. Asking for a response instead would add work exactly when routers are late.

By reading, that check can also mistake an honest estimate on a link with a round trip above 0.25 s. That costs one request per round trip until the vote ends, and no traffic.

281b5123 is sound: a step moves each vote's estimate with it or toward zero, so the median cannot move back.

## The checker's exemptions

| Exemption | Before | Now |
| --- | --- | --- |
| A device lags | Its router counted as disconnected, so `containment` protected neither it nor the routers behind it | It keeps its stable bundles. It still brings none up and passes no time on |
| The deadline of `limits` | Any call to any device restarted the second, for up to 24 s, even after it had passed | The second only pauses while a device is behind, and nothing revives it |
| No router on a path can act | It ended when a router resumed, and the restarted deadline covered the rest | It ends when that router's device has caught up. Without this, 92001640 failed 11 ms after a resume |
| A vote's timeout | It applies only if no majority supports the median | Unchanged; [no rule is right in both cases](schedules-with-skewed-clocks.md#the-vote) |

A livelock used to hang a campaign. It now violates `quiescence`.

## CPU time

The profile is flat: 36% in routers, 22% in controllers and about 40% in checks. The checks repeated the sum of allowances for each changed router and each owner, and rebuilt the down links after every event.

| Change | CPU time of eight schedules, one run each |
| --- | --- |
| None | 40.6 s |
| Each check once per state | 34.1 s |
| And a garbage collection per 100,000 allocations | 31.9 s |

Their event logs are identical. Skipping the steps of superseded timers was rejected: each step draws a crash, so every recorded seed would change.

## The batches

The machine was saturated by other work, so far fewer than the 20,000 schedules of the target ran. Each batch has consecutive seeds of `--mixed`, counted to its last full hundred. The last one ended just after its violation.

| Commit | First seed | Schedules | Violations |
| --- | --- | --- | --- |
| 281b5123 | 91000000 | 300 | |
| the same, with the rollout's fix | 91001100 | 400 | |
| 68b169bd | 91002000 | 1,000 | 91002272 |
| 68b169bd | 93000000 | 200 | |
| two drafts of 0b8d66ff | 93001000, 91004000 | 100, 300 | |
| 0b8d66ff | 91005000 | 400 | 91005377 |
| 0b8d66ff | 93002000 | 200 | 93002197 |
| 3332891c and its draft | 93003000, 91006000 | 100, 200 | |
| 29600e62 | 95000000 | about 350 | 95000365 |

Another 200 schedules with devices tested the narrower exemptions, and 120 of `--loans` had no violation. The other seeds on this page come from runs that tested other changes.
They include both violations of safety, so the table's lack of those is weak evidence.

## The last batch

About 3,700 schedules from seed 96000000 ran at b403d6bd, after the last change to routers and controllers. Seven violated an invariant.
96000167 is of the kind of 81000137. The others are expected failures in `tests/lab/simulation/test_open_schedules.py`, and four of them are not traced.

96002405 and 96003465 violate `device share`, and their histories have one pattern. A router is revoked while its agent is down or paused, and its device keeps the allowance behind its neighbours' blocked links.
Its agent starts, and leaves the device as it is for up to 2 s. A neighbour starts at the same time, and its first state unblocks their link. We read this from the histories, and did not confirm it with a fix.
The probable cause is that a starting router accepts a neighbour that is not yet synchronized, which is safe only if such a neighbour admits nothing, as an emulated one does.

Holding every starting router's response until its device is programmed should end it, but would empty the device at each restart of its agent, which is an outage. The response should instead say that the device may
hold an earlier process's state, so that the neighbour keeps the link blocked if it may have been. That changes the protocol, and is not built.
