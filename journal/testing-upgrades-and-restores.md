# Testing upgrades and restores

A model that tested the running cluster ran the unchanged programs of commit 64db8e5, and release 0.4.0, on four shared cores.
Each node was a `geltrun node` process with its own cluster directory. The scripts and cases are in `tests/cases/operations/`.

## Found

Each case showed its bug in 2 of 2 runs, and passed once with `--control`. The symptoms were measured; the causes come from reading the code.

| Case | Symptom |
| --- | --- |
| `drain-during-router-restart-cuts-site` | An unforced drain or retirement cuts a site off, if it starts while that site's router is down. |
| `frozen-site-drain-skips-loss-limit` | An unforced drain of a site predicts no loss, and loses 26% once the slice is unfrozen. |
| `repair-omits-added-address` | `migrate prepare` cannot repair mirrors that were restored from before a site was added. |
| `returning-site-uses-drained-link` | A slice's only router resumes its plan over a link that was drained while it was off. |
| `migration-reverses-circuit-retirement` | A migration silently undoes a `circuit retire` or `resize` that followed its provisioning. |
| `rerun-overwrites-edited-scenario-of-release-4` | `simulate` overwrites the user's scenario in an output directory of 0.4.0. |
| `drain-during-controller-restart-loses-traffic` | An unforced drain loses 4.3%, if it starts while a controller is down. |
| `readded-circuit-loses-its-drain` | A drained circuit that is added again in another row carries traffic. |

The three cases of unforced drains have one cause: the check models only the cluster's present state, and not the one that follows
when a router returns, a controller returns or a freeze ends.

## Upgrades

`rolling_upgrade.py` upgrades the demo network with classes, after a `circuit resize`, with a drained link, a drained site and a frozen slice.
It samples each router's plan version, lease and link loads twice a second, and compares the intent and the frozen paths afterwards.
Each variant ran once.

| From | Variant | Result |
| --- | --- | --- |
| 0.4.0 | static shares, controllers last | Every verdict held. |
| 0.4.0 | lending, TLS, controllers first | `events` listed lapsed grants in every slice for 77 s. Throughput failed only in cycle 0, before the upgrade, as routers had started late. |
| 0.4.0 | an open migration, with one slice committed | The new commands finished it. `verify` reported the excess of the first lead below. |
| 0.3.0 | by the guide | Every verdict held. |

No plan version fell, no router fell back, no drain or freeze was lost, and no sample exceeded 98.4% of a link. While one router restarted,
delivery fell as low as 41%. In the first run, routers printed five gRPC tracebacks of cancelled streams to standard error.
The new commands read the simulations of 0.2.0, 0.3.0 and 0.4.0.

## Restores and power losses

- `restore_drill.py` ran twice for 400 s, once from 0.4.0. Between random drains, freezes, resizes and an added site, it restored up to all
  machines but one router: by replacing or overwriting their directories, by replacing only their stores, or from the operator's copy.
  The cluster always converged to the model.
- `power_loss_drill.py` ran for 400 s on ext4. It shut down the file system of all nodes and the operator during or just after a
  `circuit resize`. The routers always resumed their plans without a controller, and repeating the command always succeeded.

## Leads

- **Rolling restarts can make `verify` report rate limits 2% of a link above the shares.** It happened in one upgrade, and in 1 of 6 runs of
  `restart-races-with-revocation`; two of the six had added busy processes. No link exceeded 100%. Both times a router was revoked just
  after its start, because its neighbours had lost it, and it kept the limits of its old plan for 0.3 s beside the others' new plans.
  Its links were down at its neighbours for all or most of that time, so the verdict may be false. This may be the README's unexplained 2.4%.
- The lapsed grants above were not compared with a rolling restart on one release.
- By reading: `shares dynamic` refuses only routers of 0.3.0, although the manual says that it rules out any earlier version. This commit
  also reports its version as 0.4.0, so `status` cannot show an upgrade's progress. `docs/guides/upgrade.md` covers only 0.3.0.
- By reading: a `prepare` that is killed after its step leaves its proposals set, and repeating it does not withdraw them ([fixed](bug-killed-prepare-keeps-proposals.md)).
- By reading: a deployment that was once prepared and cancelled counts as going back, so it removes a later circuit without `--force` ([fixed](bug-cancelled-deployment-counts-as-return.md)).
- By reading: an operator's directory that is restored from before a migration cannot drain or undrain, and fetches nothing from the mirrors ([fixed](bug-restored-directory-cannot-drain.md)).
- Not tried: upgrades under `geltrun start` or systemd, restored disk images, and power losses on XFS.
