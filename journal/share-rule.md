# The share rule: logit claims over all walks

**Reversed:** [one solve in each relay](independent-claims.md) has replaced the claims and prices.

## The problem

[Static shares](static-share-limits.md) lose 4 to 11% under shifts. The proposed design let each headend claim load on
reference paths and priced shortest paths. That needs a path list in every router, which stored deployments lack, and a
path search without scipy or numba.

A logit assignment over all walks needs neither. We feared that its entropy would spread claims over arcs that no plan
can use. It does not matter: a slice has 4,000 pairs, and its planner generates paths to fit any budget.

## Options

Seed 1, one matrix, readings and estimates with 5% noise, a cold plan and the real refit, without the protocol. Percent of the
optimum. `demo` has one pair at six times its rate. Each row changes one thing in the first logit row unless it says otherwise.

| Rule | peak | heavy drift 1.3 | slice shift 1.3 | longhaul cuts | conduit cut | demo |
| --- | --- | --- | --- | --- | --- | --- |
| static | 99.57 | 94.36 | 92.25 | 95.20 | 97.35 | 94.11 |
| logit: drop price 12, 40 rounds, floor 0.25 | 100 | 97.79 | 97.65 | 99.90 | 100 | 98.71 |
| floor 0.05 | 100 | 97.87 | 98.15 | 99.95 | 100 | 99.01 |
| drop price 30, sharper costs, 100 rounds | 100 | 98.10 | 98.11 | 99.89 | 100 | 98.67 |
| headroom by the square root of the claim | 100 | 97.83 | 97.69 | 99.89 | 100 | 99.18 |
| claims biased toward the provisioned shares | 99.99 | 97.77 | 97.56 | 99.83 | 100 | 98.49 |
| shipped at first (floor 0.1, drop price 30, headroom), 60 rounds | 100 | 98.52 | 98.88 | 99.82 | 100 | 99.62 |
| the same, 18 rounds from zero prices | 100 | 98.02 | 98.25 | 99.59 | 100 | 98.12 |
| the same, no momentum | 100 | 97.99 | 98.35 | 99.68 | 100 | 97.60 |
| the same, no penalty | 100 | 98.54 | 98.92 | 99.91 | 100 | 99.66 |
| the same, penalty without pruning | 100 | 98.52 | 98.88 | 99.90 | 100 | 99.56 |

- The bias toward provisioned shares was meant to protect safe plans. It made them worse (94.6 against 95.1% at peak).
- Adaptive steps (Rprop) and restarting the momentum on a change of sign gained at most 0.3 points at equal rounds, and lost on `demo`.
- The penalty costs up to 0.1 points of throughput and gives safe plans 0.1.
- One sparse product on `backbone` takes 94 us with `reduceat`, 66 us as a dense matrix, and 44 us as batched products over
  sites of similar degree, which also scales to 1,000 sites. A round of one slice takes under 1 ms.

## Two defects that the table hid

- **The penalty oscillated.** As an undamped lower bound of the price it left a residual of 6% on `longhaul` for ever, because
  five arcs in series multiply its gain. Shares were republished every epoch. With a gain of 0.2 per round the residual is 0.07%.
- **A ring's detour was never claimed.** Four more hops cost 36, above the drop price of 30, and a test got 110 of 150 Gbps. The drop
  price now exceeds the costliest sampled detour. Shrinking the costs instead would let walks loop: 9% of false load at a hop cost of 1.2.

Lowering the latency cost from 8 to 5 then gained up to 0.1 points under overload, for 0.5 to 0.8% more latency.

## In the full simulation

    uv run python -m experiments.shares.rules DEPLOYMENT WORKLOAD...

Seed 101, three cycles, commit 8167a45. Percent of the optimum, with the worst link in parentheses. The last column is
`longhaul`, and the others are `backbone`.

| variant | step | fluctuation-1.3 | heavy-drift-1.3 | longhaul-cuts |
| --- | --- | --- | --- | --- |
| default | 99.71% (99.9%) | 98.85% (100.0%) | 98.31% (100.0%) | 99.94% (100.0%) |
| whole-network solve | 99.73% (100.0%) | 98.78% (100.0%) | 98.44% (100.0%) | 99.94% (100.0%) |
| static | 98.59% (99.7%) | 96.43% (100.0%) | 93.82% (99.9%) | 98.32% (99.7%) |
| static, no reads inside a cycle | 97.61% (99.1%) | 95.62% (100.0%) | 92.80% (99.9%) | 98.14% (99.4%) |
| no reads inside a cycle | 98.65% (99.8%) | 97.81% (100.0%) | 96.96% (100.0%) | 99.83% (100.0%) |
| no prices | 99.12% (99.9%) | 96.28% (100.0%) | 95.12% (100.0%) | 99.65% (100.0%) |
| no penalty | 99.71% (100.0%) | 98.86% (100.0%) | 98.33% (100.0%) | 99.94% (100.0%) |
| no pruning | 99.71% (100.0%) | 98.85% (100.0%) | 98.31% (100.0%) | 99.94% (100.0%) |
| wrong: another slice's claims | 30.15% (97.8%) | 17.28% (99.9%) | 18.08% (99.9%) | 45.78% (93.6%) |
| wrong: all to one slice | 26.47% (99.9%) | 23.75% (99.9%) | 24.42% (99.9%) | 34.09% (98.9%) |
| wrong: twice the capacity | 98.96% (99.9%) | 96.74% (100.0%) | 94.85% (100.0%) | 98.75% (99.7%) |

- The whole-network solve is between 0.07 points worse and 0.13 better. That does not pay for a solver in every router.
- Under overload, dynamic shares gain 2.4 to 4.5 points, and reads inside a cycle 1.0 to 1.4. Without prices, dynamic shares
  lose most or all of their gain there.
- The penalty and its pruning change throughput by at most 0.02 points.
- A wrong rule can cost up to 83% of all throughput, but it overloads no link. A rule that hands out twice the
  capacity ends near static shares.
