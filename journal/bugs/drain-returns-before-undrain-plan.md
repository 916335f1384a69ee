# An undrain's delayed plan undid a confirmed drain

**Found.** A model that tested the running cluster dropped a controller's packets during an `undrain` and a second `drain`. The drain
returned at once. TCP then delivered the undrain's plans, and the links carried 106 to 123 Gbps.

**Cause.** The plan in force was still that of the first drain, so each router reported the links as avoided. Nothing bound later plans.

**Fix.** A router refuses a plan that starts to use a link or site which it knows as drained and already avoids (`router/drains.py`).
Each call of the command's wait carries the drain, so a router knows it before it reports. The report also covers a plan that is still
being written. Accepting the plan with no budget on the link was rejected: it loses traffic, and a restart would forget it.

My first version refused every such plan, and the fault schedules then violated `liveness`: their controller ignores drained sites.
A router that had missed an undrain would have fallen back likewise. So after a refusal and the next fence, whose reply tells the
controller of the drain, later plans are accepted.

**Cost.** One refused plan and one fence.

**Test.** `tests/router/test_drains.py`.
