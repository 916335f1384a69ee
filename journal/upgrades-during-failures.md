# Upgrades during swept failures

## Problem

`plan --sweep bundle --upgrades` showed a failure that loses 200 Gbps, and then "No upgrade carries more traffic." Upgrades were tried only in the baseline.

## Decision

Each swept failure that loses reachable traffic is a further baseline, with its own full bundles as candidates. The choices were made by reasoning:

- **A new circuit fails with the member that it copies.** A circuit that survives its own bundle's failure would be the best answer to every bundle failure, and a wrong one.
  For a shared-risk group the assumption is cautious: a diverse circuit gains at least as much.
- **The gain is the largest in one failure.** A sum over failures is no rate that a link would carry, and would need their probabilities. The result lists the other failures.
- **Gains in the baseline come first, in a table of their own.** One ranking of both put a gain during a possible second failure above the repair of a present loss.
- **A candidate is tried only in the failures that fill it.** Trying every set of bundles in every failure would multiply the solves by the number of failures.

The cost is one solve per full bundle and failure. It has not been optimized. No set of upgrades is selected that would survive all failures.
