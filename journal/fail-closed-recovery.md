# Failing closed on a doubtful store, clock or timer

**Reversed** for the store by [a durable write marker](durable-write-marker.md), and for the clock by [the node clock](node-clock.md).

## Problem

A restarted router [trusted its store unless a neighbour contradicted it](rolled-back-stores.md). Of 225 schedules in which
no neighbour could, 5 exceeded the share. Wrong clocks at a start and late timers were assumed away and never injected.
Yet a router that merely restarts while its controller is down must resume its plan.

The router's sequencing was also written three times. The process adapter detected clock steps and pauses, and the simulated
one did not, so no schedule could reach that code. It now lives in `router.sequencer`, and the adapters only pass clock readings.

## The store

| Option | Result |
| --- | --- |
| Trust unless contradicted (before) | Now a planted bug. The share invariant did not find it in 120 s of schedules; the new invariant `recovery` finds it in 2 s. |
| One witness vouches | Not built, unsound: a witness cannot tell the router's crash from a cut link behind which it kept writing. |
| A fixed set of three witnesses | Not built: one conduit cut would stop a router's plans. |
| A witness set stored in each record | Not built: changing it needs joint confirmation, and gains only when a reboot, a dead neighbour and a dead controller coincide. |
| All neighbours vouch from memory | Sound, but alone it blocks any adjacent routers that restart together, as on one host. |
| **All neighbours, or a marker in the machine's memory** | Chosen. Only a reboot needs the neighbours. |

The price: after a power loss of a router *and* a neighbour, the router admits nothing until a controller sends a plan or one
lease has passed. That state is identical to a restore of both, so no rule can do better. If a majority of a slice is
in it and another router stays down, the slice has no quorum for that lease.

Witnesses no longer store sequences, since a stored one can be restored too. An unverified router announces no sequence, or a
second restart would find its neighbours vouching for it.

**A mistake.** At first no reply left without a witness. A router whose links were all down then lost its vote, and in a slice
of two it took the quorum with it. No schedule showed that, because liveness is checked only after healing. Such a router now
acknowledges fences and is sent no plan. It may lose that fence in a restore, so a router that only its neighbours have
verified abstains until its next plan.

## The clock

The controller's check comes too late at a start, and not at all while it is down. Neighbours now put their clock in each
response, and half must agree. With "all", one wrong clock would block its neighbours' restarts. The comparison cannot see an
error below three times the tolerance plus 1 s. Covering that too would double the bridge, and was not built.

The first schedules with dynamic shares found that a router whose clock had stepped back by 10 s kept expired grants (127% of
an arc, 1 of 60 schedules). A router now holds no grant on a doubted clock.

## Late timers

A process that does not run cannot fail closed, so the data plane must: policies are programmed with their expiry.
Resynchronizing after every late timer was not built, because it adds work to a CPU that is already starved.

## What the schedules can find

Random faults found neither of two planted bugs in the share protocol's restart rules within 40 schedules when only
allowances were checked. With an invariant on the grants themselves, and faults that restart an owner while a headend is isolated
or replay old messages to a restarted router, each of four planted bugs is found within 13 s.

`geltrun verify` had been tested on true timestamps, on the first of 100 schedules that it could judge. Without both aids it
missed 161% on a link for 6 s, because a slow clock made a restart look like an outage of 91 s. It also missed a lost plan,
and a missing bridge, whose overload is shorter than the clocks' difference. All three are fixed.

The next 1,400 schedules found two more faults. A controller kept an advertisement for good once every router that held it had
restarted, and so never planned for a router that it believed cut off (7 of the first 829). And routers that had lost their disks
together heard of a later share mode one by one, so that for 5 ms some were static and others dynamic. A router that skips a
step now admits nothing for 5 s. One more schedule had two neighbours with nearly the same wrong clock, which no comparison
can detect; the schedules no longer draw that.

One of 2,400 further schedules found that a router waiting for its clock to be confirmed forwarded transit traffic, but
advertised none of its failed links. It now advertises failures at all times.
