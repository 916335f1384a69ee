# Testing the operator's tools of 0.6.0

A model tested `configure`, `certify`, `provision`, `start`, `migrate`, `circuit`, `events`, `report` and `verify` at commit 76a24948. It read the code behind
each promise, and ran the unchanged programs as processes, on networks of four to seven routers and three cores.

## What broke

Each case is in `tests/cases/tools/`, and its README has the promise and the cause. Each showed its bug in two of two runs, and passed its control once.

| Case | Result |
| --- | --- |
| `reordered-parallel-links-swap-drain` | A drain passes to a parallel link. 267 Gbps use a bundle that has 100 Gbps in service |
| `migration-drops-circuit-from-group` | A migration silently removes a confirmed `--srlg`. After `drain --group`, the circuit carries 84 Gbps |
| `configure-ignores-changed-groups` | `configure` ignores the scenario's groups, with the same result |
| `added-circuit-ignores-group-drain` | A circuit that is added to a drained group carries 160 Gbps |
| `configure-renumbers-inventory-routers` | Three of six machines silently run another site's router |
| `second-directory-keeps-old-deployment` | A second operator's migration silently returns the segment depth from 5 to 12 |
| `added-router-gets-running-routers-address` | `prepare` and `commit` give an added router the address of a running one |
| `second-directory-keeps-mistyped-address` | `drain` fails in a second directory, in which a healthy router stays unreachable |
| `second-start-restarts-stopped-machine` | A second supervisor starts the nodes that SIGTERM has stopped |
| `undrain-group-leaves-former-member` | `undrain --group` silently leaves a link drained |
| `restored-machine-invents-controller-outage` | An outage of under one cycle is listed as five, and `verify` excludes six cycles |
| `events-merges-separate-incidents` | Two steps, revocations or lapses become one long event |
| `added-router-invents-rollback-step` | `events` lists a `prepare` of the old deployment that nobody ran |
| `skipped-scenario-drain-is-reported` | `events` and `report` list a drain that `start` could not issue |
| `show-link-gives-down-link-capacity` | With a driver, a bundle that is down has its full capacity |
| `start-omits-standby-with-capital-host` | An added standby is never started |
| `padded-address-is-read-as-octal` | 127.0.0.010 means 127.0.0.8 |

Most have one of three causes. Nothing compares shared-risk groups between two topologies. A router or a link without an ID is identified by a row that an export can
change. A second operator's directory is updated once and then trusted.

## Promises that 0.6.0 dropped from the guides

| Promise of 0.5.0 | Result | Evidence, one run each |
| --- | --- | --- |
| A router refuses a delayed plan that would undo a drain | holds | `audit/drain-returns-before-undrain-plan --pause`. Without that option the second drain was refused, so the default form tested nothing |
| `drain` names every slice that gets no new plans | holds | One slice was frozen and the other had no controller; also with `--json` |
| `drain` accepts the circuits of either deployment | holds | `maintenance/new-circuit-cannot-be-drained`, `maintenance/drain-crashes-during-migration`. Sites were not tried |
| A freeze outlasts lost stores | holds | One router lost its store and kept its paths. Then the slice's three routers and its controller did, and it stayed frozen on other paths |
| Going back has the same limits on loss | holds | `operations/going-back-skips-loss-limit`. Removing an added router was refused with static shares, and while its sibling was drained |
| A removed circuit's drain never passes to another | holds | `maintenance/drain-passes-to-another-circuit`. A drain does pass between parallel links without IDs; see above |
| An old copy of the directory fetches the deployments in force | partly | It fetches the files (`operations/restored-directory-reverses-retirement`), but can keep an old selection or address |

## What held

- **A power loss right after a command loses no record.** In four cuts of a loop mount, two of them as soon as `freeze` had printed its confirmation, `events` had the command and its reason.
  A router syncs its log after each write of its store.
- **Disk images.** Two routers and a controller returned to images from before two migrations, an undrain, a drain and a freeze. With and without deleting the markers, polls
  once a second saw no old plan, all commands stayed in force, and delivery was complete within 10 s. `verify` failed durability in both runs, as its reference says.
- **An upgrade from 0.5.0** under three supervisors, with TLS, a standby, a renewal of certificates, and `circuit add`, drains and an unfreeze while both versions ran.
- **Inventory files.** Of 47 variants in other delimiters, encodings and layouts, 29 were read correctly. The other 18 were invalid, and were refused with their cause.
- A controller that missed the correction of an added router's address found it by itself.
- `shares dynamic` on a cluster that was configured with static shares, and `status`, `show` and `report` after adding a router to a site.

## Leads

- **Rolling back an added router** did not lose traffic for 21 s in any of four complete runs. Stopping it undrained, as the guide says, lost up to 29% for 4 to 6 s.
  Draining it first lost up to 4% for 4 s. In one run it admitted 38 of 250 Gbps right after the `prepare`, which had predicted no loss: its links have no provisioned share then.
- A command that starts within 3 s of a sibling's stop counts its traffic twice, such as 1,200 Gbps for 900 (three runs). That could refuse the commit of a rollback.
- The guide has the cluster directory copied to a new machine, and every machine's `logs/` copied back. Collected logs in that copy would overwrite newer ones.
- After two `circuit` commands in one operator's directory, `events`, `report` and `verify` in the other exit with 2 until its deployments are copied.
- `circuit add` neither trims nor normalizes an ID, unlike the readers of files. A later `provision --from` would retire that circuit and add an undrained one.
- `prepare --inventory` ignores added standbys and changed addresses of other nodes without a message.
- A retired circuit probably loses its groups at the next `provision --from`, and `circuit resize` cannot set them.
- `configure` accepts a `--gobgp-port` that a node on the controller's machine may have. By reading, it also accepts one port under two names of a host.
- After SIGTERM to `start`, `events` dated a standby's stop 3 s early, although the supervisor had logged it.
- Not tested: nodes that move between machines, a directory on NFS, `certify` on a running cluster without TLS, expired certificates, and networks of full size.
