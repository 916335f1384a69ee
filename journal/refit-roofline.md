# A router's refit and data plane against their roofline

## Problem

Recovery on 10 cores is bound by CPU time: 180 routers make each millisecond per router 18 ms. At c1ce8338 a router on `backbone` (seed 8123, cycles of 15 s)
spent 308 ms of its main thread per cycle. Refits took 47, the emulated data plane 45 without its sockets, and polling the core at every clock read about 30.

Unless stated, figures are single runs on a 32-core VM with a load average near 100, where equal runs differ by 30%. Counts are exact.
`python -m benchmarks.router_steps SCENARIO DEPLOYMENT` times the core's steps in a simulation of one slice.

## Roofline

A table has 179 policies, 870 paths and 2,900 hops on 730 of the 3,760 arcs. A pass over its hops is one load, one gather and one store per hop: about 2 µs from the L2 cache.

| Work | Floor | How it was computed | Before | Now |
| --- | --- | --- | --- | --- |
| a fit without rounds of scaling | 0.10 ms | 30 passes over the hops, and 100 over paths or arcs at 0.4 µs | 0.65 ms | 0.20 ms |
| a round of scaling, up to 22 per fit | 15 µs | 2 passes, 870 `exp` and 730 `log` | 50 µs | 27 µs |
| a refit in a process, with cold caches, budget and log call | 0.3 ms | a mean of 5 rounds, and 100 kB of code and data from memory | 1.9 ms | 1.0 ms |
| the same while 45 routers stop | 0.55 ms | 22 rounds | 3.7 ms | 1.9 ms |
| a step of the data plane, for 1,200 flows | 0.05 ms | 10 passes over 60 kB | 1.3 ms | 1.0 ms |
| a flow update, decoded and checked | 5 µs | one copy and one pass over 5 kB | 58 µs | 35 µs |
| flow updates per router and second, with constant traffic | 0.3 | a renewal every 7.5 s, up and down a tree | 8.9 | 0.74 |

So the fit is within a factor of two to four of its floor. Under `perf` it is flat: passes over hops and paths 32%, array expressions 22%, `exp` and `log` 18%, `malloc` 7%. A step of the data plane is still 20 times above its own.

## What each change gained alone

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Increases wait for one refit | fits in a replay of recorded calls, with cycles of 15 and 300 s | 2,181; 1,513 | 1,362; 981 |
| | the same after shares began to move in rounds: tables per router and cycle | 11.4 | 10.3 |
| The fit as machine code | mean of those recorded calls | 0.84; 0.70 ms | 0.35; 0.27 ms |
| | the median step that installs a plan | 1.63 ms | 1.19 ms |
| Leases renewed over a tree | CPU time of an idle forwarder, in memory | 1.86 ms/s | 0.05 ms/s |
| Fewer numpy calls per step and decode | the same, with changing traffic | 1.95 ms/s | 1.2 to 1.4 ms/s |
| Cached share inputs and status | `get_share_inputs` and `_take_status` per cycle, as processes | 12.2 ms | 2.5 ms |
| All of the refit's changes | refits per cycle, as processes | 46.6 ms | 15.3 ms |

The last row includes 40% fewer changes of shares from other work. One refit per step, budgets on the router's own arcs, and reusing the first phase's
validation, digests and fitter were not timed alone.

No alternating runs of processes isolate these changes. 300 mixed fault schedules from seed 41000 had no violation.

## When to refit

`Forwarding.update` only records its inputs, and the step's end fits once. A new routing is still fitted at once, because the log must show it next to its plan.

Shares changed in bursts, 60 ms apart, and over half of the changes only raised the budget. If the limits in force still fit, the refit waits until the increase
could have admitted 0.1 ms of the router's traffic, or for 1 s. An arc that returns does not wait: a test showed an endpoint without any limit, whose traffic was not yet metered.

- **Trimming the limits' headroom** instead of refitting, while the admitted flows fit a smaller budget, replaced only 3 to 4% of the fits. Not built.
- **Waiting unless a full arc grows** saved 6% more, for another threshold. Not built.
- **Keeping the weights for good** while they admit everything would make the result depend on the order of changes.
- We expected the planned split to fit in most calls, and wrote a short path for that. It fit in 2% and 18% of them: nearly always some arc is slightly over. We removed it.

## Compiled code in a router

The fit was some 300 numpy calls, with a flat profile. Restricting it to the affected policies would halve the arrays, but not the number of calls.

| Option | Resident memory | Start | Verdict |
| --- | --- | --- | --- |
| numpy | 65 MiB | | stays as the behaviour without a cache |
| numba in the router | +65 MiB | +0.6 s | exceeds 128 MiB on a hub |
| llvmlite links a cached object file | +43 MiB | +0.1 s | |
| **the same, and LLVM's clean pages are released** | **+5 MiB**, after a peak of 114 | +0.1 s, once per fork server | chosen |
| our own ELF loader | 0 | 0 | not built: it needs each architecture's relocations |

The kernels are written in numpy's style, so one source runs both ways and `model.packing` is still shared with the planners. Only seven loops of three lines stand in for
`bincount`, `take` and `ufunc.at`. Loops by hand could skip the paths without flow, but would be far too slow when interpreted, and a router must not wait for a compiler.
A router never compiles: `simulate` and `run` do, once, for 20 s.

- With numba's own optimization of each function, and a chain of wrappers per argument, the compilation took 65 s. One pass over the whole program takes 17 to 20.
- `np.where` with a scalar allocates lists in numba, hence `replace_values`. The compiler refuses any symbol outside the C library, which found this.
- Bounds checks seemed to cost nothing. They were 15% of a fit, so the passes over the hops now [check once per call](router-step-costs.md).
- The first version cached the arrays' addresses, which a deep copy would have kept.
- The two ways differ by rounding. With classes that can move a flow to another path of its policy, so a simulation loads the code before its first step.
- Validation is not compiled. It took 0.6 ms per plan, and the second phase now skips the policies.

## Renewing emulated flows

A flow carries the end of its headend's loans, so that no arc adds it to the traffic that takes its capacity afterwards. Only 15 to 28 s of that lease are left at any time,
which is less than the margin for resending. So each renewal resent every flow.

- **Sending only a warning shortly before an expiry** needs no messages at all. But a late warning reads as an overload, exactly when starved routers lose their loans.
- **Renewals on the share messages** are free too, but a share outage in an arc's slice would end the measurement of that arc.
- **A tree, and resending when a headend misses its own renewal** failed a test: a break below the root starves other routers, of which the headend hears nothing.
- **A tree, and requests upstream 6 s before an expiry** is what we kept. As before, lateness can only end a lease early.

A refit that changes no flow starts no generation. In a run of `demo` as processes for 120 s, every flow that expired had already been replaced.
There the tree's messages were about as many as the remaining flow updates, since the shares kept moving.

## Left open

- An update still has all flows of its arc. Its cost is the wake-up and a dozen calls, not its 5 kB, and a new generation changes every flow of its headend.
- The data plane yields only by its backoff. Without its sockets it was 5 to 6% of the routers' time in two storms, but 16% in a quiet period with moving shares.
- Two things still pass over all arcs: the capacities after a change of the router's own paths' links, and the data plane's search for cut-off headends when its tree loses a link. Nothing was measured at 1,000 routers.
- A table's log record takes 0.1 ms and 0.8 kB as a refit, and 0.26 ms and 3.2 kB with its paths. That is 2 ms per cycle, so we kept the format. Fewer tables took a router's tables from 26 to 18 kB per cycle.
- In `simulate`, refits fell from 6.5 to 2.1 CPU s per cycle. A day is bound by the serial simulation of the shares, which took 10 s per cycle around failures.
