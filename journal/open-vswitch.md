# Real packets through Open vSwitch

Until now only geltrun's own fluid model had judged promise 3. The goal was a driver for Debian's Open vSwitch 3.1.0 (userspace datapath), a lab that runs any scenario
as packets, and a judge that reads the kernel instead of geltrun's logs. [The benchmark page](../docs/benchmarks/packets.md) has the results. Figures here are single runs on four
cores of a busy 32-core VM, unless stated.

## The design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the path goes | 12 segments of 6 bits in the two Ethernet addresses | An earlier probe found that MPLS holds 3 labels, and that micro-SIDs hold 7 or 8 but need a GRE tunnel, a second bridge and 62 bytes. A deployment permits 12 segments by default. Neither is standard SRv6, so nothing is lost. |
| Weights | 256 buckets by the source port's bits, reversed, as prefix matches | That probe measured select groups: 1.3 to 17 points from their weights. A hash also adds binomial noise that a real pair with millions of flows lacks. Port bits split any run of ports to within a packet or two. Real connections are split as by any hash. |
| Counters | Meters whose rate is never reached | Flow counters wait for the revalidator, up to 0.5 s. The counters of a limiting meter are reset when it changes. |
| OpenFlow | 200 lines of `struct` | `ovs-ofctl` costs a process per call, and takes no meter in a bundle. os-ken is a whole controller framework, and every router process would load it. We did not try it. |
| Lease | One flow with a hard timeout, which all policies pass | A timeout per policy would rewrite every flow at each renewal. |
| Bundle | One shaped veth pair, and a carrier-only pair per member | Spreading over real members needs another hash at every hop, at 99.8% load and 160 packets/s per member. |
| Cleanup | Namespaces without names, held by descriptors | Named ones outlive a `kill -9`, and need a registry of owners. |

## What packets showed

Each of these passed the first tests of the switch, and failed under the real controllers.

### Cached flows kept a replaced path

A drained bundle still carried 1.4% of its capacity, 17 s after every router had acknowledged: 5 buckets of one policy. Our reading of the cause is that Open vSwitch 3.1.0 updates a
cached flow by looking up one of its packets, which can find another, overlapping flow. Splits examine different numbers of port bits, so their cached flows overlap.

| Attempt | Changes with a wrong split, 3 seeds |
| --- | --- |
| Wait for the revalidator's round | 6, 6 and 0 of 80; by up to 10 of 256 packets |
| Make every change examine other bits of the packet mark, so that cached flows are deleted and never updated | 13 and 18 of 40 (2 seeds); by up to 84 packets. The drained bundle was empty, but a round seems to skip flows while it deletes many. |
| Wait for the round, then `revalidator/purge` | 0 of 240 |

Two hand-written sequences of changes did not reproduce it; random ones did. The lease's table follows the split so that an expiry, which no purge follows, creates no overlap.

### One meter per policy overloads a path

The datapath runs a meter on one cached flow's batch after another, so it drops some paths' packets first. With weights 200 and 56, and traffic at 143% of the limit, the paths carried
108 to 126% and 6 to 71% of their parts. With a meter per path, all of 9 cases were within 97.5 to 100.2%. One large connection cannot exceed its path's part either.

A changed split gets new meters, whose IDs are a hash of the split. One atomic bundle of flows then replaces paths and rates together.

### Every change of a meter admits another burst

A new or modified meter has a full token bucket. With a change every 0.15 s, a policy admitted 115% of its limit. On the demo at 1.3 times its load, the worst link was offered 107.8%.
The driver now sends padding through such a meter if its policy is dropping packets: 101% and 104.2%. It drains no other bucket, since conforming traffic needs its burst.

### Switches take every idle core

A switch wakes for each packet, and one turn of its loop costs about 120 µs: 17 switches used 2.3 of 4 cores at 25,000 packets/s, at a priority above the agents. Rollouts took 3 to 10 s.
Confined to half of the cores they use 1.6, and forward larger batches. Rollouts then took 2 s, and delivery rose from 94.5% to 97.8%.

### Rates over 0.1 s are noise

A run compresses its cycles, and the agent compressed its metering with them. It refitted 8 times a second to a handful of packets, and each refit purged the cache.
Metering over 0.5 s alone raised delivery from 97.8% to 99.6%. A router at a low priority also reads replies late: one link read 116%. The age of the switch's oldest meter now dates each sample.

### Smaller findings

- Batches of 20 ms instead of 10 ms halved the loss (0.38% and 0.80%), but the worst link at 1.3 times the load rose from 104.2% to 106.1%. We kept 10 ms.
- A link that is planned at 99.9% measures up to 102% in a second. `verify` therefore counts a measured load only above 105% in these runs, and judges 100% by the replay alone.
- Precautions that we took from the kernel's and the switch's design, and did not measure: queues that drop their oldest packet, larger socket buffers, and distinct interface indexes at the two ends of a veth pair.

## Two sets of runs

The first set drained the buckets only of policies that were already dropping packets. Two of its six runs exceeded 105%. Our guess: a limit that falls below its traffic is refitted several
times before the counters show a drop. The driver now also drains a policy whose new limit is below its traffic, and the second set exceeded 105% in none of eight runs. On six cores, its rollouts and drains lost up to 0.18%, and its cuts were repaired in 0.1 to 0.3 s.

The sets are not comparable for loss: the VM waited for its host's CPUs 0.5 to 8 s per batch of runs in the first, and 64 to 360 s in the second. Alternated on four busy cores, two cycles of the demo lost
0.34, 0.35 and 0.38% without the change, and 0.58, 0.55 and 0.46% with it. So it costs about 0.2 points, probably where noise puts the traffic above a tight limit. We kept it for promise 3.

| First set, by seed | 101 | 102 | 103 |
| --- | --- | --- | --- |
| Demo: worst link; before the policers | 104.1%; **108.5%** | 103.1%; 103.7% | 100.6%; 101.3% |
| Demo: delivered | 97.56% | 99.77% | 99.75% |
| Maintenance: worst link | 102.8% | **107.3%** | 98.6% |
| Loss in a rollout | 0.008% | 0.003% | 0.024% |
| In a bundle's drain | 0.052% | 8.1%, for lack of capacity | 0.003% |
| In a router's drain | 0.155% | 0.104% | 0.084% |
| In an agent's restart | 0.003% | 0.002% | 0.009% |
| Repair of the cut | 0.8 s | none is possible | 0.1 s |

## Fewer drained buckets

The second set's rule drained a bucket whenever 0.3 s of traffic exceeded the limit by 1%, or had lost a packet. A pair of 10 Gbps sends five packets in that time, so counting noise was enough, and the drop
that a drain caused led to the next drain. The driver now drains only if the traffic exceeds the new limit by more than one frame, or exceeds it over 1 s and is being dropped. It drains a policer's bucket
by the same rule; without that, a share that changes often passes more than its rate.

A router's drain had a second cause. Its sibling raised its limits in time, and lowered them 0.07 s later to a reading from before the move, because the wait was compressed with the cycle and the driver's
metering is not. With a driver, the raised rates now hold for three readings.

Both changes were measured together, on four busy cores, in adjacent runs. The logs show the second one's effect directly: the sibling's limits covered 89% of the site's traffic for 0.7 s before, and all of it after.

| Seed | Driver | Rollout | A bundle's drain | A router's drain | An agent's restart |
| --- | --- | --- | --- | --- | --- |
| 103 | before | 0.170% | 0.210% | 0.402% | 0.176% |
| 103 | after | **0.532%** | 0.045% | 0.295% | 0.041% |
| 104 | before | 0.108% | 0.154% | 0.256% | 0.148% |
| 104 | after | 0.031% | 0.025% | 0.051% | 0.156% |

On the demo with its faults, the worst link was **105.5%** and 103.7% before (seeds 101 and 102), and 104.0% and 103.1% after. Two further runs after the change reached 104.8% and 104.9%.
Those peaks alternate between 0.8 and 1.2 of the capacity from one 0.1 s to the next, which suggests a switch that waited for its core.

We also fitted the limits to the highest of the last three readings, since noise in one reading leaves single policies short. Delivery on the demo was the same (97.00% and 98.69%, against 96.85% and 98.68%),
and one link reached 106.6%. We did not keep it.

Where we traced a remaining loss, it was in the rate limits themselves: a rollout's first phase left one router 40% short for 0.6 s, and routers whose paths had ended at the drained router were short until
later plans. A simulation of seeds 111 to 113, which charges no CPU time, recovers from the cut in 0.4 to 0.6 s and loses at most 23 Gb in a router's drain or undrain. We did not trace the 0.77% of seed 111.

## Classes in the slice policer

An Open vSwitch meter can only drop, and its bucket cannot go into debt, so a higher class cannot take tokens from a lower one's meter once that is empty. Hierarchical queues in the kernel could do it, but
the driver would have to program them, and their counters are our independent judge. We built neither. While a slice exceeds its policer, the driver sets a meter in front of it for each lower class, to the
policer's rate less 110% of the higher classes' measured load. That follows a change after a few polls, and does nothing while the agent is down. The policer still bounds the sum.

## Left

- With 75 routers, rollouts take 6 to 10 s although about half of the cores are idle on average. We did not profile it. Every controller reads every router over gNMI twice a second.
- A refit of a `backbone` router replaces about 3,000 flows, because each split has a match per weight bit for TCP and for UDP. A table that copies the port into a register would halve that.
- A purge can still overlap a round of the revalidator, which then logs `Failed to acquire udpif_key`. We saw no other effect. The lab restarts a switch that ends.
- The lab of `geltrun run` cannot add links or routers in a migration. One test adds a circuit to switches that were cabled beforehand; adding a router is untested.
