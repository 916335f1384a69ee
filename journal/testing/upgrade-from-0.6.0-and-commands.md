# An upgrade from 0.6.0, and a review of the fixes of commands

A model that had not written these fixes tried to break them, on real processes that shared four cores. Each run was made once, unless it says otherwise.

## What held

| Run | Result |
| --- | --- |
| The case `guided-upgrade-keeps-traffic`: 8 routers with a policy, a drained router, a drained group and a freeze; up, and back with `--go-back` | No traffic on drained or excluded equipment, the frozen paths unchanged by the upgrade, and `verify` passes. |
| The same with `--unfrozen`, which drains each router for its restart | No violation. With `--routers-first` too, `report` has 100.00% or 99.98% in every cycle but that of the one router that could not be drained. |
| `rolling_upgrade.py --controllers-first --tls` on `demo`, with classes and a standby | No violation; a peak of 98.9%. Its 17 undrained restarts cost up to 10% of a cycle. |
| `machine_drill.py 7 60 --tls --static --old=...`, under `geltrun start` | No violation. |
| New commands on nodes of 0.6.0, and on a mixed cluster, with classes and a soft ceiling: drains of a member, a group and a site, freezes, `circuit`, and a migration to another policy | All 27 commands succeeded, and all traffic was admitted after each. |
| Restarts of every router of a simulated ring whose controller is down, without a restore, or before or after that of one router | No healthy router stops. |

## What broke

- [A restore stopped routers that had restarted long before](../bugs/restore-stops-routers-that-restarted-earlier.md).
- [A replayer's slow clock erased moves from the report](../bugs/slow-replayer-clock-erases-moves.md).
- [A link that 0.6.0 had undrained rejoined its group](../bugs/undrained-member-rejoins-group.md): 1 of 26 random sequences of four commands of 0.6.0 and five new ones.
- After going back, a replayer of 0.6.0 exits with 3 on a log file that the new version has started. The guide now moves that log away.
- The guide lacked the order of controllers and routers, the requirements of drivers, and that a freeze prevents the drain before a restart.

## Leads

- Right after an `undrain --router` beside a sibling of 0.6.0, two single samples showed 93% and 88% admitted. The samples are not simultaneous, and the cores were busy.
- By reading: `undrain --group` of 0.6.0 leaves the new version's holds set. After going back and upgrading again, such a link can need `undrain --link`.
- Not run: an upgrade with real drivers, with nodes of another user, or with traffic that needs loans.
