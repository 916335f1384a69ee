# Plans for returning routers, one by one

## The problem

After fencing a router again, an instance sent no plan to any router until a quorum had answered a later request. Each returning router therefore voided the votes for all the others, and each reply postponed the next round of votes by 0.5 s.
So a region's routers waited for the last of them.

- On 219 machines (41c96333), a slice had 81 of 93 routers fenced after 3.2 s, and sent its first plan after 5.8 s.
- On one saturated machine, half of the routers were fenced after 20 s and the last after 64 s. Half had a plan after 83 s ([the table](where-the-time-goes.md)).

A return also restarted any revocation in progress, which each cycle repeats. So did a starting router that answered one poll and missed the next. Each campaign costs every member a write, and each generation 1,900 messages on `backbone`.

## The changes

| Change | Why it is safe |
| --- | --- |
| A *neutral* reply delays only its own router's plan. It says that the router is `empty` for no longer than the table has it | It has no vote and releases nothing, so the state for the other routers is as if it were still under way. The quorum of all routers still counts it |
| The reply of a returning router does not postpone the votes | It changes only when requests are sent |
| A router that returns before the announcement joins as a member. Afterwards it must store the generation, and then votes like a revoked one | It was sent no request to join, so the generation stops it. The revocation ends only when every connected router has stored it, as before |
| A revoked router that has had no plan may fall silent again without a campaign | The table still holds nothing for it |
| A new cycle restarts a revocation only if it has been announced | The generation's end and the votes date from the announcement |
| In a slice with standbys, a majority's generation has the ID of one cycle later | Safety does not depend on which generation is the later one |

The last change is for heals. The standby of the smaller side had usually campaigned last, so its generation stopped the larger side: 10 routers stopped 124, and that slice fell from 44 to 3 Tbps for 3 s.
Its price is that a forgotten generation can outrank a new one for a cycle, and that an instance which restarts during an outage needs a second campaign.

The third change first kept every announced revocation going. An instance that had been paused then repeated an announcement that no router had accepted, and stopped a router that was long back.
An existing test showed that. Such an announcement is now given up, as before.

## What they gain

A scripted slice of 15 routers with round trips of 0.5 s, in which one router returns every 0.45 s. Seconds from a router's start to its acknowledged plan, as median and worst:

| Returning | 41c96333 | The first two changes |
| --- | --- | --- |
| 7 | 4.9; 6.2 | 3.5; 4.8 |
| 13 | 6.2; 8.7 | 3.4; 4.4 |

The time no longer grows with the number of routers. The other changes have tests that count campaigns or stopped routers, and were not timed alone.

## What is left, and what was rejected

- Those 3.4 s are four round trips (fence, votes, shrink, grow) and three waits of 0.5 s for the other routers' replies. Ending each wait with the last *fenced* router's reply would run rounds of votes back to back, each to all members. Not built.
- **The revocation is still repeated in each cycle.** Without that, the members' plans would bridge a cycle early, or reserve the dead routers' safe allowances. A return within 2 s of a cycle's start meets that flood.
- **The announcement still waits until the cut is 1 s old.** Only routers of 0.5.0 need that for safety, but it also keeps a heal from revoking healthy routers. New shares arrive later anyway, so removing it would not shorten the time to 99%.
- Sending the first phase during the revocation would overlap one flood. It would also keep the routers on the smaller of two allowances for longer. Not built.
