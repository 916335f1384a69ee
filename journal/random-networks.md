# A sweep of random networks

A model ran `benchmarks.random_networks` and traced its misses. Seeds 0 to 219 and 1000 to 1149 guided the fixes. Seeds 2000 to 2299 were run afterwards.

## What it found

Of the first 220 networks, 8 had a cycle under 95% of central. They and the near misses showed a path cost above the value of traffic in the planner, and these bugs:
[a stale price](bugs/stale-price-delays-loan.md), [a suspension that renewed itself](bugs/suspension-renews-itself.md),
[no detour for interactive traffic](bugs/interactive-excess-claims-no-detour.md), [no second detour](bugs/second-detour-is-never-claimed.md),
[a large margin](bugs/lender-margin-idles-link.md) and [a volatile slice's claims](bugs/volatile-slice-claims-too-little.md).

## What remained

Nine of the 300 later networks miss, so the rate of misses has hardly fallen. Each of the nine is higher than with the earlier share rule and the same planner, or within a point of it.

| Seeds | Worst cycle | With the earlier rule | Cause |
| --- | --- | --- | --- |
| 2070 | 83.0% | 77.9% | Interactive traffic keeps its latency bound on a route of full links, and bulk traffic loses. Central has no bound. |
| 2022, 2080, 2102, 2223, 2229, 2260 | 90.7 to 94.7% | 85.2 to 93.4% | All have classes and overload, and lose 3 to 8 points in the shares. The cause is not established. We suspect that claims of higher classes keep routes over several full links. |
| 2020, 2114 | 93.6%, 94.9% | 89.8%, 93.4% | Overload after a shift. The cause is not established. |
| 5 | 93.8% | the same | A late shift to five times the load loses the 13 s of one reading. |
| 76 | 94.9% | 90.1% | The bias of one large pair's readings. |
| 80 | 85.0% | the same | Central uses a path above the segment depth, which no router can install. |
| 116 | about 91% | 87.7% | Interactive traffic overloads several links, and the prices converge slowly. It had 93.2% before the second detour raised its drop price. |

## Later sweeps

Solving each miss with HiGHS, once inside its final shares and once with the latency bound, gave the causes: [that bound](bugs/latency-bound-costs-throughput.md),
[chains of detours](bugs/chain-of-detours-is-never-claimed.md) and [the baseline's depth](bugs/central-baseline-ignores-segment-depth.md).
Both sweeps below ran on new seeds, against the corrected baseline. No link exceeded 100%.

| Seeds | Commit | Mean of central | Misses |
| --- | --- | --- | --- |
| 4000 to 4299 | 97e14ee6 | 99.58% | 4108 (94.2%), 4202 (94.7%) and 4241 (92.8%), all with bursts |
| 5000 to 5299 | d0e242a2 | 99.86% | 5191 (94.3%) |

At d0e242a2, routers also reported large steps of their metered traffic to controllers. That was undone in 2e6847c5, and the sweep was not repeated,
so its figures may be too high. Three known seeds still miss:

- **76 and 5191.** A lender's large pair is read 5 to 6% too high, and it retains another 3% of the full link for the opposite error. A margin of 1% gives
  96.3 and 95.6%, but a lender without a controller then fails its test, at 98.5% of its traffic. Seeds 5191 and 4108 are expected failures in `tests/test_random_networks.py`.
- **4108** carries 93.6%, with classes, bursts and overload. Its final shares could carry only 96.6%. The cause is not established.

An overestimated `default` pair on 18 full links stays open too. Its controller sees the same estimate whether or not that is right. So the only remedy in the planner
is to drop `default` traffic for `bulk` also where the estimate is exact, although both promises hold there today.

## Sweeps with short readings

A [smaller margin](bugs/lender-margin-idles-link.md) then fixed 76, 2114 and 5191, and a [faster recall](bugs/periodic-burst-loses-to-flood.md) 5, 4202 and 6175.
Each sweep ran on new seeds, and no link exceeded 100%.

| Seeds | Code | Mean of central | Misses |
| --- | --- | --- | --- |
| 6000 to 6299 | before both fixes | | 6175 (94.9%) and 6180 (94.6%) |
| 7000 to 7299 | a draft of the faster recall | 100.1% | none |
| 8000 to 8299 | 4eff8c7b | 100.2% | [8205](bugs/interactive-overload-counts-as-faulty.md) (90.6%), since fixed |
| 9000 to 9299 | 7dfbefbd | 100.2% | 9021 (91.5%) and 9230 (94.2%) |

Three seeds were then expected failures:

- **9021** had 90.9% before these fixes. A slice with bursts retains 55 Gbps of a detour on which it claims 1 and sends 18. Why it does is not established.
- **9230** was not traced.
- **4108** carries 94.3%. Between its bursts the slices carry 924 Gbps, and an exact solve with strict priorities 958. A `default` pair on several full links keeps its guarantee,
  and margins and floors idle more. A price sensitivity of 0.6 for `default` traffic gained nothing.

## What did not help

| Attempt | Result |
| --- | --- |
| Never return to the static routing | Within a point on seeds 2080, 2223, 2229 and 2260. |
| Also claim nothing for the static guarantee, and recall no loans | Within 1.2 points on those, 2020 and 2102. So the guarantee is not what they lose to. |
| Continue unconverged rounds at once, up to three times per reading | Seeds 35 and 2022 passed, but 116 and 2020 did not. It was not measured on `backbone`, where rounds are expensive, and is not built. |

## The cost

On `demo`, seed 101, the worst slice keeps 97.3% of static shares toward a flooded site, against 98.2% before. Over all its traffic it keeps 99.8%.
Small repeated bursts [now lose to a borrower](bugs/periodic-burst-loses-to-flood.md). On `backbone`, only two cycles of `heavy-drift-1.3` were run, at 98.7 and 101.3% of central, with 29 refits per router and cycle.

## After the last three misses

Seeds [9021](bugs/reserve-idles-links-in-series.md), [9230](bugs/class-margin-idles-link.md) and [4108](bugs/guarantee-overflows-onto-full-links.md) now pass.
With a draft of those fixes, none of 83 other networks from seed 9000 on fell by over 0.3 points of central, and no link exceeded 100%.
Seed 9026, which loses a third of its traffic, carries 95.4% of its `interactive` traffic where it carried 96.0%, and its worst pair 2% where it had 10%.
Limiting class margins also on arcs where higher classes compete left it 93.3%, and was undone.

## A sweep of 1,000 after the changes to margins

Seeds 53000 to 53999 at fbe4453b: a mean of 99.84%, and no link above 100%. Seed 53680 (classes, a small depth, bursts, a restart) carries 95.1, 94.6 and 95.0%. It is an expected failure, and was not analysed.
