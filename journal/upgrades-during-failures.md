# Upgrades during swept failures

## Problem

`plan --sweep bundle --upgrades` showed a failure that loses 200 Gbps, and then "No upgrade carries more traffic." Upgrades were tried only in the baseline.

## Decision

Each swept failure that loses reachable traffic is a further baseline, with its own candidates. The first four choices were made by reasoning:

- **A new circuit fails with the member that it copies.** A circuit that survives its own bundle's failure would be the best answer to every bundle failure, and a wrong one.
  For a shared-risk group the assumption is cautious: a diverse circuit gains at least as much.
- **The gain is the largest in one failure.** A sum over failures is no rate that a link would carry, and would need their probabilities. The result lists the other failures.
- **Gains in the baseline come first, in a table of their own.** One ranking of both put a gain during a possible second failure above the repair of a present loss.
- **A candidate is tried only in the failures in which it limits traffic.** Trying every set of bundles in every failure would multiply the solves by the number of failures.
- **Limiting means priced, not full.** After two sampled failures of `backbone`, 58 and 73 bundles were full, or about 400 with a deployment, where every slice's limit counts.
  That would take hours. Most are full only because they are short: 3 and 2 had a price. The prices are those of each slice's solves and of a central maximum flow.

On 200 random networks, each bundle's gain equals that of planning every failure again with a second circuit
(`test_upgrades_gain_what_a_second_circuit_carries_during_each_failure`, with `PLAN_SEED_COUNT=200`). With a deployment this was not checked.

No set of upgrades was selected that would survive all failures. [A selection](upgrade-selection.md) has since replaced this ranking.
