# A large cut that heals as one change

## The problem

When 250 of `fleet`'s 1,000 routers returned on 32 cores, their links changed 7,700 times, the last after 95 s. On `backbone` with 10 cores, the last link of a healed cut came up after 8 s.
A trace of each router's state and advertisements showed three loops.

1. **Heals delayed heals.** The first bundle came up after 0.1 s. Every router refitted, and every slice planned. That load stretched the other bundles' synchronizations from 0.1 to 3 s, and each of them started it again. A router saw 16 changes.
2. **Starts timed out on each other.** On scarce CPUs a start waits longer for its neighbours, unless they are reported as down. But the routers of a returning region all are. Worse, a starting router advertised its hold-down of the links to the running routers, so those counted as reported too.
   Each timeout took links down, and their heals needed further synchronizations and advertisements: 248 for 45 routers.
3. **Echoes were flooded to routers that do not await them.** Each of 45 echoes made every arc of the network send an update, 3,600 per second, which is all that 10 cores can do. The starts that had yet to end competed with that.

## The changes, and what each gains

The counts are of the link layer alone, simulated on `backbone` (seed 9701) with 45 routers that start within 1 s. Each row includes the ones above it. A *change* is one of the down links, per router outside the region.

| Code | Return: changes; messages | Heal: changes; advertisements |
| --- | --- | --- |
| Before | 5.7; 15,600 | 3.5; 207 |
| A start waits for a neighbour that it has heard from, or that was revoked, and advertises a hold only beside a starting neighbour | 5.7; 15,300 | 3.6; 207 |
| The larger side advertises first, and the smaller follows at 90% (`router/heal_barrier.py`) | 4.8; 15,200 | 1.5; 161 |
| A group collects its echoes before it passes them on, and nobody sends requests to a starting neighbour | 3.6; 11,200 | 1.5; 161 |
| Heals are merged once few links are up at only one end | 3.2; 11,200 | 1.4; 161 |

The simulation has no scarce CPUs, so it does not show the first row's gain, or the loops. On processes (`backbone`, 10 cores, one run each, while other parts changed too):

| | Before | After that change |
| --- | --- | --- |
| First row: link advertisements of the 45 routers; the last link is up | 194; 9.6 s | 123; 7.1 s |
| Barrier: the last advertisement of a heal | 8.5 s | 2.5 s, but for one router at 4 s |
| Echoes: messages outside the region while the starts end, per second | 2,300 | 250 to 1,300 |

On `fleet` with 32 cores, the last link is now up after 13.7 s, and the routers admit traffic after 16 to 21 s instead of 79 to 116 s. That run has other parts' changes too.

A later run collapsed again, for over 60 s. The first two or three routers had no starting neighbour yet, so they gave up the others after 1 s and joined alone. An island of two routers also counted as joined, since it had fewer than 16 bundles to the rest, and flooded a cut that put every router on the floor.
Now a revoked router that starts while 16 routers are cut off waits for its revoked neighbours on busy CPUs, and joins only once it is connected. The floor's timeouts changed at the same time.
With both, a return of 76 of 300 routers on 10 cores took 24.6 s instead of 44.6 s, one run each. The links were up after 11 to 12 s in both, and only the first revoked the loans.

## What it costs

- A single link that ends a cut of 16 bundles or more comes up 1 s later, since its end waits for others.
- The barrier adds one flood through the smaller side. With 0.1 s more per hop, the simulated heal ends after 3.2 s instead of 2.2 s, with 2.8 changes instead of 5.6. Where cores are plentiful and round trips long, that is a loss. No run with real round trips compared it alone.
- On busy CPUs, a start beside a revoked router that stays down waits up to ten times as long.
- A revoked router that restarts in a large group which stays cut off gets a plan from its own side after 16.3 s instead of 3.5 s, in the simulation. It needs an earlier short heal, in which the group learns of the revocation.
  Ending the wait at a fence would not do, since a returning region is fenced before its links are up. Evidence that the group's other routers have just started might; that was not tried.
- The bounds are timers after all: 1 s without progress, and 1.5 s for the merge. No router can know whether a link that is down will follow.

## What failed, and wrong guesses

- **The barrier in a return.** The echoes already release the outer ends together, so it only added 0.5 s. A revoked group skips it.
- **No short repair inside a returning group** saved 3 to 6% of the messages. But resets need it for their bound of 1 s.
- **The search for links that are up at one end** ran before every deferred merge at first, and took 13% of the routers' time in `fleet`'s outage. It now runs only for a batch that changes links.
- **False pauses.** In one run, 64 routers stalled for over 3 s, and took that for a pause. We began to design a test by the scheduler's statistics, until those showed that the routers had not been runnable.
  Our own trace had all of them append to one file, whose lock was often held by a preempted process. With a file per process the stalls were gone. The figures on processes for `backbone` above still have that trace, on both sides.
- **Not built: links that are down only until the other end advertises again.** The outer ends would then advertise nothing at a return. It changes the format, and moves the wait for echoes to the end that cannot be trusted yet.

## What stands in the way

A return on 10 cores is bound by CPU time until its links are up, at 3.5 to 5.5 s. A returning router has used 0.17 s when its start ends, and 0.30 s when it joins: 14 s for the 45, beside the others' share.
The region sends 1,200 updates per second meanwhile, since every reset is repaired on each of its arcs. The group also waits for its slowest start, which safety requires unless the neighbours give that router up.
