# How the central baseline is replayed

## Problem

Promise 5 compares with a central linear program solved on estimates and replayed on true demand. That leaves
two things open: which of many tied optima it takes, and what it does with demands that it rejects. A careless
choice weakens the baseline and flatters the product.

## Options

Percent of offered traffic lost (`experiments/central_baseline.py`, seed 1; 3 cycles per synthetic workload and
500 of Abilene). Abilene's figures include 19.336% of self traffic, which nothing serves. The last three variants
solve for an inflated estimate, to look for an optimum with more headroom than the solver's spread one.

| Workload | Rate-limited | Route rejected | Drop rejected | x1.1 | x1.3 | x2 | Optimum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| half-load | 5.129 | 0.002 | 0.002 | 0.002 | 0.004 | 0.000 | 0.000 |
| peak | 5.129 | 0.236 | 0.236 | 0.195 | 0.198 | 2.382 | 0.000 |
| longhaul | 5.271 | 0.071 | 0.071 | 0.068 | 0.000 | 1.024 | 0.000 |
| peak-1.3 | 5.900 | 2.917 | 2.885 | 3.215 | 5.993 | 13.714 | 0.805 |
| site-surge-1.3 | 6.722 | 4.613 | 4.289 | 5.007 | 7.503 | 14.464 | 1.619 |
| abilene-0.3 | 24.091 | 19.336 | 19.336 | 19.336 | 19.336 | 19.336 | 19.336 |
| abilene-0.6 | 24.110 | 19.364 | 19.366 | 19.356 | 19.355 | 19.385 | 19.351 |
| abilene-0.9 | 25.608 | 21.362 | 21.357 | 21.454 | 21.961 | 23.725 | 21.055 |

- Limiting each pair to its planned flow costs 5 points on an idle network, the whole margin of the promise.
- Neither treatment of rejected demands always wins. Dropping gains up to 0.32 points and loses 0.002 once.
- I expected ties to matter more. With the spread optimum, inflation gains at most 0.07 points, and costs from
  0.1 to 11 points once the network is overloaded. A simplex vertex was not measured.

## Decision

No rate limit, the spread optimum, and per cycle the better of routing and dropping rejected demands. The baseline
is warm-started only from its own previous solution, since the optimum's would leak true demand. The report always
gives the certified optimum too, which bounds every variant above.
