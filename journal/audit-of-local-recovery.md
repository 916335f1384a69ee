# An audit of local recovery

The transport, the share rounds, flooding, plan messages and the refit were replaced, and a site can have several routers.
A model that wrote none of the code repeated [the last audit](audit-of-0-6.md) with its commands. No limit, timing, seed or workload of an existing check was changed, and every run is listed. These drills are new:

    python -m experiments.promises.upgrade OLD_GELTRUN_PROGRAM OUTPUT_DIRECTORY --seed 601 --tls
    python -m experiments.promises.rolling_restart OUTPUT_DIRECTORY --seed 701

## Results

Each row is one run of 20 routers at peak load on a busy machine, with the verdicts of `verify`. Runs with a star shared some of their cores with other jobs.

| Run (seed, cores) | Commit | Worst link | Worst judged cycle, of central | Judged cycles below 95% | Last audit |
| --- | --- | --- | --- | --- | --- |
| `random` (226, 4*) | 51a19522 | 100.0% | 96.1% | 0 of 13 | 95.5% |
| | f129633f | 100.0% | 96.2% | 0 of 13 | |
| `random` (827, 3*) | 51a19522 | 100.0% | **89.2%** | 1 of 11 | |
| `random` (828, 3) | f129633f | 99.8% | 97.0%; **other slices 71.8%** beside a controller's fault | 0 of 12 | |
| Supervised, with commands (602, 4) | 51a19522 | 100.0% | **90.0%** | 5 of 23 | 92.7%, 8 of 23 |
| `partitions` (211, 3) | 7c8c3a2d | 99.8% | 97.9% | 0 of 3 | 97.4% |
| `partitions` (211, 2) | 2cec0f6b | 99.9% | 98.1% | 0 of 7 | 91.9 to 93.8% |
| Upgrade from 0.5.0 (601, 3) | 51a19522 | 99.8% | 95.0% | 0 of 11 | 94.9% |
| The same with TLS and one address per node (601, 3*) | 51a19522 | 99.9% | **94.0%** | 1 of 14 | |

`verify` finds promises 1 to 4 held wherever a run exercised them, except for the store that the supervised audit corrupts. No client saw a stale plan, and no run revoked all loans.
Takeovers took at most 6.7 s, also on two cores. A first run with TLS started no node, because the audit's `PYTHONPATH` reached the old program.

`random` judges only half of its cycles: the others have a controller's fault, or lost records. With seed 827, a cycle that it does not judge had 92.5%.

## Violations

**Promise 5, seed 827.** In cycle 12 two hubs were out, three more routers restarted and the traffic shifted, so central carried 44% of the offered traffic.
61% of the loss is the 1.65 s after the return of a router that has a quarter of all traffic: 0.8 s on the floor until its grants arrive, and then the other slices' replans.
Nothing stalled. The same seconds would cost under 1% of a cycle of 300 s. The client also measured 94.8% of the optimum 15 s after a leader's fault.

**Promise 5, seed 828.** Cycle 15 carried 75.7% of central, and 71.8% in the slices without a controller's fault. Six routers and two controllers had restarted from old disks, beside a paused router and a dead one.
Routers 9 and 19 answered no controller for 8 s after their start. In cycle 3, router 14 took 6.3 s, and the client measured 83.9% of the optimum. Each had one neighbour that was starting too, and one that was paused.
That is the condition under which c3681c55 multiplies the wait for a silent neighbour by `cpu_slowdown`, up to ten times. A group's start raises that factor itself on three cores.
So this is probably a cost of that commit. The factor is not logged, and no run without the commit was made. A fix could exempt a neighbour that other routers already advertise as down.

**Promise 5, with commands.** Four of the five cycles had static shares (92.5 to 95.0%). The worst one had a full disk, which kept a returned router's allowance at 0 for 24 s, and the next bug.

**A failure that one side detects stays unknown to the other.** A replayer was paused when all links of router 2 failed, so two of its neighbours never lost their signal.
Router 2 sends no link state on such a bundle, but it does send hellos. The network therefore kept eight dead links up for 40 s.
Router 2 also looked reachable and could not echo its revocation, so the links of a resumed router waited the whole `ECHO_TIMEOUT_S`. The code of 0.5.0 sends those hellos too.
It is not fixed: a hello would have to state the missing signal, and the fault schedules would have to draw such failures. `test_a_cut_that_only_one_side_detects_is_known_on_the_other` shows it.

**Promise 5, during an upgrade,** as before: the guide requires static shares, and the workload shifts. The client measured 92.0% and 92.5% of its bound. No other check failed in 65,264 replies,
and each router was back on a plan within 2.5 s under TLS.

**Over 5 s to a plan after a restart:** 1 of 30 restarts with seed 226 (6.1 s; none in its second run), 1 of 38 with 827 (5.2 s), and 6 of 36 with 828 (up to 10.3 s).

## Several routers per site

`demo` on 24 standalone routers, half load, two cores. The manual's loop took each of the 20 routers that have a sibling, and then four were killed for 10 s without a drain.
The loss is the offered traffic minus the routers' polled delivery rates, in seconds of the router's ingress traffic: mean (worst). Samples above the offered traffic do not offset it.

| Longest step of the emulated data plane | Commit | Drain, reboot and undrain | Unplanned kill | Worst cycle by `verify` |
| --- | --- | --- | --- | --- |
| 1 s | 11eb0fb6 | 2.3 (5.6) | 10.8 (14.1) | 97.7% |
| 0.05 s, patched | 51a19522 | 0.5 (3.3) | 8.8 (11.7) | 97.2% |

- No command was refused. In the first run, no polled policy crossed a router between its `drain` and its `undrain`, and it was offered no traffic.
- The loss of the drained reboot is the emulator's. Old flows are still in transit when `drain` returns, and the kill ends them before the new ones arrive.
  Short steps are no fix: they lengthened a router's turn from 13 to 18 s on these cores, and most of their worst figure is polls of running routers that failed.
- I guessed that the steps also explained the unplanned kill. They do not: neighbours took the links down after 2.7 to 3.4 s, which is `HOLD_TIME_S`, and lost the router's transit and egress traffic until then.
  After one kill, rate limits withheld 1.3% of all traffic until the router returned, which was not traced.

## Reports of the client that are no violations

The last audit's reports about a router without links recurred: allowances above a share, takeovers of 46 and 48 s, and an `empty` router in a healthy slice. The sums hold over the routers that reach each arc.
In the supervised run, policers dropped healthy slices' traffic for about 1 s at three routers that had just restarted. That is a known issue.

## Cases

Fifteen cases of start-up, transport and flooding were right, on 7c8c3a2d or f129633f: `lost-hello`, `fork-server-exit`, `one-node-blocks`, `paused-node-outlives`, `start-isolates`, `supervisor-kill`, `start-crashes`,
`restart-races`, `start-fails-on-full-disk`, `even-partition`, `healed-link-waits`, `restart-revives-failed`, `adjacent-pauses`, `pause-behind-paused` and `stopped-router-overloads`.
A first run of `start-fails-on-full-disk` timed out before its trigger. It had one core, and `PYTHONPYCACHEPREFIX` pointed into the case's disk of 8 MB; the second run had two cores and no prefix.

Not exercised: several machines, 180 routers, the `solvers`, `reboots`, `suspends`, `disks` and `outages` drills, isolation against a reference run, and seed 827 on 0.5.0.
