# A slice without plans lends the share that its last plan needs (partly fixed)

Found by a model that tested the running cluster.

**Symptom.** A slice's controller is killed, and another slice's traffic then rises. A router admits 34 of its unchanged 60 Gbps, although static shares carry all of it.

**Cause.** The relay lends a route in exchange for a detour. The slice gets its share of the detour, but only a plan can divide that share among its
routers anew, and the last plan gave most of it to another router. The same holds in fallback, and for one router that gets no plans.

**The conflict.** There are three remedies, and each breaks a promise of the brief.

| Remedy | What breaks |
| --- | --- |
| Stop lending when the routers get no plans | Isolation: the borrower's forwarding would depend on another slice's controller. |
| Never lend a route for a detour | Throughput, with all controllers up. We tried it, by always bidding the static routes. The router then kept its 60 Gbps. But where the borrower's own detour had 65 Gbps, the simulated network carried 248 of 280 Gbps (89%) instead of all. |
| Give every router an allowance for its detours in advance | Nothing where there is room, and plans do divide the spare share. But if two routers have one detour with room for one, a plan cannot know which of them will have to move. |

Routers could divide their slice's share among themselves. That would be a second reservation protocol beside the controller's, under the overload promise, and was not built.

We keep isolation and throughput. The loss stays inside the slice whose controller is down, which the brief allows, and ends with its next plan.

**The second attempt.** The third row was wrong about the reported case. Its detour had room for both routers: 197 Gbps for 120. But the plan divided the spare
share by the variance of the planned load, so nearly all of it went to the router that was already there. After the margins for noise, a plan now gives the backups
1.25 times their traffic on every arc where all of that fits. The factor allows for a share that shrinks when the borrower takes the detour too.

| The detour's capacity, Gbps | The router admits, of 60 Gbps, before | After |
| --- | --- | --- |
| 200, on processes | 34 to 37 | 60 |
| 150, simulated | 42 | 60 |
| 130, simulated | 36 | 45 |

**Cost.** At most 0.01 points of throughput on `demo`, `demo-on-off`, `longhaul`, `longhaul-on-off`, `half-load` and `peak` (seed 101, 2 to 6 cycles).

**What remains.** Where a detour lacks room for all of its backups beside the margins of its own traffic, the conflict above stands.

**Tests.** `test_a_slice_without_a_controller_can_use_the_detour_for_which_it_lends`, with an expected failure for the narrow detour, and the case `core/slice-without-controller-lends-needed-share`.
