# Detecting a silent neighbour, and surviving the flood

**Partly reversed.** The hold time is now [under one second](#later-a-hold-time-under-one-second), and routers on one host [send hellos too](losses-under-faults.md#after-the-changes) if the network is small.
[Flooding](flooding.md) has since replaced the token bucket, and detects a pause on one host at every size.

[On real machines](real-machines.md) a partition took 20 s to detect, a power loss mostly went
unnoticed, and the advertisements of a heal slowed the controllers' planning eightfold.

## Detection

| Option | Result |
| --- | --- |
| gRPC keepalive of 10 s + 10 s (before) | 22.5 s |
| A keepalive of 1 s + 2 s | Not built. A false timeout would close the connection, and add TLS handshakes and whole-state transfers to a CPU that is already starved. |
| Hellos between all neighbours | Not built. 10,000 arcs at 0.6 ms per message are 6 cores when `growth` runs on one machine. |
| **Hellos between hosts only** | 2.9 s. A false timeout costs two advertisements. |

Three rules limit false timeouts: a router's own stall counts as at most one poll, a timeout that
proves false doubles the hold time, and a starting router waits 30 s. A link returns only once streams
are open in both directions; before, it could return while its flows had no connection.

## The flood

Cutting off the easternmost quarter of `growth` takes 847 links and originates 303 advertisements.
One router core in memory, receiving them evenly over 1 s (three alternating runs):

| Design | Merges | Logged repairs | CPU time |
| --- | --- | --- | --- |
| merge each | 303 | 87 | 1.78 to 1.96 s |
| token bucket: a burst of 6, then one per 200 ms | 11 | 9 | 0.12 to 0.15 s |

The interval is [now 50 ms](scarce-cpu.md#a-partition-and-its-heal), unless the router is overloaded.

A plain hold-down timer would add its delay at every hop, and the overload promise allows one second
in all. But only a bundle that keeps some members can be overloaded, and a partition takes whole
bundles. So partial failures bypass the bucket, and only they still trigger the data plane's 20 ms steps.

A status with 303 advertisements costs a controller 1.9 ms to decode and discard. With a push per
merge from each of 31 routers, that would be up to 18 s. A stream now sends each advertisement once.
Replies to plans still carry the whole database.

## Together

`python -m experiments.unresponsive_region` on `backbone` (seed 101) pauses 45 router processes for 28 s.
Three alternating runs on an idle 32-core AMD EPYC VM; the changes were not timed apart on processes.

| | Before | After |
| --- | --- | --- |
| last link reported down, s after the pause | 22.8, 22.4, 22.5 | 2.8, 2.9, 2.9 |
| healthy links reported down | 0 | 0 |
| repairs | 5,534, 5,406, 5,315 | 1,702, 2,055, 1,764 |
| replans | 118, 105, 115 | 69, 80, 77 |
| last rollout, s after the resumption | 2.9, 2.7, 2.7 | 2.4, 2.3, 2.9 |
| CPU seconds | 890, 779, 751 | 715, 791, 818 |

We had expected a faster recovery too. With spare cores and no propagation delay there is no clear gain.

On a saturated machine (load average 180), one earlier run with hellos, which still expedited every
failure, reported healthy links down 32 times; the old design did so never. Hellos cannot tell a
neighbour that stalls for 3 s from a dead one. A cluster on one host sends none, and is not exposed.

## Log volume

A `growth` router's policy table takes 20.7 kB in the log at zstd level 3, 19.2 kB at level 9 for twice
the CPU time, and 18.4 kB at level 13 for thirteen times. We kept level 3.

## Later: a hold time under one second

A paused router floods nothing while its data plane forwards. With both ends of a bundle paused, a member's failure overloaded the bundle
until the hold time of 3 s had passed, and the `limits` invariant had been relaxed to 4.5 s for it.

| Option | Result |
| --- | --- |
| Acknowledge floods of partial failures, and cut off a neighbour that does not | Not built: with both ends paused, nobody floods. |
| Headends assume the smallest member of each bundle behind a suspect router | Not built: it needs the same fast hellos, and a new kind of advertisement. |
| **Hellos every 0.2 s, and a hold time of three hellos or twice the longest recent silence** | No violation of `limits` at 1 s in 700 schedules. Processes detect a pause in 0.6 s. |

Hellos now cost five times the CPU: about 3% of a core with ten neighbours, by the 0.6 ms above. The hold time grows with a neighbour's
lateness before any timeout, and not only after a false one. Routers on one host keep their hellos at 1 s.

The hold time of a new connection used to decay from 3 s by 1% per hello. For 25 s after a neighbour's restart, its pause therefore took over a second
to detect. The 3 s now last only until the second message.
