# Enforcing the policy against faults, and narrowing its checks

[An audit](audit-of-policies.md) left three wrong results, and a second reader found four checks that excused more than their reason.

## Hard ceilings in the policers

A rogue controller loaded a link of ceiling 50% to 71%. A router now gives its device each slice's share times the link's hard ceiling.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where to multiply | In the desired state alone | In the share agent: grants, status and the logs would all have changed their unit, and each of their readers applies the ceiling already. |
| During a migration | The higher ceiling of the two loaded deployments | That of the active one: a transit router cannot tell which deployment a headend's plan is of, and would drop healthy traffic. So a rogue can reach the higher ceiling from `prepare` to `finish`. |
| What the replay polices at | The highest ceiling that any router has loaded | A new event with each policer's ceiling. It would have been logged beside the device's state, not read from it, and so proves no more. |

With the replay policing alike, its verdict under a rogue no longer depends on the routers' code. So `verify` now also checks the routers' measured loads against the ceilings.
Healthy slices still count before the policer, which is why a planted violation is still found. Emulated readings no longer exceed a ceiling either, since replaced flows are added only up to the policer's limit.

## Nested drains

A link's record says that it is drained, but not by whom. The versions of the records cannot tell either: a group's drain must rewrite the links that are drained already, to supersede a concurrent undrain.
A new kind of record, `drain_name`, holds the checksum of each drained group's name. A link that was drained by itself and then with a group had the same fault, and gets such a record too.
It is written only together with or after a group's drain, so `--link` still works beside routers of 0.5.0, which skip the kind. `--group` refuses them.

## Excluded traffic over BGP

A withdrawn policy lets a router use its IGP. RFC 9830 carries Drop-Upon-Invalid in the Binding SID sub-TLV, whose SID is optional. We sent each form through two daemons of GoBGP 3.10:

| Sub-TLV | With a segment list | Without one |
| --- | --- | --- |
| The flag and a SID | passes | passes |
| The flag alone | passes, and **the daemon that lists the route crashes** (a nil pointer in `MarshalSRBSID`) | the same |

Label 0 passes too, but it is reserved, and we invent no label in an operator's network. So the flag needs a row in `binding_sids.csv`, and a controller warns of the pairs that lack one.
Such a policy stays announced without a segment list, also after its lease. No real router has received these routes. The first test of several routers per site against GoBGP found no bug.

## The checks

| Check | It excused | It now excuses |
| --- | --- | --- |
| `containment` | any empty plan, once the policy had an exclusion | that of a router from which a search finds no permitted path. 120 schedules of `--policies` (seeds 480 to 599) pass |
| A latency bound | any spill for one cycle | a spill that began after one of the cycle's plans had kept the bound |
| Transit through a drained sibling | a router without an exit of its own | only a site without one |
| A measured load of packets | anything up to 105% | one burst of 50 ms, over any period of a cycle |

Our first rule for latency looked only at the cycle's last plan. It failed one of eight simulated runs of the demo with a bound on every pair: a refit had moved 34% of a small pair to a slower path, and a later plan kept that split.
That is the soft bound's documented spill, so any plan of the cycle now counts.

`verify` also ignored where paths end. It now fails a controller's plan that ends at a drained router while a sibling is reachable. Safe plans cannot move their ends, and are not judged by this.

## The higher ceiling of a migration, reconsidered

Three ways to police below it were worked through on paper, and none was built.

| Option | Why not |
| --- | --- |
| Each slice at the ceiling of its active deployment | A plan of the old deployment stays in force after the commit: for a second, or for a whole lease without a controller. The policers would drop its traffic |
| The lower ceiling at every headend from `prepare`, as for shares | The controllers still plan for the old ceiling, so every change that lowers one would lose traffic until the commit |
| The old ceiling until the first commit | Preparing to go back is the same state, and has plans of the other deployment in force |

Only `finish` has evidence that no such plan remains. The exposure needs a faulty controller and an open migration, and ends at a ceiling that the operator has chosen.
`test_a_prepared_policer_holds_the_hard_ceiling_of_the_active_deployment` is an expected failure.
