# Checking the core's records against the promises

A model that tested the running cluster did this at commit d2ec2f71, in an hour on four cores.

## Bugs

Each has a script in `tests/cases/core/`, showed at least twice, and passed without its trigger.

| Case | Result |
| --- | --- |
| `corrected-clocks-stop-all-routers` | After wall clocks that were all ahead are set and all routers restart, none admits traffic. |
| `request-flood-stops-other-slice` | Parallel oversized plans take a router's links down. Another slice loses 16 to 19%. |
| `retired-member-blocks-revocation` | One link failure beside a retired member leaves 68% of the optimum. |
| `even-partition-stops-loans` | One link failure that halves the network leaves 74%. The design states this limit. |
| `one-fence-locks-out-controllers` | One request at the limit of the increment keeps healthy controllers from leading. |
| `receive-only-site-prevents-leader` | A slice with a standby gets no leader if sites without outbound links hold most votes. |

## Runs

- `tests/cases/core/checker`, which is new, ran seeds 1 to 5 for 5 to 10 minutes each. It found no overload, falling version, late
  fallback or policed healthy slice, also beside about 900 accepted plans with extreme values.
  Seeds 1 to 3 were short of CPU time, so their recovery times say nothing. In seeds 2, 4 and 5 a router did not return from a power loss.
  These were faults of the script: it had not synced its copy of the cluster directory, and it remounted the stopped file system.
  After their correction, three power losses passed. Seed 5 summed allowances to 100.1% after its failed restart, probably because
  the checker still counted a site behind that router.
- `tests/cases/audit/checker` ran seed 7301 for 9 minutes, with 10 sites, classes, standbys, latency, cuts and clock steps. It found no overload
  or lost plan. The run was short of CPU time, and missed deadlines, throughput and the latency bound.
- These showed no bug: 21,748 fits of extreme policies, outside a cluster; 64 parallel polls or ordinary plans; and a cut-off site that still floods
  over a wholly retired bundle.
- 64 simulations of small networks with faults gave three misses of 95%. Two were partitions without a majority.

## Leads

- A healthy router with a plan admitted nothing for one poll, five times in seed 5, just after a router or its controller started (C69).
- In the audit, one sample had a slice's allowances 0.5% of an arc above its share during a region's cut. The polls are not simultaneous.
- Seed 5 carried 89% of the optimum with two routers and a bundle down. That was not examined.
- A node acknowledges plans without syncing the cluster directory that was copied to it. A power loss soon after the copy truncated `inventory.json`.
- In a slice of two routers, a stalled disk on the router with two votes also stops the other's renewals. So did a full one, after the other restarted.
- Not tried: `status`, `verify` and `drain` beside plans with extreme values; oversized messages from an observer; removing the data directory
  of a running router.
