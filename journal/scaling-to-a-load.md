# Scaling imported traffic to a load

## Problem

Abilene's 3 Gbps leave its links idle, and most maps have no traffic. A load level that does not
depend on our controllers is the least peak utilization of any routing, which is a linear program.

## Options

Bounds on that utilization, and time, from `uv run python -m experiments.peak_utilization`:

| workload    | Frank-Wolfe              | column generation        | Dinkelbach     |
|-------------|--------------------------|--------------------------|----------------|
| abilene-0.9 | 1.0609 to 1.0863 (0.0 s) | 1.0707 to 1.0711 (0.0 s) | 1.0711 (0.0 s) |
| rf1755      | 0.8881 to 0.9280 (0.2 s) | 0.9224 to 0.9231 (0.3 s) | 0.9225 (0.6 s) |
| rf6461      | 0.8705 to 0.8749 (0.3 s) | 0.8719 to 0.8727 (0.2 s) | 0.8727 (0.9 s) |
| cogentco    | 0.8697 to 0.9445 (1.4 s) | 0.8993 to 0.9000 (0.8 s) | 0.9000 (2.0 s) |
| interoute   | 0.8410 to 0.9256 (0.4 s) | 0.8978 to 0.8983 (0.7 s) | 0.8983 (0.8 s) |
| longhaul    | 0.8360 to 0.8644 (0.2 s) | 0.8486 to 0.8519 (0.8 s) | 0.8519 (0.1 s) |

- **Frank-Wolfe** on an exponential link cost came first. It left gaps of up to 10% after 150 steps,
  and bounds of 0.19 and 1.85 on `region-shift-1.3`.
- **Column generation** over shortest-path trees, with HiGHS, is exact on sparse maps. Adding only
  nearly full arcs as rows took Kdl (754 sites, 250,000 pairs) from over 50 s to 13 s. On `backbone` its
  bounds were still 0.76 and 3.8 after 19 s: too many arcs are tight at once. Smoothed prices with the
  interior-point method, tried together, were worse: 12 s instead of 0.3 s on rf6461.
- **Dinkelbach's iteration** on the product's throughput solver (chosen) lies inside the exact bounds
  on every map above, takes seconds on `backbone`, and is 20 lines. A first version solved at 97%
  of the current bound, to get clearer prices, and stopped up to 4% low (0.814 on `longhaul`).

Its weakness is long paths: importing Kdl with 50,000 synthetic pairs takes 29 s.
