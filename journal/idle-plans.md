# A router attracts traffic only with a plan for it

## Problem

A plan that is computed while a router is out of service gives its allowance to its siblings. In 0.6.0 a drained router remembered the version of that plan, and waited for another one.
That failed for a freeze, whose renewals have new versions, for a router that a drained link or sibling had taken out of service, after a restart, and for a plan that arrived after the undrain.

## Options

| Option | Result |
| --- | --- |
| Remember the digest of the policies instead of the version | Not built. A restart or a late plan still defeats it. |
| Compare the allowance with the safe one | Not built. The plan for a drain had about 21% of the link and the safe plan 50%, but a correct plan can have either. |
| Give the router no allowance | Tried for 0.6.0 and reverted: traffic that lingers is dropped. |
| Add a flag to the plan | Not built. It changes the store, the protocol and each place that renews a routing. |
| **Set the plan's rate limits to 0** | Chosen. Stores, renewals and reports keep it, and backup policies already work like that. The router raises its limits within its allowance once it has metered traffic. |

On a link of 100 Gbps with 80 Gbps of traffic, the site admitted 61 Gbps after an undrain in a freeze, and now admits what it did before.

## What failed first

- **The next plan was wrong.** While the router waits, the counters show no traffic there. After `unfreeze` the controller planned for that, the router became ready, and the site admitted 43 to 57 Gbps.
  The estimate is now divided evenly again just before a job that ends the wait.
- **A restarted controller** starts its first job before the routers report their plans, and lost as much for 20 s. Dividing evenly whenever an unreported router had under half of its part fixed that,
  but [broke sites with uneven traffic](bugs/uneven-ingress-is-planned-evenly.md). The router's status now says that its plan is idle, and a first job waits up to 1 s for the status of a router with so little traffic.
- **The emulator gave half of the traffic to a stopped sibling,** since neither router was ready. It now prefers an unready router to a stopped one, as a network would.

## Cost and what remains

After the heal of its last exit, a router takes traffic only with its next plan. As a last resort it drops traffic for the second in which it meters it.
Beside a controller of 0.6.0, a newer router is ready right after an undrain, so upgrade the controllers first. The modes without allowances keep the old rule for link state.
The release phase protects the siblings' allowances only after an undrain, but an `unfreeze` loses no more: with 80 Gbps on a link of 100 Gbps, both lose 36 Gb in the simulation, as an undrain did in 0.6.0.
