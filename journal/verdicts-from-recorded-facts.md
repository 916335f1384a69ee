# Verdicts from recorded facts

## A late repair on several machines

A failure is dated by its owner's clock, and the repair by each headend's. The replay therefore added twice the clock error to a bundle's exempt second, and a repair after 2.5 s was `held`.
That allowed for clocks that are 2 s apart in every run, although with a time service they are milliseconds apart.

| Option | Result |
| --- | --- |
| Call the added 2 s unknown | Never wrong, but it could not find a slow repair on right clocks either. |
| Use only the order of each plan's timestamps | It compares a router with its own controller, and misses a whole slice on one wrong machine. |
| **Routers log a neighbour's message that is dated in their future** | Chosen, together with both of the above. One end of a skewed bundle sees that in every update, without any extra message. |

Without such a record, only 0.25 s is unknown, which is what a running router leaves uncorrected. With one, 2 s are. An overload in that time is `not_exercised`, and never `held`.
Logs of 0.5.0 lack the record, so a slice whose clocks were all ahead of another's can get a false `violated` there. A headend whose clock is behind still dates its repair early;
the owner's own measurements, which are exempt for exactly one second, cover that.

## A controller's log that ends early

A copy and a kill leave the same last record, and two tests demanded opposite answers for silences of 20 s and 50 s. A threshold between them would pass both, and be wrong for a copy that is a minute old.
The silence is now a kill only if another record shows it: the supervisor's record of the exit, a takeover, or routers that ran to the middle of the next cycle without a plan.
Otherwise past views show `log_gap` for that controller, and a cycle under 95% is unknown instead of excluded. No new record was needed.

## The checks that were looser than in 0.4.0

| Check | Decision |
| --- | --- |
| `clock`: a starting router becomes a time source only after a round trip | Kept. In 0.4.0 it counted before any message could have arrived. A router whose source stops within that time has received exactly what it would have without a source, and then [must carry traffic](../docs/design/time.md#what-a-router-cannot-know). No implementation passes the old form. The allowance for a vote with a wrong clock is now 1.28 s instead of 2 s. |
| `isolation`: differences between processes under 5% are `not_exercised` | Kept. Two runs of processes without faults differ too, so the old check reported `violated` for any pair of runs, and showed nothing. It says `held` only where 0.4.0 did. Simulations are still compared bit for bit. |
| `fallback`: a late fallback of a router that admits nothing | Kept. The router ended its lease on time by the clock that it had, and the reader moves that record by the correction that the router then logged. The excuse is at most that step, and ends at it. Early fallbacks were excused without a bound in 0.4.0. |
| `fallback`: no policies after a restored store | Kept. The backup can date from the quarantine after a lost disk, which has none. It needs a recorded disk loss, and still ends after one lease. |
| `durability`: other paths after a migration step | **Narrowed.** Any paths were excused while the router admitted nothing. Now it must have none, which is what a plan of an unloaded deployment gives. |
| `durability`: other paths after a start with an older store | Kept. After a lost store a version can repeat, so the older store can hold another plan of that number. It admits nothing, and the older store is a violation itself unless the log proves a restore. |
| `freezes`: new paths if all paths of a pair are unusable | **Narrowed.** A link that was retired or absent at any time of the run counted, and so did every added link. Now only the time between the two plans does. The rest is the documented behaviour: renewing such paths would carry nothing. |
