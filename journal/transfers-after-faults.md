# Transfers after a failure or a heal

## The problem

On `longhaul`, some failures seemed to need minutes to come within 1% of the optimum. A timeline in steps of 0.1 s showed two other things.
The loss was under 1% after 2 s, but later transfers each cost over 1% for a second, and the measure takes the last of them.
And every heal *lowered* the throughput by 3 to 10% for 2 s.

Losses below are percent of the optimum times seconds, over 25 s, as the mean of the four busiest targets on seed 3.

## Heals

Controllers waited 2 s after a heal, on the assumption that nothing is lost meanwhile. But the relays moved the shares off the detours at once, under plans that still used them.

| Change | Loss: group; site | Plans per router: group; site |
| --- | --- | --- |
| None | 14.4; 22.1 | 2.6; 3.9 |
| Relays skip the two early publications | 9.7; 19.7 | 3.5; 4.0 |
| Controllers replan as after a failure | 2.4; 7.7 | 10.2; 11.8 |
| Both (built) | 1.9; 7.3 | 7.1; 10.1 |

For a quarter of the sites, the throttle of advertisements was the largest cost. At 0.2, 0.1 and 0.05 s per hop, a partition's heal lost 66, 38 and 28 (seed 202, two regions).

## Late corrections

For 300 s after a failure the deadband is narrow, so noise in the readings causes transfers, and moved capacity is idle between the two phases of each.

| Change | Outcome |
| --- | --- |
| The narrow deadband for 10 s only | The busiest site's failure stayed 1.4% below the optimum |
| A change inside the wide deadband goes halfway (built) | The two slowest of eight sites took 6.9 and 2.9 s instead of 14 and 113 s, with 3 to 28% less loss |
| It goes 30% of the way | No better, with more plans |
| Updates to the members that slow down after the event | A third fewer refits, but 4 to 10% more loss |
| Owners move shares only as far as a claim needs | Churn on `peak` went from 4.2 to 4.0%, and on `heavy-drift-1.3` from 22.9 to 22.8% |
| A deadband four times as wide for 25 s after a transfer | Churn on `on-off-1.3` fell from 154 to 140%, but the worst cycle of `heavy-drift-1.3` from 98.3 to 97.8% of the optimum |

## A limit that only processes checked

A failure schedules a publication 118 rounds ahead, and the decoder of share messages refused any beyond 100. Simulations pass messages without decoding them,
so only processes lost the first rounds after each failure. The ring's tests now decode every message.
