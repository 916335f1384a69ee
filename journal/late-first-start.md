# A first start after cycle 0 has begun

On 1,000 machines every node started 3 to 12 s late, took the lost-disk path, and cycle 0 carried 39%.
In the median slice of that run:

| Seconds into the cycle of 30 s | Event |
| --- | --- |
| 5.9 | half of the routers have started |
| 8.5 | the last router has started |
| 11.4 | the controller has fenced all of them |
| 17.8 | the cold solve's plans arrive |

## No router can decide alone

A router may use its safe plan unless an earlier process of it has acknowledged a smaller allowance.
A replacement with the same files sees exactly what a late first start sees.

| Evidence | Why it fails |
| --- | --- |
| initial stores written by `configure` | copying the directory again restores them |
| a flag on `start` | it stays in the service unit |
| the files' `ctime` precedes the epoch, and no marker says that the node ran | a spare machine or a disk image has both |
| no neighbour remembers the router | nor does any after a region's disks are wiped |
| controllers reserve all safe plans during cycle 0 | safe, but it only moves the epoch, at a cost to every start |

The only proof is that no router of the slice holds a plan, and the controller collects it anyway when it
fences them. So at most the time from 11.4 to 17.8 s can be won, about 20 points of that cycle.

## Chosen: an interim rollout

When all routers report `empty` before the first solve ends, the controller rolls out their safe
allowances as ordinary plans. It does not matter whether the start is the first, and the ledger's proof
applies unchanged. A new message that ends `empty` would have needed its own proof.

Controllers do not load the safe policies, so the plans use the forecast's candidate paths, and headends
fit them to their traffic. Admitted traffic in four slices at the peak:

| Policies | `backbone` | `growth` |
| --- | --- | --- |
| the safe plan | 96.3% | 93.9% |
| candidates, weighted by their allowance | 93.8% | 92.8% |
| candidates, equal weights (chosen) | 93.5% | 92.8% |

Building them takes 12 ms at `growth` size. Two delays before the fences went too: `geltrun start` held
a machine's routers until its controller had loaded, and the planner's constructor loaded numba for 2 s.

We tested this in simulation and on loopback, not on 1,000 machines. A late slice still carries nothing
until its controller is up and has fenced or revoked every router, or for a whole lease if the controller never starts
(`test_a_late_first_start_admits_traffic_before_the_controller_starts`, an expected failure).

## A process that loads in time but serves late

On a busy machine, 20 of 180 routers loaded before the epoch and began to serve too late for a first start. Each counted
as restarted, so its links were policed at the floor of their shares, and cycle 0 carried 82% of central.

Here a router can decide alone: it has held the node's lock since before cycle 0, so no other process of it has granted
or acknowledged anything. It is now judged by the time at which it loaded, measured back on the monotonic clock. If cycle
0 has begun, it synchronizes with a neighbour first, as after any pause.

That was not enough with few cores, where the routers were still connecting during cycle 0. `geltrun run` had allowed
for that by their loading time, which forking bounds. It now allows 50 ms of CPU time per arc, on its part of the machine.
`backbone`, seed 101, 3 cycles of 13.5 s on 8 cores, in percent of central (one run each):

| Time before cycle 0 | static, cycle 0 | static, run | dynamic, cycle 0 | dynamic, run |
| --- | --- | --- | --- | --- |
| by the loading time | 29.1 | 76.0 | 40.6 | 79.3 |
| by arcs and cores (chosen) | 98.9 | 99.6 | 98.6 | 99.5 |
