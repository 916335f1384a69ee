# Testing the share and planner fixes

By a model that tested the running cluster. It covered the changes to lending, frozen shares, migrations and planning since 0.4.0,
on clusters of four to six routers, with the same scripts on 0.4.0 for comparison.

## Finds

| Case in `tests/cases/core` | Observed | 0.4.0 |
| --- | --- | --- |
| `sawtooth-lender-stays-at-minimum` | A lender that falls suddenly and recovers gradually carries 62% of its traffic. | 92% |
| The same, `--reverse` | After sudden rises and gradual falls, the link carries 78% of central. | 93.5% |
| `short-dip-drops-interactive` | After a dip of 2 s, most interactive traffic is dropped for 1.2 s. The step reports behind it have since been removed. | No such gap |
| `large-constant-lender-idles-link` | Constant traffic of two slices on one link carries 91% of central. | 87% |

The sawtooth has since had a fix, on which this test did not run the case again.

## What held

- Three runs of random freezes, migration steps, share modes, router kills and pauses under changing traffic had no overload, no crash
  and no lost plan. Polled link loads and `verify` agreed on the overload.
- A lender without a controller kept all of its interactive traffic when it lent its fast route, also on its safe plan.
- The planner raised no exception on 1,228 random networks with classes, failures, drains and empty shares, called directly.

## Changed checks

- Three passing rows of `test_repeated_bursts_carry_what_static_shares_would` became one expected failure. That records a regression,
  traded for throughput. No test bounds a lender's loss for bursts every 40 s or faster.
- The latency bound and the guarantee of a long pair now have expected failures. No test bounds how little that pair keeps.
- `test_a_long_pair_keeps_what_its_static_share_would_carry[1]` has only upper bounds, so it passes if the long pair is starved.
- Central is now limited to the segment depth. That is fair, but it, and no fix of the system, makes random network 80 pass.
- The new tests of steps use square waves in rows of 10 s, and so miss the first find.
- The other changes are as strict or stricter, or remove tests of a removed rule.

## Leads

- With routers of 0.4.0 under dynamic shares, which the upgrade guide excludes, `verify` once found rate limits 0.47% of a link above
  the shares. No link was overloaded, and the same seed without those routers passed. The cause was not examined.
- Random large steps of five pairs every 20 s carry as little as 91% of central without faults (0.4.0: 84%), and 57% with them.
- A lender with 20% of noise per second carried 89.5% of its traffic in one run (0.4.0: 95.5%).
- In one run a router never answered, and its log was not kept. It did not recur.
- Not tried: link cuts and the heal delay, large networks, and the CPU cost of frequent steps.
