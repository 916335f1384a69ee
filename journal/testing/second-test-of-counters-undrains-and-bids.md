# Cached counters, undrains, idle plans and bids, after their second fixes

A model that had written none of these fixes tested them on real processes, on a busy machine.

## What broke

- [A cache with slow refreshes never had a rate](../bugs/slow-refresh-leaves-rates-unknown.md).
- `operations/retire-precedes-its-loans` lost 0.45 to 1.24 s of traffic in 3 of 17 runs, while four or ten clusters shared four cores.
  With the bidder of 0.6.0, beside ten of those runs, it lost nothing in 10 of 10. That is too few to show a difference, and the cause is unknown.
  By the code, a restarted controller waits only 3 to 5 s for its loans. The bidder's repeated comparison also comes 3 s after a publication.

## What held

Each ran once.

| Run | Result |
| --- | --- |
| `undrain` of a member: repeated, beside a paused end, beside a killed end, and interrupted before another `drain` | The bundle returns to its full capacity |
| The same with the headend and one end on 0.6.0 | The same. Beside the paused end, the command took 17 s instead of 3 s |
| A forced freeze beside a killed router, then a controller's restart, the router's return and `unfreeze` | All 360 Gbps admitted in every sample, 2 s apart |
| `undrain --router` without a controller, and a controller's restart beside a killed router | The same, and the router takes its part again |
| `stale-claim-keeps-lent-share`, also with `--early`; `uneven-ingress-is-planned-evenly`; `undrained-member-overloads-bundle`; `repeated-freeze-ends-loans`; `hung-driver-read-counts-as-idle` | Right |

## Leads left

- In a model of the polls, three gaps within an agent's first seconds still made 9 of 80 undeclared caches count as live.
- With heavily jittered polls, 13 of 80 modelled caches had a rate that erred by over 30% at some time, and by at most 66%.
- Seed 96002657 fails only with `FIRST_STATUS_TIMEOUT_S` set to 0. No seed is known that shows its bug with the shipped value.
