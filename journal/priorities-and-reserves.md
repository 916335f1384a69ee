# Conflicts between priorities and reserves

All figures are from single simulated runs.

## A headend undid its controller's limit

Random network 53680 carried 94.6% of central. The relays spent their 2.5% on the latency bound, and a controller its 2%, as designed. But for 80 s one headend lost another 18 Gbps.

Its plan sent 184 Gbps of `interactive` traffic above the bound, to make room for `bulk`. A refit tries to bring such traffic back, unless the lower classes lose a tenth *of all that is above the bound*.
Only 19 Gbps could come back, at a cost of 18, which was just under that tenth. The cost is now compared with the traffic that would move. The network carries 95.2% in each cycle.
The two budgets still add up, so such a network has little room.

## A safe plan's backups displaced `interactive` traffic

A safe plan reserves 60% of the `interactive` traffic of each backup. On a full arc, all entries were then scaled alike, so a pair with a strict bound lost 7.5% of its direct path to another pair's backup.
The scaling now spares planned `interactive` traffic, up to 90% of the budget. The test's limit is back at 99.9%.

## A lent route and a narrow detour: still open

A slice lends a route for a detour, and has no controller to move allowance onto it. We tried to give backups their whole traffic before the margin, wherever that leaves 6% of the load spare.

| The detour's Gbps | 70 | 90 | 110 | 120 | 125 | 130 | 140 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Admitted of 120 Gbps | 117.6 | 104.3 | 98.3 | 98.2 | 99.4 | 102.5 | 113.9 |
| With the change | 117.6 | 104.3 | 98.3 | 98.2 | 99.4 | 120.0 | 120.0 |

That passes the expected failure, which has 130 Gbps, and leaves most of the range as it was. It also cost `on-off` 0.02 points and made a drain lose traffic, so it was undone.

## What the open cases have in common

That detour, [a router that takes no plans](bugs/full-disk-on-idle-router-idles-link.md), and a failed sibling's planned allowance all need allowance to move between routers without a controller.
[Inheritance](sibling-inheritance.md) does that only while the whole slice is on safe plans, because only then are all allowances known. Leases between the routers of a slice would cover all three. They were not built.

A frozen slice could lend more only by its frozen paths, which would [make a controller an input](one-budget-for-protections.md#not-done) of other slices' shares.
For a `DataPlane` without short readings, the rates of `set_conditions` could serve as such. But its interface does not permit telling them to other nodes, so they are not used.
