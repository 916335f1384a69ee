# One mechanism for drains, freezes and deployments

An audit of 0.2.0 lost confirmed commands in five ways. A drain lived on one or two routers, a freeze in the controller's store, and the
deployment in a file on each machine. A restored machine put a link at 105.9%, and two racing `migrate` commands put one at 179.5%.

## Where the records live

- **A consensus group** would order everything, but a region without a quorum could not be drained. Not built.
- **A flooding channel of its own** needs a second copy of the streams, the throttle and the synchronization. Not built.
- **Entries of the link-state database**, like OSPF's opaque advertisements, were chosen. Controllers and `status` already read that
  database. A neighbour accepts a router's traffic only after they have exchanged it, so a returning router hears of a migration first.
  That is also why a barrier can skip a drained router whose neighbours all have its links down.

A router replies to a write at once, with the records that are on its disk, and the command repeats the call until its own is among
them. That costs about 0.1 s per barrier and needs no held replies. Commands are generators of rounds of calls, so the fault simulation
runs the shipped logic.

## The ballot

A promise on every router is not enough once a barrier may skip one: the skipped router can hold a step of an earlier ballot, and flood
it when it returns. A command therefore writes the current value again under its own version before its step, as Paxos does.

I expected the audit's race to overload a link with only the routers' check of the ballot removed. It did not, because the second
write already supersedes the racing step. The test removes both.

## What the checks got wrong

- The barrier polled only the missing router, and so never saw its neighbours find it down. A test on processes found that. The
  simulation did not, because it detects a failure in 30 ms.
- The invariant on share modes ran only when an allowance changed, so it passed with the transition removed. A planted bug showed it.
- 22 of the first 99 schedules failed liveness. All passed once the checker ended the freezes first: a frozen router without a plan stays on its safe plan.

The simulation does not destroy the last of three or more copies of a record, which no design could survive.

## Controllers that diverged from their routers

The first large fault campaign violated `confirmed` 41 times. In each case the routers agreed, and a controller did not. The checker was right.

**39 times, only a controller still had a record** (`--operator` seeds 3785 and 8853). A router reported an unconfirmed command, and every
router's copy was then lost. The controller applied it indefinitely: one slice avoided a link that was not drained, or used one that was
(seed 12082), or a standby instance disagreed with the leader about a freeze. The options:

- **Reporting only saved records** does not cover a lost disk. Not built.
- **Writing the record back** would let a controller write the operator's intent, and revive a failed command at any later time. Not built.
- **Discarding the record** was chosen. Every router that reported it must have restarted, and have replied without it while connected to
  most sites. Without that last condition, a slice that is restored inside a partition would end a confirmed freeze.

That change alone fixed those 39 seeds and neither of the others. It does not alter a schedule before a record is discarded.
A record still stays while the only router that reported it is down. Repeating the failed command, as its error advises, supersedes it.

**Twice, a confirmed unfreeze never took effect** (`--migrations` seed 3444, `--operator` seed 12572). The instance was frozen with no
routing to renew, so it sent no request, and the pushed statuses were lost. A controller now requests a router's status after one cycle
without any request to it.

## Concurrent drains

Two drains could each pass the check against cutting off a site, and together cut it off. A ballot would order them, but it needs every
router, and a drain must work in a partition. Writing the drain, checking again and reverting it would cut the site off briefly, and could
revert another command's confirmed drain of the same link. So `drain` and `circuit retire` first write a proposal, a record on which no
router acts, and then read the others'. Both commands can be refused. Commands that reach no common router still do not see each other.

## Circuits

A record that overrides a link's capacity would have been less work, but a new bundle needs shares, policers and adjacencies, and a retired
one needs new safe plans. So a circuit change derives a deployment and migrates. Routers used to restart their services for a new
topology (a sample read 22.7 of 29.8 Tbps); they now resize their tables in place. A plan keeps the capacities that it was computed for.

With dynamic shares, each step at first discarded the relays' prices. Least admitted traffic on `demo`, in percent of offered:

| | before | relays start again | relays keep prices and rates |
| --- | --- | --- | --- |
| add, seed 101 | 89.28 | 88.78 | 89.02 |
| retire, seed 101 | 89.2 | 88.63 | 88.97 |
| retire, seed 102 | 100.0 | 99.69 | 99.78 |
| add, seed 101, on processes | 89.2 | 84.66 | 88.53 |

The first three rows are from `python -m benchmarks.circuit_changes`. The two runs on processes also differ in the machine's load and in the
relays' pacing, so that gain is not this change's alone. Static shares dip as much (0.4 points on seed 101), which points to the first rollout of
the new controller. Handing it the old planner's warm start gained 0.1 points on a retirement, and was dropped.
