# Where a cluster of processes spends its CPU time

`geltrun run` of `backbone` (seed 8123, four cycles of 15 s) at c1ce8338, on 10 cores of a busy 32-core VM. One run, with the profiler attached:

    python -m experiments.process_profile record profile -- geltrun run SCENARIO --deployment DEPLOYMENT --cycles 4 --cycle-seconds 15 --output run
    python -m experiments.process_profile show profile run
    python -m experiments.process_profile show profile run --role router --period 0:60

The shell had `PYTHONDONTWRITEBYTECODE=1`, so every new interpreter compiled its imports. That is about 1.1 s for each of 31 processes, which an installation by pip does not pay.

## By role, thread and period

CPU seconds. Cycle 0 began after 32 s, and the report took 8 s.

| Role | Thread | Before cycle 0 | Four cycles | After | Total | Floor | How the floor was estimated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 180 routers | event loop | 81 | 225 | 8 | 313 | 60 | below, and 50 ms to start |
| | event log | 3 | 17 | 1 | 21 | 4 | 100 events of 0.2 ms |
| | store and fsync of the log | 2 | 14 | 1 | 17 | 4 | 8 plans and 20 heartbeats of 0.7 ms |
| | gRPC (20 threads) and diagnostics | 5 | 13 | 1 | 19 | 0 | no such threads |
| 8 controllers | event loop | 19 | 27 | 1 | 47 | 12 | one import, 8 warm-up solves, 60 reads of 10 ms each |
| | planning | 0 | 3 | 0 | 3 | 3 | |
| | gRPC and log | 3 | 9 | 1 | 12 | 1 | |
| 16 solver processes of relays | | 15 | 18 | 0 | 33 | 8 | 8 processes, and no standbys before they are needed |
| 8 replayers | all | 15 | 9 | 0 | 24 | 5 | each reading drawn once |
| Command, fork server, report | all | 7 | 6 | 20 | 32 | 9 | one import; 4 cycles of 1.5 s |
| **Total** | | **150** | **339** | **33** | **522** | **106** | |

## A router's event loop

It took 1,244 ms in 60 s: the loop itself 238, the share protocol 218, refits 186, the emulated data plane 147, transport 123, link state 111, publishing 68, the core 54,
plans and status 44, logging 27 and liveness 24. No function had more than 4%.

The profile is flat because **the unit of cost is the wake-up**. After a router has slept, 17 others have used its core's caches and TLB. A task that only compared two integers
took 0.3 ms, and `loop.get_debug()`, which returns an attribute, 8 ms per minute. So we charged each period from a blocking `epoll_wait` to the next to its first callback (seconds 5 to 25 of another run):

| Cause of the wake-up | Per second | ms each | ms per second | Needed per second |
| --- | --- | --- | --- | --- |
| share message, with its refit | 1.9 | 3.6 | 6.8 | 0.5 |
| flow update of a neighbour | 2.4 | 1.1 | 2.6 | 0: read them at the step |
| link state, mostly hellos and witnesses | 2.9 | 0.8 | 2.4 | 0.5 |
| the router's timer, mostly polls | 2.0 | 1.1 | 2.2 | 2, at 0.3 ms |
| the data plane's timer | 1.8 | 1.0 | 1.8 | 1.6 |
| end of a write | 0.9 | 1.6 | 1.4 | 0.15 |
| gRPC | 1.4 | 1.2 | 1.8 | 0.15 |
| sending a hello | 0.4 | 0.8 | 0.3 | 0: with another timer |
| four tasks that poll for rare events | 1.4 | 0.4 | 0.6 | 0 |
| **All, with the rest** | **16** | | **20** | **5, and about 4.5 ms** |

Before cycle 0, without any plan, it was also 16 wake-ups and 16.5 ms per second.

**Wrong guess.** The first estimate gave gRPC's and the other threads a quarter of a router's time. They have 15%, and gRPC's own 5%. Its larger cost is on the event loop and at the start.
