# A cluster that is short of CPU time

With release 0.3.0, `backbone` on 2 cores in cycles of 60 s delivered 25% with dynamic shares and 99.2% with static ones. Eighty routers
that were held to one core for 50 s stayed under 35% for two more minutes. The work below began after shares had become
loans that expire to the provisioned share. That change alone ended the collapse of the first case: 96.7%, although every grant had
lapsed. But static shares had fallen to 96.8% meanwhile, and other starvations still did not end.

All figures are single runs on reserved cores of a busy 32-core VM. Changes within one row were not measured apart.

## How we profiled

py-spy on one starved process mostly showed where its threads were waiting. So each node sampled its own stack on a timer of its
main thread's CPU clock, and we added the samples of all routers. `/proc/PID/task/*/schedstat` gave the other threads' time, and a count
of logged events per 10 s showed what was being repeated.

- A router's cost is per wake-up, not per byte. With 180 processes the caches are always cold, and an idle wake-up took about 0.4 ms.
  The idle routers used 0.7 to 0.95 of the two cores.
- After any event, gRPC's 16 worker threads keep waking for a while. An isolated call cost 6.4 ms and 117 context switches, of which
  1.5 ms were on the main thread. Disabling its event engine for clients changed little.
- The scheduler gives each router the same 1% of a core. Hubs and relays need more, so they fall behind first, and everything waits for them.

## The feedback loops

There was not one loop. In each of these, lateness creates work.

| What is late | What that caused | Evidence | Now |
| --- | --- | --- | --- |
| A hello | The link went down. Every router repaired, the ends synchronized, the controllers replanned, and more hellos were late. | 251 false timeouts; 72% admitted 45 s after the CPUs had returned | Both ends send a tenth of the hellos while either is overloaded. |
| The router itself, by 3 s | It concluded that it had been paused, stopped its traffic and opened a connection to synchronize. | `backbone` on one core: 78 routers stopped, for up to 26 s | An overloaded router tolerates 20 s. |
| A relay's work | It priced inside the handlers of link state and synchronization, and queued every share message. | A third of a relay's time, while no share moved | Share work runs last, on the newest messages. An overloaded relay does not price. |
| A witness's confirmation, by 0.25 s | The router asked all of its 9 neighbours instead of 2. | From the code; not measured alone | It waits 2 s while overloaded. |
| A slice's acknowledgment | Every grant ended with that slice's lease, even if it lent nothing. Grants lapsed, and members reported more often. | Most arcs had no current grant, although nothing was lent | Only a lender's lease limits a grant. |
| The reply to a poll, by 1 s | The controller polled twice more. | Requests were half of the samples of a controller's main thread | No early poll follows an unanswered one. |
| A rollout | A replan preempted it, so the bridge time was never extended. | Every router bridged at 178 s, and 10% was lost | A lease counts whichever rollout renewed it. |

In our runs, only the first loop sustained itself once the CPU time was back. Lengthening the hold time alone would not remove it: the hellos would still
use the CPU, and queue in front of link state. As in BFD, the rate is what the two ends negotiate, and the hold time follows from it.

## Steps

`geltrun run` of `backbone` on 2 cores, delivered of offered:

| Step | Cycles | Dynamic | Static |
| --- | --- | --- | --- |
| loans that expire | 3 | 96.7% | 96.8% |
| `numpy.ma` preloaded; each router had imported it, for 70 ms | 2 | 98.2% | |
| share work shed; the data plane skips up to 8 steps | 3 | 98.7% | 99.0% |
| share messages and conditions over Unix sockets; a log sync every 5 s instead of 1 s; both controller loops fixed; fewer publications | 4 | 99.4% | 99.5% |

The second row ended before the bridge time, which accounts for part of its gain.

| Change | Case | Before | After |
| --- | --- | --- | --- |
| Unix sockets under `geltrun start` too, with the rarer log sync and longer grants | `backbone` on 2 cores: admitted; `shares static` | 96.3%; 66 s | 99.2%; 10 s |
| fewer hellos, and no pass over the outputs for one | 80 routers with hellos, on one core: admitted; recovery | 93.2%; never | 98.0%; 7 s, and in a second run 81%; 20 s |
| the hold time rises at once, not with the next hello | the same | 98.0%; 7 s, and 81%; 20 s | 97.3%; 5 s, and from 6 cores 92.8%; 4 s |
| an overloaded router's stall is no pause | `backbone` on one core: admitted, mean and lowest | 91.0%, 54% | 98.9%, 92% |
| the same | 80 routers beside 60 busy processes on one core | 15%, 0% | 90%, 69% |

## What failed

- **A slower data plane read as lost traffic.** A flow carries its loan's end, and with 8 s per hop it expired in transit: the counters
  showed 88% while the policies admitted 98%. Now only the headend's neighbours end an expired flow, with a grace of two backoffs, and
  a headend sends a renewal before its flows expire.
- **uvloop** cannot connect to a socket in the abstract namespace by name. With a workaround, 80 routers used 61 instead of 69 CPU
  seconds, but that run also had 22% fewer plans. We did not add the dependency.
- **The first measure of recovery** was the last time at which traffic was a point low. It reported 35 to 42 s, which was the dip of the next cycle's
  rollout. The benchmark now reports the start of the first ten stable seconds.
- We had suspected the causal context and the status pushes. Neither was among the largest 60 entries of a router's profile.

## CPU time on an idle machine

A router of `backbone` takes 0.43 s per cycle of 12 s, down from 0.79 s. The goal was 0.25 s. From the profile, a plan costs 8 ms, a
refit 3 ms, a step of the data plane 1.7 ms and a flow update 0.3 ms. Two plans, 24 steps to 9 neighbours, the idle timers and a quarter
of the start give a floor of about 0.18 s, of which 0.11 s is the emulated data plane. The largest gap is the number of changes: with its link failures
the run has 8 plans and 22 changes of the policies per router and cycle. The rest of the profile is flat.

The cycle latency is 0.28 s at the median and 0.72 s at p99, against a goal of 0.4 s. With 39 rollouts the p99 is nearly the slowest, and one
run of each version had one of 2 s. We did not find its cause.

[The cost of a cycle](router-cpu.md) continues from here.

## A partition and its heal

We cut all 392 links around one slice of `backbone` for one cycle. In the simulation, merging advertisements every 50 ms instead of every 200 ms
more than halved the loss of a heal. On 180 processes it did the opposite: in cycles of 12 s on 32 idle cores, the heal's cycle carried 78.4%, 78.9% and
79.0% of central, against 79.2%, 92.0% and 93.4%. About half of the routers declared themselves overloaded. In all six runs the rate limits also exceeded
the shares, by 2% to 9% of a link, although no link was overloaded.

This was one more feedback loop. A router merged inside the handler of each update, and on a busy machine a merge took longer than the interval,
so nothing was ever batched. The excess came from revocations that relied on timers. One run each, on 8 idle cores in cycles of 40 s:

| Step | The heal's cycle, of central | Promise 3 |
| --- | --- | --- |
| merging in the handler | 77% | violated |
| revocations wait for every router's echo | 88% | held |
| only the timer task merges | 92.6% | |
| also 0.5 s instead of 0.2 s between an overloaded router's merges (not kept) | 92.0% | |

That is still below promise 5. A hub answers its neighbours' synchronizations one at a time, each with two refits.
