# Hard cases on 10 cores

    taskset -c 0-9 python -m experiments.fault_costs.hard_cases CASE GELTRUN SEED OUTPUT

Each case pushes one limit of a cluster of processes. These are single runs, so they show what breaks, and no reliable gain.
The comparison has seed 9601, with three clusters side by side on a 32-core virtual machine whose hypervisor withheld 2 to 5% of the CPU time.
Its commit af461f38 precedes the fix of [the revocation in a slow return](bugs/slow-return-revokes-all-loans.md). "Revokes" means that a router revoked all loans.

No link exceeded 100%, and durability held in every run. **What breaks is throughput.** Percentages are of the optimum, which bounds central from above, and cycles last only 10 to 30 s. So a cycle under 95% leaves promise 5 unproven.

| Case | Measure | 0.6.0 | af461f38 |
| --- | --- | --- | --- |
| `double-load`: 45 routers stop and return | before the fault | 96.7% | 96.7% |
| | the two cycles of the return; 28 s after it | 62 and 83%; 93.9%, revokes | 68 and 92%; 93.8%, revokes |
| `300-routers`: a quarter stop and return | outage | 20.8 s | 18.8 s |
| | return; its worst cycle | over 58 s; 57%, revokes | 44.5 s; 67%, revokes |
| `300-routers-double-load`: no fault | cycle 0; later | 91.5%; 96.8% | 88.4%; 96.8% |
| `flapping-routers`: four are down for 3 s in every 6 | worst cycle; recovery after the last flap's phase | 94.5%; 4.3 s | 94.9%; at once |
| | messages of the two phases of 15 s | 47,000 and 37,000 | 68,000 and 46,000 |
| `slow-disks`: each save takes 1 s, and 45 routers stop and return | after 10 s of the outage | 96.2% | 98.9% |
| | return; its worst cycle | 30.7 s; 57%, revokes | 9.7 s; 72% |

The optimum of `flapping-routers` is that of the whole network, so it counts the stopped routers' own traffic as lost. `slow-disks` sleeps in the store's `save`, and slows neither logs nor reads.

Other runs had seed 9701, on 10 cores of a busy machine:

| Case | Commit | Result |
| --- | --- | --- |
| `double-load` | 38611163 | 96.8% before the fault, and 96.9% after the return, whose cycle carried 73% |
| `flapping-routers` | 38611163 | Two cycles of 92%. It recovered 2.6 s after the last phase |
| `slow-disks` | 38611163 | 95.0% after 10 s of the outage. The return took 22 s, with cycles of 56 and 71% |
| `lasting-collapse`: standbys, two busy loops, 30 s of flapping, and then 45 routers pause for 30 s | f45b2897 | Three routers revoked all loans 7 s into the pause, which ended at 95.9%. The resume took 16.3 s, with a cycle of 80%. The next 100 s stayed above 99% |

## What follows

1. **Each flap costs a flood of the whole network.** Four flapping routers cause 2,500 to 4,500 messages per second and use most of the 10 cores. In `lasting-collapse` a cut was flooded about every 2 s. Nothing damps a router that keeps returning, and the faster version sent more messages.
2. **Overload still ends in a revocation of all loans,** which lengthens the event that caused it. After the fix it occurred in `lasting-collapse`, and [after a heal](slow-cut-after-a-return.md#the-cause).
3. **Twice the load misses 99% of the optimum without any fault.** Central was not computed.
4. **The collapse that outlasts its cause by minutes did not appear.** The earlier runs that showed it also had classes, a policy and operator commands, which this case lacks, so it is not shown to be gone.

`1000-routers`, which is `fleet` on 10 cores, was not run. The analysis of `lasting-collapse` crashed for both compared versions. We suspect its fork beside the recorder's gRPC threads, and it now runs in a new process.
