# Moving shares in rounds

This replaces the relays' batch timers and the share interval of overloaded routers. Commit c1ce8338 has them.

## The problem

On `backbone` with 10 cores, loans came 13 s after 45 routers had stopped, and 17 s after their return. The plan was to change the protocol's rules: cuts that survive a return, and owners that keep their grants.
A count on the virtual clock showed another cause. A transfer needs two changes of each router's shares. The stop caused 26, and the return 100.
A relay forwarded whatever had arrived in the last 60 ms, so each late owner and each late bid cost all routers an update and a refit. The slower the routers were, the more work they got.

A cut plays no part once the last router has returned, and a restarted owner's recall overlaps the relays' solve. So neither rule was on the critical path.

## What each change gained

    uv run python -m experiments.shares.protocol_costs SCENARIO DEPLOYMENT 20 25 80 100

Simulated, `backbone` with seed 8123, which was also used for tuning. 45 routers stop at 20 s and return at 80 s.

| Change | Stop: messages, changes per router | Return |
| --- | --- | --- |
| Before | 14,900, 25.6 | 55,300, 100 |
| Rounds, and bids that enter a round together | 3,400, 6.6 | 10,000, 16.2 |
| A slice stays a lender for the longest lease that it has ever acknowledged | 2,500, 4.5 | 9,100, 17.0 in the first 6 s |

The second change removed a feedback. A returning router has acknowledged no lease, so its relay reported none. The other relays then took the slice out of the pool and solved again, up to nine times.
On processes that had lowered the traffic of the routers that stayed to 95.7%. It is now at least 98.6%.

On processes, 10 cores, one run each. Flooding, the transport, the refit and the controllers changed in the same hour, so only the traces attribute a gain.

| Code | 45 stop | They return | All restart | What the trace showed |
| --- | --- | --- | --- | --- |
| c1ce8338 | 12.9 s | 17.3 s | | An overloaded router ran the protocol every 0.9 s, and a transfer has about ten steps |
| Rounds, without that interval | 11.3 s | 9.2 s, with dips until 20 s | | Solves took 3 to 5 s at the routers' priority, and then paused for twice that. Each late bid started its own transfer |
| Solvers at the controllers' priority, paused by their CPU time | 7.2 s | 10.8 s | over 30 s | No dips. Share messages waited up to 2 s behind link state |
| With the new flooding, and the changes below | 4.2 s | 5.7 s, 1,045 Tb | 12.9 s | One router's return: 0.9 s, 19 Tb |

With round trips of 150 ms between all routers, the last share changes 1.15 s after a bundle fails, plus the time of one solve. That is simulated.

- **Requests wait while routers start.** A restart of all routers had flooded 350 requests and 390 revocations, because the timeouts ran while relays were still starting. Each reset and each change of link state now defers them, up to four times their length.
- **A returning relay copies from a member.** Its challenge needs two rounds and every owner. A heal took 8.5 s and 1,157 Tb before, and 7.5 s and 779 Tb after. A slice with no router on the other side still needs the challenge. The model had no violation in 2,500 schedules with this rule.
- **Changed rates renew nothing.** A report of changed rates moved its router's renewals out of phase, and each such renewal updated all routers: four waves per 10 s instead of one.

## Smaller messages

A member got four times and a checksum for every owner, 40 bytes each. Its relay now checks the checksums, and rounds the times down to 0.25 s, so that a byte indexes each.
An issue time is never rounded to before the grant's last reduction, which keeps the order that safety needs. The exhaustive check runs on this code.

The first version also omitted the shares and the rates once the receiver had confirmed them. That needed versions, caches and a rule for a new relay, and would have hidden a corrupted bid for good.
Each stream now omits an array that equals its last one, and the zeros of the others. So the protocol still sends whole states.

| `growth`, seed 101, simulated | A cycle of 300 s | A renewal to a member; its report | A relay's rates and bid |
| --- | --- | --- | --- |
| 0.5.0 | 6.9 GB | 55 kB; 26 kB | |
| Rounded times, and confirmed shares omitted | 3.8 GB, without a transfer | 6.8 kB; 8.2 kB | 104 kB |
| Repeated arrays and zeros omitted | 1.6 GB, with about seven transfers | | about 20 kB |

The target of 0.7 GB is missed. The 32 relays' rates alone are 0.6 GB, since each relay solves the whole network. They grow with the pairs times the slices, and each router still needs a share of every arc.
That cycle took 97 s of CPU time for the protocol and 249 s for the solves, on shared cores. On processes, the emulator adds a vector clock of 8 bytes per router to most messages.

## A failure during an outage

A slice that had lent its only remaining route kept 1 Gbps until its lease ended. Release 0.5.0 had hidden that behind the revocation of a restart.
The first fix revoked whenever no share message followed a failure for 3.5 s. A relay behind an undetected partition then revoked too, and ended all loans at the heal.
It now revokes only if its flooded request is answered while no share message arrives.

## Two ways to exceed a share

Both need a router that restarts alone. `tests/router/shares/test_forgotten_records.py` scripts them.

1. **A replaced cut.** A restarted writer's next record replaced a cut on which others still relied. Each cut now has its own key.
   A union of the records was rejected, because flooding drops the older one before it can be merged. Starting the floor at every cut would have put all routers on the floor of each dead router's arcs.
2. **A copy from outside a cut.** The restarted router had been inside a cut, copied its grants from a router outside, and then took the cut as harmless since it was named in it.
   Removing an older workaround for the first case exposed this one, which c1ce8338 also has. A cut now starts the floor on the owners that the router did not reach, and a request names all known cuts.

The random schedules had found neither. `experiments/shares/split_sides.py` draws such steps, but found neither in its first 27 schedules on c1ce8338.

## Fault schedules

| Schedules | Count | Violations |
| --- | --- | --- |
| `--loans`, from 9100000 and 9110000 | 350 | none |
| `--loans` with migrations, or with partitions, pauses and outages | 150 | none |
| `split_sides`, `restarted_sides` | 120 | none |
| `--shares`, from 9101000 and 9111000 | 120 | one of `clock`, 3.4 s into seed 9101032; not traced |
| `--shares` with only the faults of share channels, from 9102000 | 100 | one of `floor`: copies for an old request deferred the flooded one. Fixed |
| The same with `crash mass_reboot router_pause`, on the last code | 40 | four of `floor`, one of `progress`. c1ce8338 has one of `floor` in 25 |

Some ran before the last changes. None exceeded a share. [A later entry](schedules-after-share-rounds.md) traces and fixes the last row and the `clock` violation. The three that were traced restart routers beside a dead one, and delay each share message by 0.4 s.
Their links come up 1 to 4 s after the start, and the floor may then last 3.8 s, which exceeds the deadline of 5 s.

The drill `partitions` (seed 211) on two cores revoked no loans in one run, and its worst cycle carried 98.0% of central. It had revoked them at each heal, and carried 91.9 to 93.8%.

## Wrong guesses

- A reply to an update carried the member's request, and the relay answered each request with an update. After a restart of all routers that loop sent 1,500 messages per second.
- Relays waited for their peers by site, and so for 2 s when a heal moved the role.

## Not built

| Idea | Why not |
| --- | --- |
| Members that hold only their relay's vector and one lease | A member that changes its relay could then accept an older grant. That needs terms, and so an election |
| Lenders that shrink before the owners ask | It saves one round of four, but an acknowledgment would name amounts instead of times |
| A restarted owner that continues its grants | Its recall ends 0.5 s after its links are up, before the new bids. Its policers drop loans for one flooding delay |
| Cuts that survive a return | The returning owners would still need a new cut, since no boundary has confirmed the old one for them |
| An early cut by a minority | Its heal would make most routers echo |
| Rates that are sent only when they have changed | It would change the solver's input, to save bytes that cost a relay little time |
| No revocation | Only the borrowers know the loans of a slice that has restarted in an outage, and `shares static` uses the same steps |
