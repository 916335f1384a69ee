# A second test of the reviewers' fixes

A model that had not written them tried to break the ten fixes from the reviews of [the planner](review-of-planner-fixes.md) and [the views](views-and-inputs-after-their-fixes.md).

## What broke

| Find | Origin | State |
| --- | --- | --- |
| [`status` showed total loss for an admitted counter with a period of 1.3 s](../bugs/counter-ages-invent-device-drops.md) | left by the fix of cached counters | fixed |
| [`plan` listed the working links of a site without a router in service as `down`](../bugs/plan-sends-traffic-of-drained-routers.md) | that fix of `plan` | fixed |
| `drain --site` fails while a drained router of that site is its last resort | also in 0.6.0 | open |

To show the last one, drain the router d1, then the only long-haul link of its sibling d2, and then their site. The third command fails after its timeout and blames a controller, although all controllers plan and no traffic is lost. The drain stays recorded. Without the link's drain it succeeds. Routers report the end of a path at a drained router in the same set as transit, so the command cannot tell them apart. A fix changes when a drain counts as complete, and was not attempted just before a release. Its strict xfail, `test_the_drain_of_a_site_completes_while_its_drained_router_is_the_last_resort`, checks the command's condition without processes.

## What held

- A cluster of processes with an enforced router drain, through the loss and return of the sibling's only other neighbour, a drain of both routers and an undrain. It admitted all traffic that had an ingress router, and `status` agreed. It ran in mode `regularized`, and in mode `budgeted` with five nodes of 0.6.0.
- 16,712 new plans of headends on random networks, with failures and both kinds of drain, in the modes `budgeted` and `lp`. Enforcing a random subset of the drains lowered no admitted total, and the BGP announcer's rule left no policy without a path.
- 3,043 random predictions with a wholly drained site carried as much as those without that site's demands.
- `shadow` on a real Prometheus, through drains of routers, a link and a site.
- A second `start`, directly after the first and beside a paused node, started only the added standby.
- Eight files of masks, circuits and cables, imported by both versions. Every callable of the API can be pickled.

## Leads

- The fixes of latency rules in upgrades, of inferred link failures and of a stopped replayer were only read. No outdated plan was tried under an enforced drain.
- `admin_group` splits `0x5 gold`, but keeps `gold 0x5` as one tag, although its warning says that each bit becomes a tag.
- A row that starts with `#` is no comment in a file whose first column is `Device A` and which also has `source`. With `--routers` the error names the router `#a1`.
- The first line of `plan CLUSTER` counts a site whose routers are all drained among the drained sites too.
