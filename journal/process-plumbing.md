# Fewer wake-ups, and a faster start

[The roofline](process-roofline.md) showed a flat profile whose unit is the wake-up, and 150 of 522 CPU seconds before cycle 0. This entry has what we changed besides
[the transport](framed-transport.md). **Every figure is one run on a busy machine**, where equal runs differed by about 10%.

## Each change alone

36 routers on two cores, two cycles of 15 s, commit by commit. CPU seconds.

| Change | Routers, in the cycles | Controllers' start, with the fork servers | Cycle p99 |
| --- | --- | --- | --- |
| frames | 15.9 | 5.3 | 0.97 s |
| uvloop | 16.0 | 5.9 | 0.91 s |
| no task polls for a migration; one publication per share message | 14.4 | 5.5 | 0.87 s |
| controllers are forked from a server that has imported them | 14.6 | 5.5 for two; 13 instead of 24 for eight | 0.73 s |

On `backbone`, from the profiles before and after, whose other rows changed with other work:

| Change | What it cost | Before | After |
| --- | --- | --- | --- |
| uvloop, with the frames | the loop itself, per router and minute | 238 ms | 168 ms |
| a timer keeps its handle across early wake-ups | likewise | 168 ms | 114 ms |
| the log's thread is woken once per callback, without an executor | that thread, in all routers | 21 s | 10 s |
| a replayer keeps three cycles, not one | the replayers' start | 15.7 s | 3.5 s |
| the relays' solvers are forked from one process | the solvers, up to the end of cycle 0 | 34 s | 5 s, partly by cached bytecode |
| the supervisor reads one open file per node to find a pause | its main thread in the cycles | 2.8 s | 0.4 s |
| a store looks for the markers of release 0.3.0 once | a write of 40 kB, in a loop | 1.06 ms, on busy cores | 0.48 ms |

The replayer was a bug, not a cost. Each router's stream walked through the cycles by itself, and each step evicted the one cached cycle. A router that returned in the second half of a
cycle cost two rebuilds too.

The standby relays had started their solvers 20 s after the routers, at a controller's priority. On 10 cores that was the instant of cycle 0's rollout, and took 6 cores for 2 s.
After 45 routers stopped, the new relays' solvers took 2.6 cores for 4 s. A forked solver needs neither.

Not measured alone:

- **A batch is forked before any of it runs.** The nodes that had started starved the fork server, so 180 starts were spread over 9 s.
- **Niceness follows the work.** A hub that was also a relay had got 0.28 CPU seconds in 4 s of a storm, while all waited for it. Relays and their standbys now run at 2, and hubs at down to 6.
- **A machine's hellos are sent on one grid,** so a router sends and receives them in a few wake-ups.
- **A controller keeps its freed arrays.** Controllers and replayers of 0.5.0 had 670 page faults per second each.
- **`run` reads the logs and the memory sizes away from a cycle's start,** and allows the nodes of `backbone` 55 CPU seconds to connect instead of 85.
- **One call per channel reconnects** to a stopped router, not each pending one.

## What did not help

- **uvloop alone** gained nothing measurable on 36 routers. An earlier attempt had seen routers do no work with it. Its timers can run a millisecond early, which makes a task that
  waits for a deadline poll, so a node's loop adds 1.5 ms to each delay.
- **`SCHED_BATCH`.** Half of a router's context switches were involuntary. With that policy for every process, two cycles of `backbone` took 149 instead of 157 CPU seconds, which is
  within the noise, and the p99 was 1.85 s instead of 1.16 s.
- **Filling the holes of the fork server's heap,** against copies of its pages. They are only 0.3 of 25 MB.
- **Delaying the log's writes** would halve that thread again, but most killed routers would then leave an incomplete log. Not built.
- **Skipping the publication of an idle poll** would save about 5% of a router's time. The core does not say whether it has changed, and a missed change leaves the data plane stale. It was [built later](router-step-costs.md#the-idle-poll).

A sample of the machine code has 69% in the interpreter, 12% in the kernel and 8% in numpy. What remains is the number of messages and timers of each protocol.

## Where it stands

The run of [the roofline](process-roofline.md), on the same 10 busy cores, with all changes of that day up to ea9bc16f: **271 CPU seconds instead of 522**, against a floor of 106 and a goal of 130.
About 30 of the difference are cached bytecode, which the first run lacked. Routers took 195, controllers 26, solvers 20, the command and its report 21, and replayers 9.
The cycle's p99 was 1.9 s instead of 3.2 s, and between 1.2 and 2.1 s in the runs in between.

## A thousand routers on ten cores

One cycle of 60 s. Ten cores are a third of the intended machine, so these runs show limits, not the targets.

| | `fleet`, whose slices did not lend yet | `growth` |
| --- | --- | --- |
| Memory of all nodes | 26.6 GiB (PSS) | about 39 GiB before cycle 0, by `free`; later not known |
| CPU time before cycle 0 | 490 s in 58 s | 854 s in 94 s |
| CPU time of cycle 0 | 428 s, of which the last 25 s took 4.3 cores | 605 s, which is all that it could get |
| Throughput; promises | 97.4% of central; none violated | 76% of the offered traffic at the cycle's end; interrupted before its report |
| Rollouts | up to 16 s | 29 of 32 slices had finished one |

- The solvers' server crashed in `select`, which takes no descriptor above 1,023. It uses `poll` now.
- Under 100 runnable routers per core, those that had started delayed the others by up to 35 s. The time before cycle 0 now also counts the routers.
- Each router has 6 threads until a gRPC client connects, and 25 afterwards. `status`, the web page and the operator's commands therefore use frames too.
- A start is linear in the network's size, and so quadratic for a machine, in the inventory, the manifest's checksums and the search for relays. Together they are about 20 ms per router.
