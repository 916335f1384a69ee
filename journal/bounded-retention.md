# Retaining what static shares would carry, and no more

## The problem

Five rules made a slice retain its whole provisioned share: volatile load, a lasting shortfall, an expected shortfall, a price at its maximum, and a faulty peer.
Each left a link half idle in plain use. Never carrying less than static shares needs only the load of the static routing, which the bidder already computes.

## What was built

- Under the last four rules a slice retains that load plus 10%. A margin of 40% would leave 12% of a link idle beside a lender of 30 Gbps.
- A slice that stays short also claims its static routes. It would otherwise hold those and the detours.
- A fall of the load is retained only while falls repeat within 135 s. A volatile slice claims its sustained load instead of nothing.

## What failed at first

**The static routing had not converged.** On a ring, the five arcs of a detour raised their prices together and oscillated. That did no harm while slices retained everything,
but now a slice carried 86% of static shares beside a rogue. Each arc now has a gain that halves when its excess changes sign, and small networks take up to 60 steps
for new rates. Until the routing fits, its largest excess is retained on every arc.

**A relay that skips rounds** kept a lender from publishing its spill-over, and it carried 38 of 80 Gbps. A slice that lacks 5% now retains its static load until rounds converge.

## The conflict that remains

A lender whose bursts recur within 135 s keeps their capacity idle, so a steady borrower can hold such cycles below 95% of central. Lending it would take most of every burst.
At longer periods the capacity is lent, and a burst that does not fit beside the borrower loses its first 13 s.

## The cost

Seed 104 for `benchmarks.share_guarantee`, and three cycles of seed 101 on `backbone`. These figures predate the two corrections above.

| Measure | Before | After |
| --- | --- | --- |
| `demo`, isolation: worst other slice, of static | 99.9% | 99.9% |
| `demo`, fast traffic: worst run; worst cycle | 99.7%; 99.4% | 99.6%; 97.9% |
| `shared-link`, swaps every 90 s | 125.5% | 148.8% |
| `peak`, mean of central; refits per router and cycle | 100.23%; 10.6 | 100.22%; 10.3 |
| `bundle-failures` | 100.23%; 19.7 | 100.22%; 18.4 |
| `heavy-drift-1.3` | 100.46%; 13.7 | 100.47%; 22.7 |
| `on-off-1.3` | 100.32%; 75 | 100.29%; 102 |

With both corrections, swaps every 10 s on `shared-link` carry 99.4% of static shares, and 97.6% in the worst cycle; both were 100.0%. Its outages keep 100.0%, and 98.8% with reboots.
On `rf1755`, other slices keep 99.7% toward a flooded site. The floods on `backbone` were not measured again.

Of 40 small random networks that we did not tune on, no slice carried under 99.3% of static shares in the last cycle. Four had a cycle at 83 to 90% of central, or of the optimum if they have classes.
The same four missed 95% before. One of them is worse now, at 88% instead of 90 to 97%. Their causes are open.
