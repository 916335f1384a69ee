# Detecting that a switch has lost its program

The driver trusted its own copy of the flows, so a flush went unnoticed for good. Any change of a flow or a meter should be repaired within seconds, and no state confirmed meanwhile.

| Option | Outcome |
| --- | --- |
| Compare the number of flows | Rejected by reasoning: it misses a modified flow, and every change of a meter. |
| Dump and compare all flows | Rejected by reasoning: the switch normalizes matches and actions, so a dump cannot be compared with what was sent. The userspace datapath forwards on the thread that would build the dump, and a call would need one before each confirmation. |
| A flow monitor and forwarded meter requests | Chosen. It was the only one built. |

The programming connection subscribes to both before it reads the switch's meters. The switch abbreviates that connection's own changes of flows. The class limits are written on the polling connection,
so all of the driver's messages carry one transaction ID, by which it ignores its own forwarded requests. A flow that expires by its timeout is no change.

Reports precede the reply to a later barrier. Every call ends with a barrier, so it confirms no state after a change. Each poll sends one too, so an idle agent notices within 0.1 s.
Reconciling now compares each meter's whole configuration, which also repairs a counter that someone gave a rate, and refills no unchanged token bucket.

It costs the support of Open vSwitch before 3.0, whose monitor exists only in OpenFlow 1.0. Changes of ports and of the bridge's settings are not watched.
