# A review of the fixes to the loss guard, freezes and idle plans

A model that had not written them tested them on processes, on a busy machine. Each number is a single run unless it says otherwise.

## Found and fixed

- [A new leader planned uneven traffic as if it were even](../bugs/uneven-ingress-is-planned-evenly.md), a regression.
- [A freeze beside a stopped sibling lost 3%](../bugs/freeze-beside-stopped-sibling-loses-traffic.md) after predicting none.

## Are the refused freezes harmful?

Eight generated sites in two slices. A refused freeze was forced, and the fault then ended. 0.6.0 checked no freeze in these states.

| Fault | Load | Verdict | Lost after the fault's end |
| --- | --- | --- | --- |
| None | peak | accepted | 0 |
| A stopped router of this or the other slice | peak | accepted | 0 |
| One or two bundles down (two sets) | peak | accepted | 0.35% and 0 |
| One bundle down | peak | refused, 1.98% | 2.2% |
| Two bundles down | peak | refused, 1.74% | 2.1%, and 4.9% after a change of traffic |
| Two bundles down (two sets) | 60% | accepted | 0 |
| A 4/4 partition, and the operator reaches one side, as in `audit/fast-clock-reorders-later-commands` | peak | refused, a cut | 18% in both of two runs, with both slices frozen |
| A 4/4 partition, and the operator reaches all routers | peak | refused, too many faults | 1.3% |
| The same | 60% | refused, too many faults | **0.07%** |

So that case is right to force its freezes. The last row is the only refusal without a real loss: 46 links were down, and partial heals were not measured.

On four sites with seven routers and standbys, freezes passed beside a drained router (running or off), a drained site, a drained link and a stopped single router.
`drain --router` succeeded for a router that had just been killed, and for a site's last router with `--force`.

## Held

- No healthy router stayed out of service after `unfreeze`, after a controller's restart, or beside a controller of 0.6.0.
- Beside a controller of 0.6.0, an undrain in a freeze still loses traffic (26 of 80 Gbps), as the upgrade order says.
- In the simulation, an `unfreeze` that returns a router loses no more than an undrain.

## Leads

- `drain --router` compares the rate with its first reading after the rollout. By reading, a device with any constant residual traffic never completes it, as in 0.6.0.
- A drain right after a router's death counted its traffic twice: "450 Gbps offered" of 360.
- The same unsound bound applies, by reading, to a drain or migration in a slice that is frozen already, beside a stopped sibling.
- Not tested: the hold after `circuit retire` together with a failure, and modes without allowances.
