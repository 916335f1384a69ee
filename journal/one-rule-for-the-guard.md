# One rule for the guard

## Problem

Commands were the largest cluster of bugs in 0.5.0, and three were open: a drain beside a stopped frozen slice predicted no loss and lost 16%,
a harmful `freeze` passed beside any other excessive change, and above three faults partial recoveries were skipped.
Each approved a state that was never predicted. The guard listed the cases that it knew, and passed the rest.

## The rule

A change passes only if it is predicted, from known plans, to stay within the limits for every subset of the present faults.
Faults come from one snapshot. A freeze comes from the intent, and no longer from the routers that happen to respond.
A frozen plan is known if the router has it, or its controller reports a copy. `freeze` is a change like the others: the cluster with
new plans against the cluster with the present ones.

## Every subset, at an affordable cost

| Option | Result |
| --- | --- |
| Predict every subset | Two predictions for each of 2^n subsets. Ten down links of 2,400 are ordinary. |
| Refuse above three faults | Not built. Nearly every command on a real backbone would need `--force`, and operators would always pass it. |
| Let all faults of a kind end together (0.5.0) | Approved a drain that loses 15% if one of ten links heals first. |
| **Branch and bound** | Chosen. 40 harmless down links take 3 predictions, and one harmful combination among 22 is found. |

An earlier entry said that no subset bounds the others, since the loss is not monotonic in the faults. That is true of the loss, but the
delivered traffic is monotonic in capacity. So the best case before the change, minus the worst case after it, bounds every subset.

My first draft treated freezes and controllers like links. They are not ordered: a frozen plan keeps crossing a drained site and can deliver
more than a new one, and a safe plan can have a path that the frozen plan lacks. So the bound takes each slice's highest loss over its three kinds of plan.
With dynamic shares the slices are only nearly independent, and the solver only nearly monotonic. A test compares the search with a prediction of
every subset on random faults. They agreed on all 50 cases that were run, half of them with static shares.

A stopped router never fits the bound, because its pairs are connected in the best case only. Each one doubles the search, so the limit of 64 bounds
admits five. Counting it as a drained site in the worst case would remove that limit, but is unsound for frozen plans, which cross drained sites.

On `backbone` (seed 8123, 600 Tbps, scripted router states, one core), a harmless drain takes 3 predictions and 2.2 to 2.5 s beside 10 down links, a stopped router, or both,
and 4 predictions and 4.1 s with all 8 slices frozen. 45 stopped routers are refused in 8 s. That run showed that no router reports a link between two stopped ones,
so such routers counted as forwarding, as in 0.5.0. A router now counts as stopped unless a live path leads to it.

## One command at a time

0.5.0 let commands overlap. Each stored a proposal per link, checked the joint loss, and `circuit` completed the migration of a command that it had stopped.
Three overlapping `circuit` commands on different circuits exited with 3, 3 and 0. A killed command's proposal stayed until an `undrain`.

| Option | Result |
| --- | --- |
| Use the migration's ballot as the lock | A later ballot stops the holder instead of waiting, and routers of 0.5.0 compare it exactly, so it cannot be renewed. |
| A new kind of record | Routers of 0.5.0 drop it, so no command would work in the first half of an upgrade. |
| A queue with one record per command | Fair, but records are never deleted. |
| **One renewed record under a key that 0.5.0 stores, and routers that ignore the writes of an earlier turn** | Chosen. The same three commands and a drain all exit with 0. |

The turn is not first come, first served. So a `circuit` command that finds its circuit changed by one that started later exits with 3.

Checking each drain only by itself would pass two concurrent drains of 0.8% each. So the changes since a command's start still count,
but only if it loses traffic itself. That excuse was unsound for overlapping commands, and is sound in turns.

**Costs.** A command waits 15 s after a killed one. An unforced `freeze` waits for a running migration, which can take its whole `--timeout`.
A renewal is one flooded record every 4 s. It first went to every router, which took 1 to 2 s on `backbone` as processes, so it now goes to five.
There, on 10 cores and before that change, a drain took 13 s and a `circuit resize` 113 s, behind which a second drain waited. Most of the 113 s were rounds of calls to all routers; 0.5.0 was not timed.
 A router that is cut off from the next holder, or runs 0.5.0, still accepts the write of a command that was
suspended for 15 s just before it; that command then checks again, and exits with 2.

## Leads

- **A cut-off controller counted as working.** Confirmed (`operations/drain-counts-cut-off-controller`). The age of a router's heartbeat does not help,
  since a controller without standbys polls every 100 s. The command now asks the controller to call its routers.
- **Shares stayed held after a freeze ended.** Confirmed by reading. The held shares now follow the faults that remain.
- **Adding a site beside a stopped controller needed `--force`.** The error blamed safe plans that cross the added site, and I first gave each such policy a backup
  path in `provision`. The test still failed, and in 8 random networks no policy needed one, so I removed it. The cause was an added link between two old sites.
  It is reported down while only one of its routers is prepared, and the guard took that for a failure.
  That network showed another unpredicted state: from the commit to the finish a safe allowance is the smaller of both, which was 0 on every added bundle. It now keeps those bundles, and the guard checks that state.
- **A drain that predicted no loss delivered 73%, and a retirement lost 12%.** Both reproduced: see [detours-before-drains.md](detours-before-drains.md).

The guard of 0.5.0 is in commit 2586a361.
