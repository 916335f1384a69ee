# Running beside 0.6.0 after the speed work

Flooding, heals and share transfers changed, and several of their rules apply only to large groups. So these runs mixed 460b3a10 with 0.6.0, as processes on a busy machine. Each is a single run.

## Node by node

    python -m experiments.promises.upgrade OLD_GELTRUN_PROGRAM OUTPUT_DIRECTORY --seed 9711

It upgraded 20 routers, 4 controllers and 4 replayers, with a migration, drains and a freeze, and without TLS. No check had a violation, and all 36,707 replies of routers showed a plan.
A router was back after 0.5 to 1.4 s, and a controller after 1.4 to 3.4 s. The worst link was at 99.9%, and the worst cycle carried 96.5% of central. That procedure selects static shares during the upgrade.

`experiments.promises.stored_data` (seed 9713) read a run of 0.6.0 with equal fields, figures and verdicts. The reverse does not hold: `report` of 0.6.0 refuses the new event logs, whose format is 5.

## A large cut with both releases

`experiments.fault_costs` ran `small` with 72 routers (seed 9712) and dynamic shares on 10 cores. A temporary wrapper gave the supervisors of two addresses different releases. Each address had half of the controllers.
A region of 23 routers, with 16 bundles to the rest, lost power and returned, and was then cut off and healed. The times are seconds until 99% of the optimum.

| Routers with the new code | Outage | Return | Cut | Heal | Worst link |
| --- | --- | --- | --- | --- | --- |
| None, on the addresses of the next row | 1.8 | 2.4 | 1.5 | 2.0 | 99.3% |
| Every second one | 2.1 | 2.8 | 1.1 | 1.9 | 99.4% |
| The region | 1.8 | 2.7 | 0.9 | 1.8 | 99.1% |
| All but the region | 1.7 | 2.5 | 1.4 | 3.1 | 99.4% |

Durability held in each. No node logged an error, and no router revoked the loans. The heal of the last row was 1.1 s slower than on 0.6.0; its cause was not traced.
