# Keeping the emulator out of the router

## Problem

The emulated data plane [never adds flows that did not exist together](data-plane.md). To know which flows those are, it needs a vector clock
that travels with the control messages. That clock had spread through the production code: the controller's client, the router's service and
runtime, the share envelope, and two methods of the driver interface. Two more driver methods existed only to stream flows and to inject share faults.

## Options

We first looked for a design in which the data plane orders its flows alone. These were rejected on paper.

| Option | Why not |
| --- | --- |
| Report an excess only once it has lasted for the propagation time. | A paused or starved transit router holds old flows for up to 20 s. A correct rollout would then read as an overload, and the readings decide a verdict. |
| Each headend gossips until when its flows were in force, and an arc counts a flow once all of its headends have confirmed a later time. | It has no false positives, but it sees an excess only after two floods, which take up to half a cycle. It would have missed the restarted router that policed loans for 2 s. Every change would also cost updates on every arc. |
| An arc that sees an excess asks the headends whether its flows are current. | It is exact after one round trip, but a router would need a connection to every headend. |
| The routers of one machine share their generations in memory. | A cluster of machines would need a second mechanism. |

## Decision

The clock still travels with the control messages, but only in an emulated cluster, and only `lab.dataplane` knows of it. That package subclasses
the router's service and its share transport, and gives a controller a gRPC interceptor, as a tracing library would. The ordering rules, and
therefore the readings, are unchanged. The same-seed comparison of promise 1 compares policies, and never used the clock.

The driver interface has four methods fewer.

The first version parsed the emulator's envelope as the plain one over gRPC, so routers of different supervisors exchanged no grants. The
router's service tests passed, because none waited for a share message. One does now.
