# An audit of loans, recovery and standby controllers

The share protocol and the routers' recovery were replaced, and standbys were added. A model that had written none of that extended
[the previous audit](audit-of-dynamic-shares.md). It then wrote the first four fixes below, which nobody else has reviewed.

    python -m experiments.promises.upgrade OLD_GELTRUN_PROGRAM OUTPUT_DIRECTORY --seed 202
    python -m experiments.promises.drills SUITE OUTPUT_DIRECTORY --seed N [--operate] [--cycle-seconds S]
    python -m experiments.promise_audit --run OUTPUT_DIRECTORY --seed 215 --cycles 26 --cycle-seconds 20 --controllers 2 --polls-per-second 100

## Method

Each cluster has 20 routers in 4 slices at peak load, as processes on one machine with 32 cores. Every two minutes the slices' traffic shifts by 30%.
A client polls every router and controller five times a second. In the drills and the upgrade, each node has its own cluster directory.
A power loss is a SIGKILL with the loss of the store's boot ID and of the unsynced log.

The new checks cover stale plans, recovery times, node clocks, takeovers, share outages and the policers' shares. Each of 25 mutations of a record fails
its check in at least one run. The check of the policers' shares has no mutation, but fails on the first open finding.

The first round had nine runs, at load averages of 120 to 400. In the records that were examined, 99% of the polls were answered within 0.16 s,
and no finding was traced to starvation. Not tested: separate machines, latency, a suspend of a machine, a read-only `/dev/shm`, and restored disk images.

## Fixed findings

| Symptom | Cause | Fix |
| --- | --- | --- |
| Every migration was refused when nodes had their own directories. | A router now reads every slice's shares, but was sent only its own slice's file. | It is sent all of them. The upgrade guide has a step that copies them. |
| A router that booted with its clock an hour behind never admitted traffic. | The emulated step replaced `time.time`, so gRPC's deadlines had already passed. | The emulation changes only the node's wall clock. |
| `verify` reported a fallback 954 s before the lease's end. | A router that boots with its clock ahead logs a safe state without traffic. | Such a state before a correction does not count. |
| `verify` reported rate limits 0.9% of a link above the shares. | A power loss had dropped the record of the owner's last loan. | Until that owner grants again, only the link's capacity is checked. |
| A rebooted owner's policer dropped other slices' conforming traffic. | It polices at the provisioned shares, while borrowers still hold its loans. | Headends end the loans of an owner that was unreachable. |

## The second round

| Run (seed, cycle) | Commit | Replies | Router restarts | Slowest to admit | Takeovers | Worst link | Promise 5, by `verify` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Upgrade (202, 20 s) | 1090e70 | 30,927 | 20 | under 5 s | | 98.2% | violated: 94.3% |
| `reboots` (221, 300 s) | 1090e70 | 30,102 | 57 | 1.0 s; 8.0 s with damped links | | 99.9% | not exercised |
| `disks` (222, 300 s) | 1090e70 | 17,862 | 27 | 6.0 s | | 99.5% | not exercised |
| `standbys` (223, 300 s) | 1090e70 | 71,800 | 7 | 1.2 s | 9, in 3.7 to 5.5 s | 99.9% | held: 99.5% |
| `random`, with commands (226, 20 s) | 1090e70 | 42,657 | 30 | 6.0 s | 2, in 3.8 s | 99.9% | violated: 88.0% |
| Supervised, with commands (215, 20 s) | 1090e70 | 50,710 | 13 | within its bound | 2, in 4.9 s | 99.9% | violated: 92.9% |
| `disks` (232, 300 s) | 65bbb9d | 18,140 | 21 | 6.0 s | | 99.0% | not exercised |
| `partitions` (238, 60 s) | 65bbb9d | 21,804 | 2 | 0.6 s | 8, in 4.1 to 5.7 s | 99.3% | held: 96.7% |
| `reboots` (221, 300 s) | 65bbb9d | 30,231 | 57 | 0.8 s | | 99.9% | not exercised |

A recovery is timed from the router's first reply. No client saw an overloaded link, a share granted twice, a stale plan, a late fallback,
or a lost drain or migration step. `verify` agrees on promises 3 and 4 in every run. It fails promise 2 for restored stores, by design.

These checks were changed after seeing records:

- A restored router may report an older version while it is `empty`. A new check requires the latest version whenever it admits traffic.
- A router whose disk predates a migration step has 10 s instead of 5 s, because it waits 5 s by design.
- In static mode, shares may be *below* the provisioned ones for 5 s after the command, and for 3 s after a router's fault.
- A controller that only cannot write needs no takeover, and one that restarts may lead again.
- The three boots with wrong clocks now use different routers, because a link's third failure in a row is damped for 7.5 s.

## Open

[A later audit](audit-of-machine-faults.md) has the state of these findings after the next changes.

- **A quick restart still drops other slices' loans.** A supervisor restarts a killed router before anyone sees it as unreachable, and its policer then
  drops borrowed traffic for up to 2 s. Under a rogue controller, `verify` reports that as a violation of promise 1, and the client agrees.
  On seed 215 the mean drop in the first such cycle was 41 Gbps before the fix above, and 12 Gbps after it.
- **A restarted router is on the floor for about 3.5 s,** and 6 s in a share outage. After a reboot of all nodes, 99% of the traffic took 8 to 9 s to return.
- **Promise 5 is missed in cycles of 20 s** with several faults at once, and in one of two upgrades, where static shares met a shift, drains and a freeze.
- **A healed partition needed 8 to 10 s** to reach 99% of the optimum. Emulated flows move one hop per second, which is part of that time.
  Ten seconds after a reboot inside a partition, 74 to 93% of the optimum was delivered.
- **One of four cuts took 19 s to repair.** On seed 223, 93% of the optimum was delivered until then, although a standby had taken over.
  The time fits the 20 s for which a slice retains an earlier load, but that cause was not confirmed.
- **Five takeovers were needless.** In three, two instances campaigned within 0.5 s. Two followed a router's restart, probably because it had no heartbeat yet.
- **Routers count policer drops for up to 3 s** after a loan revocation, `shares static` or a circuit change. The headends' allowances already fit,
  so these are emulated flows that are still in transit.
- After a circuit change, a frozen controller reported in one reply that it was not frozen. No frozen path changed.
- A router that lost its last link stopped admitting traffic one poll before it reported that link as down, which the client flags.
- `verify` adds "paths other than" the plan's for some routers that were restored from before a migration. The one that was examined admitted nothing.
  It also treats a router's whole earlier log as unknown if the router boots with a slow clock and stops before the correction.
