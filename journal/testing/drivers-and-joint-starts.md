# Drivers, Open vSwitch and joint starts, after their fixes

A model that had not written the fixes tested them on real processes, beside the same runs of 0.6.0. The machine was busy.

## What broke

- [One late read made cached counters count as live](../bugs/gap-in-polls-makes-cached-counters-live.md).
- [A slow driver was cancelled before every report](../bugs/slow-driver-never-reports.md).
- [Headends used an undrained member before its device did](../bugs/undrained-member-overloads-bundle.md).
- `test_get_returns_leaves_and_subtrees` failed now and then with a weight of 0. A router that starts late or stalls loses its links, and a path over them has no weight until the next plan. Pausing a transit router gave the same failure. The test now waits for the values that depend on links.

## What held

| Run | Result |
| --- | --- |
| The example of 0.6.0's guide, unchanged; a `DataPlane`; a driver that calls `set_conditions` once | All get plans and are readable, also after a pause of the example's agent |
| Open vSwitch paused for 3 s, for 6.5 s, and six times for 1.5 s | Its links stay up, and traffic returns with the switch, as in 0.6.0 |
| Paused for 10 s, and restarted | Traffic returns within 0.5 s |
| Eight reads by `ovs-ofctl`; another client's flow | No reprogramming; one reprogramming without loss |
| Joint restarts of two to six agents on a ring of six with a chord, with and without a revoked router, also beside agents of 0.6.0 | No link stayed blocked |

## Costs that we measured

While a revoked router is down and all other agents restart, healthy links are blocked for 1.3 to 1.6 s in sum; see [joint starts](../joint-starts.md).
Without a revoked router, 11 of 12 joint restarts blocked at most 1.6 s in sum. One of four staggered restarts of all six blocked 9.4 s, while other tests shared the cores; we did not repeat that series on 0.6.0.

On one host, a pause of an agent for 2 s now stops its switch's traffic for that time, which 0.6.0 did not notice. That follows from [the faster detection](../bugs/paused-router-on-same-host-keeps-links.md).

## Leads left

- By the code, a live device that counts one burst within a single poll and then nothing has unknown rates for ten minutes.
- By the code, an undeclared cache reads as idle until its first change after the agent starts.
- A member that is returned by a migration, not by `undrain`, does not wait for its devices.
- We did not test the gNMI reader's fixes, the policer's tolerance or the loans' lead beyond their own tests, nor whether joint starts keep a revoked allowance off real links.
