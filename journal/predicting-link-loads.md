# Predicting a deployment's link loads

## Problem

On an 18-site network, `plan --deployment` named a link at 80.8% as the busiest. The simulation had another at 88.8%, which `plan` put at 77.7%.
No traffic was lost, and only lost traffic had ever been [compared](predicting-a-deployment.md).

The first guess was that `plan`'s smaller penalties were the cause. They are not. The controllers' own objective, solved accurately, is 10.8 points
too low there. A controller's first plan stops adding paths once they gain under 0.15% of the traffic, and its churn penalty then keeps those splits
for as long as they lose nothing. The load of a link that is not full is a result of the controllers' tolerances and of their history.

## Options

Eight networks (that one, six of `demo`, one of `longhaul`) at cycles 3 and 7, against one simulation each. Errors are in points of utilization.
A busy link is above three quarters of the peak.

| Prediction | Mean error of the peak | Worst | Within 3, of 16 | Mean error of busy links | Busiest link right |
| --- | --- | --- | --- | --- | --- |
| Two plans on the selected matrix: provisioned shares, then settled ones | 4.1 | 11.9 | 9 | 3.2 | 10 |
| The file's first matrix, then the selected one | 2.4 | 12.0 | 12 | 2.1 | 12 |
| Also the matrix before it | 2.5 | 10.0 | 12 | 1.9 | 12 |
| **Every earlier matrix** | **1.6** | **6.0** | **13** | **1.6** | **13** |

The command replays at most 12 evenly spaced matrices. On `backbone` that takes it from 5.3 to 8.4 CPU seconds.

Two ideas gained nothing on six of those networks: the deployment's forecast as the first matrix (2.8 against 2.5), and the mean of five replays with noisy
estimates and the headends' refits (2.0 against 2.2, at five times the cost). Those first runs had a flaw. `demo` includes a controller's kill, so one slice was on its safe plan
in cycle 7. The table above is without faults.

The shares of each step matter too. A controller plans within 0.1 s of a change, before its shares follow, and then keeps that plan's detours.
Each row has 14 networks of `demo` with two simulations each:

| Runs | Shares of a step | Mean error of the peak | Of busy links | Within 3, of 28 |
| --- | --- | --- | --- | --- |
| a bundle fails | those after the failure | 4.4 | 3.1 | 13 |
| | **one plan before they follow, and one after** | 2.0 | 1.6 | 22 |
| no failure, networks that included the worst so far | those of the last matrix | 3.6 | 4.5 | 13 |
| | those of its own matrix | 2.7 | 3.9 | 17 |
| | **one plan before they follow, and one after** | 2.7 | 3.2 | 18 |

## Result

On 26 generated networks that no choice was based on, 40 of 50 runs are within 3 points, and the worst is 8.9 off ([table](../docs/benchmarks/offline-commands.md#link-loads)).
Six public topologies, imported with `--slices 4 --utilization 0.55`, in cycle 7 of one simulation each. Only Abilene's traffic is measured:

| Network | Simulated peak | Predicted | By release 0.5.0 |
| --- | --- | --- | --- |
| Abilene | 78.8 | 78.9 | 69.6 |
| B4 | 72.0 | 72.5 | 62.3, on another link |
| Rediris | 58.4 | 62.4 | 61.9 |
| AttMpls | 94.6 | 99.2 | 99.7 |
| Uninett2010 | 83.0 | 83.5 | 60.1, on another link |
| rf1755 | 98.1 | 97.0 | 91.6, on another link |

Two runs as processes, with the price rounds and before the last change of the steps, had peaks of 88.4 and 94.1 where 89.0 and 95.1 were predicted.

**No prediction can be within 3 points of every run.** Two simulations of one network that differ only in the counters' noise had peaks of 75.8 and 88.4, and of 88.6 and 99.9 in another.
Some misses are not noise, though: seed 316 is 8.9 points high in both runs, and was not traced.

A controller whose loads are unique would be easier to predict. It needs an accurate first solve and a small churn penalty, which
[was rejected](proximal-term.md) for the traffic that it moves. It was not tried again.

## Losses stay with the accurate solve

A controller's tolerance is 0.3% of its objective, and a sweep or a command's check must resolve 0.01% of the traffic. So each demand keeps the carried
rate of the accurate solve, and takes the replayed splits as far as they fit its slice's budget. Sweeps and checks need no replay per case.

## Test

`test_the_busiest_link_and_its_utilization_are_those_of_a_simulation` has that network with a shorter history. Release 0.5.0 names the wrong link there, at 79.8% for 85.3%.

## The systematic misses

Seed 316 was traced later. The replay settled the shares anew for every matrix, but a relay publishes only for a gain. After a burst the simulated slice kept
8.5% of moved capacity for the rest of the run, while the replayed one returned half of it and moved its traffic back. The replay now runs the relays' own bidders on one shared solve.
The replayed splits are fitted to the links instead of the newly settled shares.

| Networks of the table above, three simulations each | Mean error of the peak | Within 3, of 72 | Seed 316 | Seed 322, a failed bundle |
| --- | --- | --- | --- | --- |
| Shares settled for each matrix | 2.3 | 58 | +9.3 | -9.1 |
| The relays' bidders | 1.3 | 65 | 0.0 | +0.4 |

The worst error stays above 10 points, on a network whose three simulations peak at 88.9, 98.1 and 99.6%. Seed 322 without its failure is predicted at 70.4%, and four simulations have 61 to 66%. That was not traced.

On 24 new networks (seeds 401 to 428) the change gained nothing: 39 of 48 runs are within 3 points, with a mean of 1.5 and a worst error of 7.3. The earlier code, against its own simulations,
has 42 of 48, 1.3 and 4.1. Those networks have no miss of the traced kind, and one network's two runs differ by up to 6 points. The change stays, because it removes a known difference from the relays.

Seed 322 without a failure was traced row by row. The mean error of all links is at most 0.7 points for three rows. In the fourth, a burst takes the busiest link from 41 to 96%, and the
replay and the simulation move different pairs to their detours. Both keep those splits, so the link stays 4 to 5 points apart. Counters without divergence or lost reads give 65.9%, and two seeds of
the noise 64.6 and 68.5%, against 70.3%. The likely difference is that a controller replans only some routers, and several times while its shares follow. That is what `simulate` runs, so the replay was not extended.
