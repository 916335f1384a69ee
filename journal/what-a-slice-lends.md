# What a slice lends

**Partly reversed:** [one budget for all margins](independent-claims.md) has replaced most of these rules.

## The problem

With one common price, a slice that floods a site prices the others out of it, and a slice that was idle for 10 s loses its next burst.
On two slices and one link, 0.3.0 left the flooder's neighbour 5 of 45 Gbps, and carried half of what static shares do when traffic swapped every 10 s.

## Dropping nothing for others

    uv run python -m experiments.shares.guarantee DEPLOYMENT --preset backbone

Seed 3, one matrix, readings with 5% noise, 80 rounds, each slice's best throughput inside its shares. The first two columns are percent of the optimum.
The others are the worst healthy slice in percent of static shares, the last toward the flooded site.

| Rule | heavy drift 1.3 | slice shift 1.3 | claims everything | floods a site |
| --- | --- | --- | --- | --- |
| static | 95.80 | 93.16 | 100 | 100 |
| 0.3.0 | 99.51 | 99.13 | 17.5 | 18 |
| price cap 14, only the excess drops traffic; credit 0.3 | 99.14 | 97.43 | 100 | 97.9 |
| the best of 12 variants of that (gain, momentum, drop price, credit) | 99.38 | 98.03 | | |
| at least the static routing's rates; credit 0.3 | 99.52 | 99.08 | 100 | 100 |
| the same without a credit | 99.52 | 99.10 | 55.6 | 99.5 |
| the same, lending nothing at prices beyond the model's range (built) | 99.52 | 99.08 | 100 | 99.5 |

The cap lost up to 1.7 points, and more rounds did not win them back. Under overload nearly every contended arc is above the cap, so a lender cannot tell
the real bottleneck from its neighbours. The better rule lets prices steer all routes, and only forbids them to drop what static shares would carry.
That costs a second, private price iteration in each relay.

**The credit failed on small networks.** When one bottleneck holds all of the value, a slice can borrow only 0.3 of its share although the rest is idle.
A ring carried 102 of 150 Gbps. We replaced it by three checks: a filter for claims that ignore the price, a lender's own test of each reading against its
shares, and no lending at prices beyond the model's range. The filter's first form, a budget inequality, caught a correct slice whose claims were late.
A second reader found that claims of 0.9 to 1.5 times the capacity passed the filter, and drove the prices so high that the victims' weights underflowed (79% of static).

**A margin of 8% for noise** on contended arcs cost 0.15 points under overload, and still gave only 94.5% toward a flooded site. The margin is now two
standard deviations of the slice's total, less a tolerated loss of 1.5%. That is 8.5% for one pair and nothing on `backbone`. A relay declares when its slice floods a site, and the others
then lend nothing on contended arcs: 99.5%.

**One bottleneck hid in the sum.** On `rf1755`, seed 101, a flood too small to be declared left another slice at 96.6%. It lacked 4% of its traffic on one arc, which was
only 0.7% of its claims on all arcs. A lender now also compares its worst arc with its traffic: 100.0%. A narrower deadband for such arcs added nothing, and was dropped.
The rule also stops a slice that is short only of a loan. With it and the rule for bursts, the worst cycle of `abilene-0.6` fell from 98.4 to 92.4% of the optimum, and its week stayed at 99.99%.

## Fast traffic

A loan returns 13 s after it is needed, so lending loses if the lender is idle for less than about 30 s. No rule avoids every loss, since a first burst is unforeseeable.

| Rule | Result |
| --- | --- |
| Retain every fall for two readings, and falls up to the size of earlier short dips | Two slices: at least 99% except below. `on-off-1.3` lost 0.35 points and had one more transfer per row |
| The same, from loads after the price has dropped traffic | 96.5% for swaps every 10 s, because the levels drifted |
| Only falls of at least a third | Restores `backbone`. `demo` with swaps every 20 s: 97.8%, through rerouting that was soon needless |
| Also lend nothing if half of the load is volatile | 100.0% |
| Bursts every 100 s | 97.4%: the neighbour had borrowed headroom that it never used |
| Borrow at most 10% as headroom | 98.9%, but a ring's spill-over was 1 to 3% short, since it amplifies a reading's error |
| Lend a recent fall for claims, but not as headroom (built) | 99.2% |
| All of that on `demo`, seed 101, with bursts every 30 to 70 s | 98.4 to 98.9%: the steady slices rerouted for bursts that had already ended |
| A volatile slice claims at most its provisioned shares, and a short burst counts like a dip | 99.5% on seeds 2 and 3 |
| It also declares a flood | 99.9%, but the other slices then stop lending to each other |
| It claims nothing (built) | 99.9%; 99.0% on seed 101 |

## Fewer transfers

At first a transfer reached a headend in up to five steps, and refits doubled (129 against 60 per cycle on `on-off-1.3`). It now takes two.
The deadband for traffic went from 0.2% to 0.8% of the claims. At 0.3, 0.8 and 2%, `heavy-drift-1.3` had the same throughput with 10.3, 5.8 and 5.4 refits per cycle,
and `demo-on-off` carried 99.29, 99.08 and 98.88% of the optimum.

## Loss per failure

Mean avoidable Gb of a bundle's and of a group's failure on `longhaul`, seed 3: 0.3.0 lost 6,300 and 15,900, and the first loans 9,100 and 19,800. The guarantee itself costs about 1,800.
Shorter batching after a failure, a narrow deadband for the next 300 s and the smaller margin gave 7,400 and 16,800. Earlier publications then gave 7,300 and 16,200,
and a tighter residual 7,800 and 13,400. Both are built. On seed 101, which was not tuned on:

| Network | bundle | group | site |
| --- | --- | --- | --- |
| `backbone`, 0.3.0 | 12,833 | 23,757 | 20,642 |
| `backbone`, loans | 7,485 | 16,975 | 9,995 |
| `longhaul`, 0.3.0 | 14,051 | 14,664 | 43,275 |
| `longhaul`, loans | 12,614 | 10,597 | 14,285 |

## Classes

Strict priority across slices contradicts the guarantee: a slice could mark its flood as interactive. Provisioning now makes room for each slice's forecast
higher classes, which also holds with static shares. At run time a slice yields only 1.5% of its traffic.
