# Less traffic between controllers and routers

## The problem

On 10 cores, both a cycle's rollout and every recovery are bound by CPU time ([the roofline](cycle-roofline.md)). After 45 routers stopped, the controllers used 1.4 cores and sent
130 requests per second, of which half were no plans. Every router pushed every change of link state and shares, and every reply held the whole link-state database.

## The changes

All figures are from single runs of `backbone` (seed 8123) on 10 cores. The transport, flooding, the refit and the share protocol changed in the same hour,
so **no change was measured alone on processes**. A count in a test is for that change alone.

| Change | Evidence |
| --- | --- |
| Two routers per slice and partition push link state and shares at once. The others push their own state at once, and the rest within 2 s. | For five failures in a row, an uninvolved router sends 2 statuses. With the next three rows and the new transport, the controllers used 0.8 cores in a region's return instead of 1.3. |
| A reply omits the link advertisements of the previous one, by a cursor. | One entry instead of up to 180. |
| The second phase omits the policies. The router reuses their object, and validates them once. | A plan then has only its allowance, about 8 of 29 kB. |
| A change of links polls only the silent ends of its bundles, and the partitions that have not just reported. | Before, a dead region made its slices poll every router twice a second until link state settled. |
| A partial grant and the renewal of votes wait for the end of a phase. A phase waits for a late router as long as the last reply took, from 0.5 to 1.5 s. | Each change of link state had started a phase: one rollout had over 14. Cycle 0 had a third phase in 1 or 2 of 8 slices, and then in none. |
| Neighbours that are no witnesses are told 0.5 s after the last write, not 0.25 s after the first. | 13 messages per plan leave the rollout. Their number hardly falls, since each replaces a hello. |
| A request's write replaces a scheduled one. | Not measured. There were 7,551 writes for 3,309 plans. |
| No estimate of the gain precedes the cycle's solve or its first plans. | 3 to 10 ms each, by the profile. |
| The estimator's history and the quorum's votes are collected before cycle 0. | In cycle 0, the time from the result to the first plan fell from 28 to 67 ms to 1 to 8 ms. |

With all changes of that hour, the cycle's p99 on 10 cores fell from 3.1 s to 1.2 s. Recovery to 99% of the optimum took these times, from the fault or its end:

| Event | At c1ce8338 | After | Target |
| --- | --- | --- | --- |
| One router returns | about 2 s | 0.8 s, 17 Tb | 2 s, 20 Tb |
| 45 routers stop | about 14 s | 6.3 s, with a cycle's start at 5 s; 5.3 s without | 6 s |
| 45 routers return | over 15 s | 7.2 s, 1,333 Tb; 7.7 s, 1,477 Tb | 8 s, 1,500 Tb |

## The echo stays

A revocation took 4 to 5 s, mostly because the echoes of 77 routers saturated the cores. They now travel on the flooding tree alone, and only routers beside the cut send them.
A revocation is complete 3 to 4 s after the stop, and its renewal delays the slice's plans by 1 to 1.5 s in each cycle. These ways to remove it were rejected by argument:

| Idea | Problem |
| --- | --- |
| The advertisement of a failure promises to suspend the routers behind it | Both sides of a partition would suspend each other, and no router could resume without a controller. |
| A heal asks one member of each slice for its generation | It moves the flood to the return, which has less CPU time to spare. Controllers of 0.5.0 would still need echoes. |
| A renewal needs no echo, since it has three cycles to flood | Safety would depend on a bound on flooding again. |
| A generation lasts longer, and is renewed less often | A router that returns without a controller would stay empty for that much longer. |
| The announcement does not wait until the cut is 1 s old | Beside routers of 0.5.0, the routers behind the cut must have heard of it first. |
| Returning routers get plans while their links are held down | It moves work but removes none, and the others' new paths would be dead until then. |

## Wrong guesses

- The notification of all neighbours seemed to be most of the link-state messages that could be saved. But hellos would send them every 3.4 s anyway.
- The first search for silent ends took 1.2 of the controllers' 23 CPU seconds. It now shares one pass with the search for unconfirmed failures.
- Two unmerged changes for slow routers were dropped. Later polls of late routers matter little with so few polls, and the other applied only to routers that miss the response timeout, of up to 40 s.

## A plan 5 s after a restart

The audit's late routers restarted beside a paused and a dead one. A simulation of that shape, with five routers of which three lose their disks 0.7 s apart, takes 3.0 s for the first of them.
No quorum exists until the last one is up, and the revocation then waits 1 s for the changed cut. On processes, the start of each adds to that. The drill was not repeated.

## Statuses at 1,000 routers

In an outage and return of `fleet` on one machine (41c96333), the controllers' main threads used 174 CPU s. Merging statuses took 39, decoding them 18, and rebuilding the database 15. Routers spent 110 of 2,800 CPU s on statuses and replies.

- The database was rebuilt whenever a router stopped or resumed answering. It now is only if that router alone had one of its entries.
- A router compared every advertisement in Python for each reply, and twice more to decide on a push. It now looks only at those that have changed.

The gain is small. For 1,905 replies that each have 60 to 1,000 new advertisements, a controller takes 2.2 CPU s instead of 2.6, with the cheaper codec included, and the routers' time is within the noise.
What cut the work at a return was [sending fewer polls](bugs/queued-polls-stall-the-leader.md).

Each router still reports every advertisement twice, in a push and in a reply. Leaving them to the two reporters would save about half of a reply's 1.1 ms. It needs a digest in each status and a poll for the whole, in case the reporters are silent,
and another rule for discarding lost entries. That was not built: controllers use a tenth of the CPU time in an outage, and statuses a third of that.
