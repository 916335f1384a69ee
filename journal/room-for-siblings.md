# Planning for several routers per site

## The problem

On `fleet` a slice has about 22,000 pairs from a router to a site, against 3,800 on `backbone`. Allowances are
per router. When one of `n` routers leaves service, its siblings get `n / (n - 1)` times their traffic a second
later, and its allowance stays unused until a controller moves it. With the planner unchanged, the siblings lost
16.6% of the moved traffic for as long as no new plan came, and at one site 79%.

## One demand per router, or per site

Siblings' traffic is nearly equal, so one solve per source site, with a prefix to the exit router for each sibling, would
have a fifth of the demands. We did not build it. It sends `(n - 1) / n` of the traffic over the links inside the site,
which is free on `fleet` (they are 5% full) and wrong on a backbone of two planes with a thin interconnect. It would
have needed the general solve as a second code path.

The search stays forward, from 32 routers at once, and ends at the site's nearest router. Ties go to the fewest hops,
so a path cannot enter the site earlier. With one router per site the deployments and plans of `demo` and `longhaul`
were bit-identical in all three modes, with drains and failures (87bed14b against c1ce8338).

## Room for the moved traffic

`python -m experiments.sibling_reserve`, `fleet`, seed 1, at the peak, two slices inside settled shares, real headends, no replan.
Single runs, without the protocol. *Stale* is the admitted part of the next cycle's traffic.

| Design | Admitted | Stale | Lost of a withdrawn router's traffic (worst site) | Lost of a failed router's, with transit |
| --- | --- | --- | --- | --- |
| Nothing | 100.00% | 99.60% | 16.6% (79%) | 48% |
| Reserve on the planned paths | 100.00% | 99.58% | 11.8% (67%) | 49% |
| The same, and the rest by `fill_flows` | 100.00% | 99.57% | 8.5% (66%) | 48% |
| The same, and the rest by a solve | 100.00% | 99.55% | 7.6% (68%) | 48% |
| **A second solve in the spare budget, 8 sweeps** | 100.00% | 99.55% | 5.1% (48%) | 45% |
| The same, 4 sweeps | 100.00% | 99.54% | 7.0% (79%) | 45% |
| The same, with `budget_penalty` 0.1; it adds 2% of latency | 100.00% | 99.57% | 4.6% (49%) | 46% |
| Plan every rate times `n / (n - 1)`; the step takes 1.6 times as long | 99.83% | 99.42% | 1.2% (47%) | 41% |
| Siblings inherit the allowance (a bound; no protocol exists) | 100.00% | 99.60% | 0.5% (28%) | 42% |

The second solve reserves 97% and 82% of what the two slices' routers request, and so does the optimum over all paths. The
remainder is physical: two routers whose site's links are 70% full cannot both hold room for all of its traffic.
The reserve takes spare budget from bursts, which costs 0.05 points of the stale figure. Scaling the rates buys its lower loss with throughput at all times, so we rejected it.

Safe plans gain little from the reserve: 28.4% in place of 29.4%. They are planned for 1.1 times a forecast with wide errors, and real traffic has used the spare budget.

Only inheritance removes the loss, also in safe plans (0.3%). It needs a fence: siblings may use the allowance only while its owner
cannot, and the owner may return only once they have given it up. A router may stay withdrawn until it can admit, so the time for that exists. It is the next step.

We expected the 45% after a failure to come from backups through the failed router. It does not: under 0.02% of the traffic lacks a path
around any one router. More backups (45.1%) or four times their part of the spare budget (44.7%) change nothing. The detours' allowances are short, and a replan repairs that.

## Timing

- **The estimate.** Counters show a move 10 to 20 s late, and a stopped router's estimate never falls. The estimator now divides each site's totals anew
  when link state changes, and discards the increments that span the move. A plan for the larger of both divisions would have entered the logged estimates, and so the central baseline.
- **The drained router** carries its part for one more second, so no job starts in that second.
- **The limits.** We had assumed that allowance was enough. But a headend meters a second late, and the reserve on its detours is no rate limit until it refits.
  It now scales its measured rates when link state shows a sibling leaving. In `benchmarks.router_maintenance` (`demo` on 32 routers, seed 7, simulated, static shares) a drain
  and undrain fell from 0.153 to 0.083 s of the router's ingress traffic. The rest is the first phase of the two rollouts.
  With dynamic shares it is 0.033 s (worst 0.16); a drained router's reboot adds 0.001 s, and an unplanned loss costs 1.15 s.

## Whole-network solves

A relay needs only arc loads, so one sibling can stand for all in a small pair (`te/concentration.py`). `fleet`, seed 1, single runs on a busy machine:

| Parts per router, at least | Pairs | Cold s | Warm s | Carried inside the resulting shares | The same three at 1.3 times the load |
| --- | --- | --- | --- | --- | --- |
| no concentration | 170,788 | 3.3 | 1.2 | 99.98% | 11.3, 2.1, 99.14% |
| **16** | 37,387 | 1.5 | 0.55 | 99.99% | 4.0, 1.4, 99.15% |
| 4 | 30,843 | 1.5 | 0.54 | 99.99% | |

Path searches from all 1,000 routers are now 44% of it. Provisioning takes under a minute without concentration, so it does not use it.

In one simulation of three cycles at the peak (seed 102), `fleet` delivers 99.92% of the optimum, and 99.87% in its worst cycle. An earlier run gave 99.61%: the relays
still built square matrices of rates, refused each other's claims without a message, and so kept static shares.

## What else we tried

| Change | Result |
| --- | --- |
| Half the burst paths for a router with siblings (**kept**) | 18% fewer paths; stale 99.53% against 99.55% |
| Siblings take the burst paths in turn | no better than simply fewer: 99.54% with 926 paths per router, against 99.55% with 888 |
| Add only the new paths with at least the round's mean gain | 35% fewer paths in the solve, but twice the rounds, no faster, and stale 99.50% |
| Train shares on failures of long-haul links only (**kept**) | `longhaul` on 200 routers, static shares: 99.30% against 99.24% in router failures |
| Train on router failures too | the same 99.30% |

## Sites of two routers

**Later:** [safe plans now inherit](sibling-inheritance.md), and [the reserve leaves a margin](shift-on-the-fleet.md).

The same experiment on `longhaul` with 200 routers (`--routers 200 --seed 7 --load L`), where most sites have two. Single runs. Lost of a withdrawn router's traffic, and in parentheses of a failed one's with its transit:

| Routing | At the peak | At 70% of it |
| --- | --- | --- |
| Plans | 41% (71%) | 3.4% (42%) |
| Safe plans without the reserve | 51% (68%) | 10.9% (39%) |
| Safe plans | 49% (66%) | 10.3% (36%) |
| Safe plans whose refinement has a sibling out in 4 of 32 samples | 46% (66%), for 0.08 points of all traffic | 10.3% (36%) |
| Safe plans with inheritance (a bound) | 2.4% (59%) | 0.1% (29%) |

No static division helps, because allowances partition the share. Inheritance would remove a drain's loss, but only a tenth to a fifth of a failure's, and a failure is what happens without a controller: `drain` does not complete then.

We did not build it. Besides the fence between owner and heir, a returning controller would have to reserve for each router that has not reported both its own safe allowance and any that it may have inherited,
before it revokes the owner or sends it a smaller plan. That changes the proof in `controller/reservations.py`, and each router would need its siblings' allowances, which changes the deployment's format.
