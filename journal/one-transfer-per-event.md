# One solve and one transfer per event

## The problem

When 250 of `fleet`'s 1,000 routers returned, the relays solved 123 times, every router lacked some grant for 48 s, and shares took 18% of the routers' CPU time.
Each transfer costs every router seven share messages, two refits and usually two plans. A trace of the relays on the virtual clock, and the logs of `fleet`, showed seven causes:

| Cause | Evidence |
| --- | --- |
| A relay solved 0.2 s after the *first* change of link state | 37 solves for one outage of `backbone`, and 83 for its return |
| Bids were published after a fixed delay, so each slower relay started another transfer | one router's return moved the shares twice |
| A relay that had reported before it heard of the bids joined their transfer a round late | four changes per router instead of two |
| **The delays of a cut's writers all counted from the first failure.** They grow with the logarithm of the rank, so 750 routers were due within 20 s | 249 cuts in `fleet`'s outage |
| **Islands of two to seven returned routers wrote cuts.** Each put all 1,000 routers on the floor of its arcs, and those flooded requests for copies of 36 kB | about 100 cuts in the return; 500 of 2,200 CPU s copied bytes of link state, presumably those |
| A return's bids came from a solve that started at the outage's solution, so they fitted no restored plan | |
| Every publication moved every arc, since the headroom follows the claims | 1,661 of 1,700 arcs for 3% of noise |

## What was built

1. **Evidence replaces the delays.** A link that one end has down and a reachable other end has up means that more link state follows. A bid names its links by a digest, so the relays know when all have answered.
   The old constants remain only as limits. A peer of 0.6.0 sends no digest, and is not awaited.
2. **A return reuses the published solution** from before the outage, and a partial return starts nothing before its cut: until then its slices cannot acknowledge, so a transfer would only shrink shares.
3. **No update without a purpose.** A cut, and a recall that cannot complete, cause none.
4. **Cuts:** later writers count from the last change, and an overloaded minority waits four times as long.
5. **A group of 16 has the floor's timeouts of an overloaded router.** A return of 45 had revoked all loans while its grants were only late, which cost 20 s.
6. **An arc keeps its shares** if they cover the claims, and each is at least 90% of its new one.
7. Link state that changes no reachability, relay or own drain skips the owner's division and the computation of shares.

## What each gained

Simulated, `backbone`, seed 9701, solves of 0.15 s, with the faults of `experiments.fault_costs`. A cell has the solves, the share messages in the 15 to 30 s after the event, and the changes of shares per router.
About 400 messages per 10 s are renewals. Flooding, heals and the solver changed between the rows, and the first 20 s of each run differ.

| Code | One router stops | It returns | 45 stop | They return | They are cut off | The cut heals |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 16; 2,835; 3.0 | 8; 3,062; 6.0 | 37; 3,292; 5.7 | 83; 7,197; 12.8 | 48; 5,699; 7.9 | 46; 8,925; 14.5 |
| Disputed links and digests | 8; 2,793; 2.9 | 8; 3,062; 6.0 | 23; 3,240; 5.7 | 25; 7,414; 13.0 | | |
| And the wait for new relays' rates | | | 8; 2,797; 4.9 | | | |
| And 2, 3 and the extra exchange | 8; 2,508; 2.7 | 0; about 2,470; 4.0 | 8; 2,786; 5.0 | 13; 6,160; 9.7 | | |
| All | 8; 2,511; 2.6 | 0; 2,470; 3.9 | 8; 2,928; 5.1 | 21; 6,209; 9.6 | 29; 5,154; 5.6 | 8; 7,701; 10.9 |

Keeping shares, alone, with one relay's solves and no protocol. A cell has the arcs that move, and the Gbps that a slice gains:

| Change of the inputs | Without | 70% | 80% | **90%** |
| --- | --- | --- | --- | --- |
| 3% of noise | 1,661; 989 | 32; 33 | 58; 58 | 134; 117 |
| The busiest router fails | 1,673; 3,962 | 393; 1,906 | 498; 2,217 | 748; 2,778 |
| 15% per pair, at 1.15 times the peak | 1,684; 7,413 | | 873; 4,935 | |
| The same at 1.3 times | 1,683; 8,664 | | 1,494; 8,066 | |

80% was chosen first, and all other figures on this page are for it. But `plan` cannot replay the noise that such shares remember: the error of a predicted peak rose from 2.1 to 3.2 points on one of five small cases,
and from 6.3 to 7.4 on another. With 90% it is 1.9 and 5.8, and the other three are within 0.3 points either way.

In the last two rows, the shares carry 99.958% instead of 99.960%, and 99.005% either way, of traffic that has since changed by another 10%.
`benchmarks.throughput` is within 0.01 points with and without it on `demo-cuts`, `demo-step`, `demo-on-off`, `demo-burst`, `longhaul-cuts` and `longhaul-on-off`.
The first four are also within 0.02 points of 0.6.0's published rows. On `longhaul-on-off` the churn falls from 31.4 to 28.4%, and the refits from 27.9 to 25.2. `fluctuation-1.3` on `backbone` carries 98.94% of the optimum, against a published 98.95%.

On processes with 10 cores, one run each and with other changes between them, the return of 45 routers took 11.8 s and 7.1 changes per router before 5 and 6, and 7.3 s and 3.2 changes with them.
No change was timed alone on processes.

## What failed

- **An extra exchange for every publication.** It delayed a lone bid by 0.2 s. A slice beside a faulty relay then saw its shortfall one reading later, and carried 98.97% of its static traffic instead of 99.7%. Only requests now have it.
- **A new relay that waits for a cut.** It was meant for islands, but delayed a real minority's bids by 2 s.
- **A strict comparison of the rates before a reuse.** A returned router's first reading is not smoothed, so that comparison usually failed.
- **No cut by an overloaded minority.** Such routers stayed on the floor for 45 s. They now write it after 14 s.

## Not built

| Idea | Why not |
| --- | --- |
| Cuts that survive a return | An acknowledgment would name the members that have returned, and an owner would refuse it if it had seen another. That seems safe, but a returned member is awaited until it has its copy. In a slow return some member always is, so the leases would lapse all the same |
| Cancelling a relay's solve | Few outdated ones now begin. The simulation runs a job at once, so it could not check that path |
| A new relay that inherits the rates of dead members | Only other slices' relays have them, and no slice trusts those |

## What stands in the way

- **A transfer is seven messages per router, at about 2 ms each** on the development machine, with no function above 6% of that. One router's failure thus costs about 5 CPU s in share messages, and 1.7 in eight equal solves. Fewer needs another protocol.
- **A transfer for a gain of 0.1% in one slice still concerns every router.** That is the one 17 s after a heal: one relay found 80 of 85,700 Gbps, at 1.05 times the traffic.
- **A relay that has started during the outage** has no earlier bid, and no rates of its dead members. If one of those returns without a usable reading, as 3 of 45 did, the slice lends nothing for up to 10 s. That costs a second transfer.
- A return that lasts over about 20 s without a confirmed cut still ends all loans. That is by reading.
