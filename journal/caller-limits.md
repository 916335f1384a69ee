# Limits on what one caller can make a node do

## Generations

A generation is the only value of a controller that routers flood. A loop of them kept healed links down.

| Option | Result |
| --- | --- |
| A heal awaits only the generation that it knew at its start | Rejected by reading. The router echoes the later one while its link is down, and the controller takes that as proof of a cut. |
| A heal ignores revoked routers on its own side | It helps only one end. For a restarted router, everything is on the other side. |
| **A token bucket where generations enter** | Chosen. The interval of 2 s exceeds a flood and its echo. |

The first bucket stored the time at which it would be full. A backward step of the clock then emptied it, and
the second of the mixed fault schedules had a healthy controller refused. It now counts tokens.
