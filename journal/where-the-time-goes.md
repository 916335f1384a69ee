# Where the time goes

## The question for an idle machine

At full size, which stages take the time of a cycle without faults, and of a region's outage and return? Do the nodes compute, wait for a core, or wait for each other?
The development machine was busy, so the runs needed one other machine of 32 cores. [The drill](fleet-drill.md) has such events with a core per router, without these stages.

## Method

    python -m experiments.fault_costs GELTRUN 9601 OUTPUT --preset fleet --faults region-outage:120 \
        --cycle-seconds 60 --warm-up-seconds 180 --poll-interval 30 --start-delay 90
    python -m experiments.fault_costs.breakdown OUTPUT

Commit 76a24948 ran as processes on an idle virtual machine with 32 cores (AMD EPYC) and 62 GiB. Its hypervisor withheld 1 to 3% of the cores' time.
Traffic is the constant peak, 604 Tbps, without classes. After three cycles of 60 s, a quarter of the routers lose power for 60 s. `backbone` has 180 routers, and `fleet` 1,000.

Each column is one run, and the cycle is the third. A second run of `fleet` had `--profile`; its figures are in parentheses. Stages come from the event logs, and the division of time from each process's CPU clock and `schedstat`, once per second.
The recorder polls every router over gRPC twice a minute, and its wrappers count messages and time each save. Their CPU time is included.

## The table

Three times are those at which half, 90% and all of the routers had finished, in seconds since the cycle's start or the event.

| | `backbone`: cycle | outage | return | `fleet`: cycle | outage | return |
| --- | --- | --- | --- | --- | --- | --- |
| **Time:** to the last acknowledgment, or to 99% of the optimum | **0.32** | **3.7** | **4.1** | **1.56** (1.61) | **22.5** (18.7) | **over 120** (112) |
| **Limit** | 0.07 | 0.22 | 0.32 | 0.43 | 1.1 | 1.7 |
| Time over limit | 4 | 17 | 13 | 3.6 | 20 | about 70 |
| *Stages of all running routers* | | | | | | |
| First local repair | | 0.04, 0.18, 0.51 | | | 0.29, 0.70, 2.6 | |
| First solve of the slice | 0.07, 0.10, 0.10 | 0.54, 0.64, 0.64 | | 0.39, 0.57, 0.57 | 6.7, 11.5, 15.3 | |
| First plan durable | 0.18, 0.24, 0.30 | | | 0.59, 0.85, 1.38 | | |
| First plan acknowledged | 0.24, 0.27, 0.32 | 0.81, 1.2, 1.3 | | 0.73, 1.05, 1.56 | 8.2, 17.1, 18.6 | |
| First change of shares | | 1.5, 1.7, 2.4 | 2.5, 3.2, 3.8 | | 10.4, 11.2, 19.8 | 19.5, 32.6, 109 |
| *Stages of the returning routers* | | | | | | |
| Process started | | | 0.72, 0.84, 0.96 | | | 6.2, 8.3, 10.5 |
| Fenced | | | 2.0, 2.5, 2.8 | | | 19.9, 40.2, 64.4 |
| Last change of a link | | | 2.3, 2.6, 2.7 | | | 24.0, 32.6, 95.0 |
| Admits traffic | | | 2.3, 2.6, 2.7 | | | 79.3, 92.5, 116 |
| First plan acknowledged | | | 2.8, 3.2, 3.2 | | | 82.9, 95.4, 117 |
| Has all grants | | | 4.1, 4.1, 4.1 | | | 79.9, 84.1, 87.3 |
| *Routers' time up to the 90% of all acknowledgments, in whole seconds* | 1 s | 2 s | 3 s | 2 s | 18 s | 85 s |
| Computing | 2.9% | 7.7% | 7.1% | 1.5% | 2.6% | 2.4% |
| In the kernel: sending, receiving and files | 0.9% | 1.5% | 1.1% | 0.3% | 0.3% | 0.3% |
| Waiting in a save, for the disk or a core | 6.4% | 4.1% | 3.6% | 1.0% | 3.6% | 3.1% |
| Runnable, waiting for a core | 8% | 43% | 34% | 21% | 66% | 82% |
| Idle, waiting for a message or a timer | 81% | 43% | 54% | 77% | 28% | 12% |
| Controllers: on a core; waiting for one; idle | 12; 6; 82% | 21; 13; 66% | 24; 16; 60% | 30; 26; 44% | 31; 56; 13% | 19; 65; 16% |
| Busy cores, of 32 | 8 | 16 | 20 | 22 | 29 | 31 |
| *Work* | | | | | | |
| CPU s above the idle rate; minimum | | 61; 0.6 | 101; 3.9 | | 574; 3.5 | 3,100; 21 |
| Messages above the idle rate; minimum | | 17,300; 270 | 29,200; 1,700 | | 149,000; 1,500 | 444,000; 7,500 |
| CPU s of a whole cycle of 60 s | 90 | | | 483 (463) | | |
| Acknowledged plans; refits, per router until the next event | 2 | 7; 19 | 13; 33 | 2 | 7; 23 | 9; 63 |
| A controller's solve: median and slowest 1%, wall s | 0.03, 0.04 | 0.09, 0.36 | 0.05, 0.29 | 0.25, 0.45 | 1.3, 11 | 2.2, 15 |
| A relay's solve, likewise | | 0.16, 0.81 | 0.13, 0.91 | 0.33, 0.51 | 2.7, 13 | 2.6, 35 |
| A save, likewise | 0.018, 0.10 | 0.008, 0.12 | 0.009, 0.08 | 0.004, 0.18 | 0.011, 0.55 | 0.058, 3.3 |

No link exceeded 100%, and durability held. The two cycles of `fleet`'s return carried 62 and 86% of the optimum, so **on one machine that event is far below what promise 5 needs.**

### How the limits are counted

They take today's solvers as given, and count each step once:

- **A cycle** is one solve (0.024 and 0.25 CPU s; the slices solve side by side), and then for each router a plan, two witnesses' confirmations and a reply at 0.3 ms a message, one fit of 2 ms and a save of 1 ms. Those 5 ms per router take 0.03 and 0.16 s on 32 cores. One save's wait of 0.02 s follows.
- **An outage** adds one flood and its fits, which is the minimum of `experiments.fault_costs` over 32 cores (0.02 and 0.11 s), and one relay's solve (0.10 and 0.33 s). A controller's solve of the damaged network takes twice as long.
- **A return** has the starts of the processes in its minimum (0.12 and 0.66 s on 32 cores), and the same two solves and rollout.

### Why the last ones were last

The last tenth of the routers had about as many neighbours and as much traffic and CPU time as the others, or less. They were whole slices: in `fleet`'s cycle 96 of the last 100 were in two slices, and in its outage and return 75 of 75 and 98 of 100.
So they waited for their controller, whose solve was the slowest or had no core. No machine was slower, and no further fault was involved.

### What the routers compute

Main threads of `fleet`'s routers, by the innermost frame that belongs to a part:

| Part | A cycle: 346 CPU s | Outage, first 23 s: 416 | Return, first 90 s: 2,292 |
| --- | --- | --- | --- |
| Link state, with its codec | 7% | 26% | 46% |
| Shares | 7% | 14% | 18% |
| The emulated data plane | 23% | 9% | 7% |
| Transport, and other codecs | 25% | 12% | 11% |
| Event loop | 18% | 7% | 2% |
| The rest of `router/`, with refits | 18% | 33% | 15% |
| Logs and stores | 1% | 1% | 1% |

## What follows from it

1. **`fleet` is busy, and link state is the largest part.** In the return, decoding advertisements took 263 s, encoding 191 s and `Flooder.receive_advertisements` 226 s. An update cost about 3.5 ms, against 0.15 ms in a quiet cycle, so updates are large. Try sending each advertisement to a router once, and skipping known ones before decoding them.
2. **The overload sustains itself.** Links changed 7,700 times, the last after 95 s. From 24 s to 72 s all 1,000 routers lacked some grant, and the traffic between unaffected sites fell to 90%. Relays solved 123 times, for up to 35 s, of which at most 5 s were CPU time.
3. **Controllers lose to routers.** They waited for a core for two thirds of the time, despite their priority. A solve took 0.6 CPU s in the median, and up to 15 s. Much of their main threads' time went to statuses and requests.
4. **`backbone` waits as much as it computes.** A third to a half of the cores were idle during its events. Its return ends with the grants at 4.1 s, 1.4 s after the links and 0.9 s after the plans.
5. **A quiet `fleet` uses 8 cores.** It has about 163,000 link-state updates per cycle without any change of a link. The emulated data plane, which a real network lacks, takes a quarter to a third.
6. **The cycle without faults is about four times its limit,** and its tail is one slice's solve. Each router gets two plans in it although the traffic is constant.

The hard case to keep is the command above: a return of 250 of 1,000 routers on 32 cores.

## After the fixes of commands and isolation

They add limits per caller, pace generations, and block bundles in joint starts. Small networks cannot show whether those hit healthy routers at full size, or slow a region's return.
So a second idle machine ran both versions on `backbone`, the faulty callers on `backbone`, and the new version on `fleet`.

Seconds until 99% of the optimum, with 76a24948 and 3680ae05 alternately, on one network (`backbone`, seed 9611) and three seeds of noise, in cycles of 30 s:

| Event | 0.6.0 | After the fixes |
| --- | --- | --- |
| 45 routers stop | 2.6, 2.9, 2.7 | 3.3, 2.7, 3.5 |
| They return | 8.3, 6.4, 3.4 | 4.9, 5.2, 4.7 |
| CPU s of the stop | 61, 55, 59 | 66, 59, 65 |
| CPU s of the return | 135, 118, 86 | 122, 119, 113 |

The ranges overlap, but the stop took 7 to 11% more CPU time in each pair. On `fleet`, one run of the new version took 24 s for the outage and 116 s for the return, with cycles of 60 and 76%: the same collapse, and no link above 100%.

With the faulty callers on `backbone`, the other slices carried at least 99.98% in all three runs. In the run of 3680ae05, 9 links of the hub went down for a moment during the flood of idle connections.
Two runs of the later source had no such failure. The cause was not traced, so it stays a known issue.

## The question during the work on speed

Which part is the largest after each group of changes, and does the return still collapse? `fleet` needs 32 cores that run nothing else, which the development machine did not have. So one other machine repeated the method above.

These are all of those runs but one, whose ports were in the machine's ephemeral range. They have seed 9702, on which the changes were tuned, and all but the last have `--profile`. Many changes lie between any two, so no row isolates one.

| Commit | CPU s of a quiet cycle | Outage: s; CPU s | Return: s; CPU s | Seen in it |
| --- | --- | --- | --- | --- |
| c744f4b3 | 307 | 18.7; 545 | 31.5; 912 | the new search for half-healed links took 13% of the routers' time. Saves took up to 7 s |
| 7e4a13cf | 282 | 20.3; 552 | 27.4; 814 | revocations ended one by one, after 6 to 15 s |
| 50174b84 | 268 | 11.8; 347 | **over 60;** 1,722 | a returning island of two routers flooded a cut, which put all routers on the floor. Flooded requests and a revocation of all loans followed |
| ef6e68e0 | not measured | 13.3; 405 | 43.8; 1,063 | longer timeouts for a group: no revocation |
| 2913681d | not measured | 19.9; 485 | 30.5; 816 | islands count as returning: no cut in the return. The hypervisor withheld 6% |

## After the speed-ups

Commit ca110262, with the command and seed of the first table but `--start-delay 40`, on another machine of that type. Its hypervisor withheld 4% of the cores' time. It is one run, and has no profile. Each cell has 76a24948 first.

| `fleet` | Cycle | Outage | Return |
| --- | --- | --- | --- |
| **Time,** s | 1.56 → **1.43** | 22.5 → **17.4** | over 120 → **38.6**; first at 30.2 |
| **Limit,** as above | 0.43 | 1.1 | 1.7 |
| Time over limit | 3.6 → 3.3 | 20 → 16 | about 70 → 23 |
| *Stages of all running routers* | | | |
| First local repair | | 0.29, 0.70, 2.6 → 0.36, 0.76, 2.4 | |
| First solve of the slice | 0.39, 0.57, 0.57 → 0.36, 0.41, 0.41 | 6.7, 11.5, 15.3 → 5.8, 9.3, 9.3 | |
| First plan durable | 0.59, 0.85, 1.38 → 0.89, 1.00, 1.36 | | |
| First plan acknowledged | 0.73, 1.05, 1.56 → 1.34, 1.41, 1.43 | 8.2, 17.1, 18.6 → 6.9, 13.6, 14.3 | |
| First change of shares | | 10.4, 11.2, 19.8 → 4.9, 6.4, 11.3 | 19.5, 32.6, 109 → 15.6, 18.4, 26.7 |
| *Stages of the returning routers* | | | |
| Process started | | | 6.2, 8.3, 10.5 → 4.7, 5.5, 6.8 |
| Fenced | | | 19.9, 40.2, 64.4 → 11.4, 19.4, 23.0 |
| Last change of a link | | | 24.0, 32.6, 95.0 → 14.1, 14.8, 16.6 |
| Admits traffic | | | 79.3, 92.5, 116 → 20.1, 25.9, 27.2 |
| First plan acknowledged | | | 82.9, 95.4, 117 → 20.8, 26.2, 27.7 |
| Has all grants | | | 79.9, 84.1, 87.3 → 26.6, 27.3, 27.5 |
| *Routers' time up to the 90%* | 2 s | 18 → 14 s | 85 → 23 s |
| Computing | 1.5 → 1.3% | 2.6 → 2.3% | 2.4 → 2.0% |
| In the kernel | 0.3 → 0.4% | 0.3% | 0.3% |
| Waiting in a save | 1.0 → 29% | 3.6 → 5.1% | 3.1 → 7.9% |
| Runnable, waiting for a core | 21 → 20% | 66 → 53% | 82 → 52% |
| Idle | 77 → 50% | 28 → 40% | 12 → 38% |
| Controllers now: on a core; waiting for one; idle | 30; 18; 52% | 28; 43; 29% | 24; 58; 18% |
| Busy cores, of 32 | 22 → 21 | 29 → 25 | 31 → 27 |
| *Work* | | | |
| CPU s above the idle rate | | 574 → 434 | 3,100 → 948 |
| Messages above the idle rate | | 149,000 → 133,000 | 444,000 → 269,000 |
| CPU s of a whole cycle of 60 s | 483 → 308 | | |
| Acknowledged plans; refits, per router | 2 | 7; 23 → 7; 24 | 9; 63 → 14; 46 |
| A controller's solve now: median and slowest 1%, wall s | 0.25, 0.32 | 0.65, 3.0 | 0.68, 3.0 |
| A relay's solve now | none | 1.0, 3.4 | 0.23, 4.0 |
| A save now | 0.016, 0.64 | 0.025, 0.72 | 0.032, 2.3 |

No link exceeded 100%, and durability held. The return no longer collapses, but **its cycle still carries only 85% of the optimum;** the next one carries all of it. The return falls on a cycle's start, where controllers repeat their revocations, which is the worst time.

The last ones were again whole slices: all 75 in the outage and all 100 in the return were of one slice, with the usual neighbours, traffic and CPU time. In the cycle they were of several slices. Saves were slow in it, and we did not find out why; in the three quiet cycles above, the median acknowledgment took 0.8 to 0.9 s.

**What stands in the way of twice the limit** is the number of messages. An outage causes 133,000 where 1,500 would do, and they cost 3 ms of CPU time each, so 32 cores need 14 s. Most are link state, whose rate stays at three times the idle one until the controllers' revocations have ended.
In the last profile, no function had over 7% of the routers' time by itself. A quiet cycle has 160,000 link-state messages, and the routers use 4.6 cores for it.
