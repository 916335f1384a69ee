# Testing the operator's tools

A model that tested the running cluster found these on the unchanged programs of commit 9ade125. Each name is a directory of
`tests/cases/operations/`, with the promise, the figures and the cause. Each script showed its bug in 2 of 2 runs, and passed once with
`--control`. The symptoms were measured; the causes come from reading the code. The cases were not run on later commits.

## Found

| Case | Symptom |
| --- | --- |
| `retired-circuits-quarantine-rebooted-router` | Former neighbours count as silent ones, so a rebooted router does not resume its plan. |
| `recabled-site-never-returns` | A switched-off site whose circuits were all replaced stays on an old deployment. |
| `drain-loses-traffic-beside-idle-link` | A drain predicts no loss and loses 4 to 5%, beside a link that is 25% full. The cause is not traced. |
| `drain-ignores-unreachable-routers-traffic` | An unforced drain loses 22% if the operator cannot reach one router. |
| `retire-cuts-off-site-beside-frozen-slice` | An unforced retirement or drain stops all traffic from a small site of a frozen slice. |
| `refused-prepare-disables-history` | After a refused `prepare` and a `circuit add`, the commands that read logs exit with 2. |
| `frozen-plan-exceeds-new-depth` | Frozen routers fall back after a migration to a lower segment depth. |
| `switched-off-site-fails-durability` | `verify` says "violated" after a circuit change that skipped a drained site. |

These were earlier leads, and now have a script.

| Case | Symptom |
| --- | --- |
| `freeze-confirmed-behind-partition` | `freeze` succeeds, and the controller goes on planning. |
| `power-loss-empties-configured-files` | A power loss after `configure` loses three files, on ext4 too. |
| `host-name-binds-only-loopback` | Nodes whose host name resolves to 127.0.1.1 are unreachable from other machines. |
| `gnmi-controller-lacks-added-address` | With `--gnmi-reads`, the controller of another slice exits when a site is added. |
| `read-error-exits-as-configuration-error` | EIO gives status 2, which the units do not retry. |
| `router-restart-refuses-migration` | A restart before the file transfer makes `prepare` exit with 2. |
| `unreachable-added-router-counts-as-stopped` | Going back is accepted while the added router runs. |
| `long-host-name-stops-routers` | `start` fails with a host name of 103 characters. |

## Ran once without a find

- A rolling upgrade from 0.3.0 with classes, TLS, renewed certificates, an earlier migration, drains and a freeze.
- Migrations to and from classes with a frozen slice; a site that was added and removed with `--gnmi-reads`.
- A standby that was added after a migration, and its takeover of a frozen slice.
- Commands before cycle 0 and in mode `regularized`; one-way circuits, a latency of 0 and a capacity of 1e-9 Gbps.

Two sequences of random commands ran for 6 and 7 minutes on 8 sites. In the second, nodes were killed, paused and wiped during the
commands. After each command, a checker compared the drains, freezes, share mode and capacities with its own model, and they always
agreed. Its check of delivered traffic led to `drain-loses-traffic-beside-idle-link`.

## Leads

- In the second sequence, the load exceeded what the drains left at two consecutive checks. The logs had 100.36 Gbps on a bundle with
  100 Gbps undrained, about 4 s after a `circuit resize` and a router's restart. `verify` said that drains held.
- `report` counted a cycle with missing records (87.67%) as the worst with controllers up, while its verdict said "worst 100.0%".
  Its `rollout` loss was negative, by up to 57 Gbps, in runs with circuit changes.
- After going back from an added site, `status` keeps listing its router as unreachable.
- A slice that is frozen before cycle 0 stays on its safe plans.
- While a site is drained and switched off, all of its circuits can be retired without `--force`.
- By reading: `_fetch_files` can write the proxy addresses of a `controller_partition` event to `inventory.json`.
- Not tried: the units under a running systemd (`OOMPolicy`), a relay that lacks an added site's address, a gNMI counter for an added
  site, restores from backups, repeated power losses of routers, and a new `cluster.key` on 0.3.0.
