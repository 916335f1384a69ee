# Journal

Each entry records a decision, the options that were rejected, and the measurements behind it. An entry describes the code of its
time, and the [manual](../docs/README.md) describes the current version. An entry whose decision was reversed says so at its top, and in this list.

Older entries use terms that have since been replaced. A *ledger* is a reservation table, a *wave* is a phase of a rollout, and *pooling* is a
headend's refit. A *hedge* is headroom, and a path that is called a *standby* is a backup path.

## Shares and provisioning

- [The share rule: logit claims over all walks](share-rule.md)
- [Dynamic shares as expiring loans](expiring-loans.md) (partly reversed)
- [Resets and revocations without timers](causal-resets.md)
- [Transfers after a failure or a heal](transfers-after-faults.md)
- [What a slice lends](what-a-slice-lends.md)
- [Moving shares: relays, revisions and leases](share-transfer.md) (partly reversed)
- [Shares that change at run time](dynamic-shares.md) (reversed)
- [How much better can static shares be?](static-share-limits.md)
- [Training the shares](share-training.md)
- [The minimum share, and surges on a small network](minimum-share.md)
- [Drawing the slices](slicing.md)
- [The cost of provisioning](provisioning-cost.md)

## Planner and headend

- [Allowances and hedging](allowances-and-hedging.md) (partly reversed)
- [Dividing allowances on sampled demands](sampled-allowances.md) (reversed except for safe plans)
- [How a headend fits its policies](headend-fitting.md) (partly reversed)
- [Backup paths, their allowances, and detours](backup-paths.md)
- [A floor that evicts nobody](starvation-floor.md)
- [The speed of a planning step and of a refit](planner-speed.md)
- [Fewer plans and less churn](replan-deadband.md) (partly reversed)
- [The proximal term, and where churn comes from](proximal-term.md)
- [Replanning some routers, and pacing under overload](partial-replans.md)
- [Faster planning and evaluation with equal results](speed-with-equal-results.md)
- [Generating paths inside the solve](paths-inside-the-solve.md)
- [The weights of the regularizer](regularizer.md) (partly reversed)
- [Estimating demand from counters](counter-estimator.md)
- [Traffic classes](traffic-classes.md) (partly reversed)
- [The scavenger class was a switch, and is now an experiment](scavenger-class.md) (reversed)

## Solver

- [The flow solver's algorithm](solver-algorithm.md)
- [Bringing the solver toward its roofline](solver-roofline.md)
- [Vectorizing the solver, and its warm-up](solver-vectorization.md)
- [The throughput bound, and which optimum it returns](throughput-bound.md)

## Rollout and recovery

- [The rollout protocol](rollout-protocol.md) (partly reversed)
- [One reservation rule for allowances and shares](one-reservation-rule.md)
- [Continuing without a router or a controller](revocation-and-takeover.md)
- [Checking the protocol by simulation](fault-simulation.md) (partly reversed)
- [Checking liveness while faults last](liveness-during-faults.md) (partly reversed)
- [Measuring a day of faults](measuring-a-day-of-faults.md)
- [Stores that are rolled back or cloned](rolled-back-stores.md) (partly reversed)
- [Failing closed on a doubtful store, clock or timer](fail-closed-recovery.md) (reversed for the store and the clock)
- [Verifying a store after everything has rebooted](durable-write-marker.md)
- [A clock that does not step](node-clock.md) (reversed in who may correct a clock)
- [Confirming the time by a vote of the whole network](clock-voting.md)
- [A first start after cycle 0 has begun](late-first-start.md)
- [A cluster that is short of CPU time](scarce-cpu.md)
- [Detecting a silent neighbour, and surviving the flood](failure-detection.md) (partly reversed)

## Operations

- [One mechanism for drains, freezes and deployments](operator-intent.md)
- [Moving a running cluster to a new deployment](migration.md)
- [Authentication by default](authentication.md) (partly reversed)
- [Inspection and monitoring](inspection.md)
- [One reading of the logs](reading-the-logs.md)
- [A page that cannot mix two runs](web-page.md)
- [The HTTP server](http-server.md)
- [gNMI and BGP](gnmi-and-bgp.md)
- [Wrong rates from gNMI](gnmi-reader.md)
- [Shadow mode](shadow-mode.md)
- [Rates from faulty counters](counter-faults.md)

## Importing and offline planning

- [Files as people export them](exported-files.md)
- [Site names in CSV files](site-names.md)
- [Scaling imported traffic to a load](scaling-to-a-load.md)
- [Offline planning](offline-planning.md)
- [Predicting a deployment](predicting-a-deployment.md)
- [Predicting a drain](predicting-a-drain.md)

## Emulation and evaluation

- [Scenario generator](scenario-generator.md)
- [Traffic, faults and reads inside a cycle](emulation-inside-a-cycle.md)
- [A data plane that never double counts, and that stays out of the way](data-plane.md) (partly reversed)
- [Keeping the emulator out of the router](emulator-boundary.md)
- [The cost of a cycle on 180 processes](router-cpu.md)
- [Starting and ending a thousand processes](supervisor.md)
- [Why a router reached 176 MiB](router-memory.md)
- [Event log format](event-log.md)
- [Evaluating a run from its logs](evaluation-from-logs.md)
- [Verdicts from incomplete logs](incomplete-logs.md)
- [An evaluation that streams](streaming-evaluation.md)
- [How the central baseline is replayed](central-baseline.md)
- [Measuring a failure from the event](failure-loss.md)
- [The baseline](baseline.md)

## Audits

- [An independent audit of the promises](promise-audit.md)
- [An audit of dynamic shares, classes and replicated commands](audit-of-dynamic-shares.md)
- [An audit of loans, recovery and standby controllers](audit-of-loans-and-standbys.md)
- [An audit of machine faults](audit-of-machine-faults.md)
- [Where traffic goes while routers fail](losses-under-faults.md)
- [Auditing a run on 196 machines](real-machines.md)
- [Repeating the run on 1,000 machines](thousand-machines.md)
- [An independent review of recovery](recovery-review.md)
- [Auditing inputs, outputs and specifications](input-audit.md)
- [Testing the connectors](testing-the-connectors.md)
- [Reading the code against its specifications](specification-audit.md)
- [Design review](design-review.md)
- [A second reading of the changed tests](review-of-changed-tests.md)

## Tests of the running cluster

- [Testing the connectors](testing-the-connectors.md)
- [Testing BGP, gNMI, drivers and verdicts](testing-bgp-gnmi-and-verdicts.md)
- [Testing the core's fixes](testing-the-core-fixes.md)
- [Testing the core on processes](testing-the-core.md)
- [Testing the operator's tools](testing-the-operator-tools.md)
- [Testing upgrades and restores](testing-upgrades-and-restores.md)

## Bugs

- [A new circuit ID swapped two members of a bundle](bug-added-id-swaps-bundle-members.md)
- [An added router did not start on its own machine](bug-added-router-never-starts.md)
- [Adding a site crashed a relay](bug-adding-a-site-crashes-relay.md)
- [Routers that resumed together showed a false overload](bug-adjacent-pauses-false-overload.md)
- [Announcer stops after lost connection](bug-announcer-stops-after-lost-connection.md)
- [A pause during timer work left no record](bug-busy-router-pause-missing-from-logs.md)
- [Bytes read as bits](bug-bytes-read-as-bits.md)
- [The central baseline ignored traffic classes](bug-central-baseline-ignores-classes.md)
- [An upgraded router lacked a migration's share files](bug-circuit-change-during-upgrade-stops-routers.md)
- [A circuit command reversed an open migration](bug-circuit-command-reverts-migration.md)
- [A network with classes carried under 95%](bug-classes-carry-under-95-percent.md)
- [`commit` did not wait for the last slice's plans](bug-commit-succeeds-without-plans.md)
- [Concatenated segments hid a deletion](bug-concatenated-log-hides-deletion.md)
- [Concurrent drains exceeded the limit of loss](bug-concurrent-drains-exceed-limit.md)
- [A controller that started on a fast clock stayed down](bug-controller-boot-clock-false-outage.md)
- [A controller kept a failed command while its only router was down](bug-controller-keeps-record-of-dead-router.md)
- [A controller's pause outlasted its supervisor](bug-controller-pause-never-ends.md)
- [A corrected address was ignored](bug-corrected-inventory-ignored.md)
- [A corrupt store refused every write](bug-corrupt-store-never-writable.md)
- [A router that could not start counted as up](bug-crash-loop-shown-as-up.md)
- [A crashed cluster was shown as stopped and healthy](bug-crashed-cluster-shown-healthy.md)
- [`verify` skipped every cycle between two log gaps](bug-cycles-between-gaps-unchecked.md)
- [A node with a damaged deployment file exited at every start](bug-damaged-deployment-file-never-repaired.md)
- [A dead leader stayed leader in past states](bug-dead-leader-shown-as-leader.md)
- [Disconnected halves never lent](bug-disconnected-halves-never-lend.md)
- [A drain beside a prepared migration cut a site off](bug-drain-beside-prepared-migration-cuts-site.md)
- [`drain` crashed during a migration that adds a bundle](bug-drain-crashes-during-migration.md)
- [A drain left a pair only a path above the segment depth](bug-drain-ignores-segment-depth.md)
- [A drain ignored the traffic of a router that it could not reach](bug-drain-ignores-unreachable-routers-traffic.md)
- [A drain passed to another circuit](bug-drain-passes-to-another-circuit.md)
- [An undrain's delayed plan undid a confirmed drain](bug-drain-returns-before-undrain-plan.md)
- [`drain` skipped a drained site that still sent traffic](bug-drain-skips-live-drained-site.md)
- [Drains that reached no common router did not see each other](bug-drains-without-a-common-router.md)
- [A cluster with drivers was judged on the scenario's traffic](bug-driver-cluster-verified-on-scenario-traffic.md)
- [`--dry-run` missed a refusal](bug-dry-run-misses-refusal.md)
- [An earlier command reversed a later one](bug-earlier-command-reverses-later-one.md)
- [An empty disk and an early clock looked like a first start](bug-empty-disk-with-early-clock-admits.md)
- [A restored store brought an ended drain back into the logs](bug-ended-drain-returns-in-logs.md)
- [Ended drains slowed every command](bug-ended-drains-slow-every-command.md)
- [Equal readings stopped the price rounds](bug-equal-readings-stop-pricing.md)
- [A failed `fsync` replaced the acknowledged plan](bug-failed-fsync-causes-quarantine.md)
- [One fast clock reordered later commands](bug-fast-clock-reorders-later-commands.md)
- [`finish` did not wait for an added router](bug-finish-omits-added-router.md)
- [A floor's lease outlasted the bound of a share outage](bug-floor-lease-outlasts-outage.md)
- [One fence stopped another slice](bug-foreign-generation-stops-other-slice.md)
- [Any freeze blocked the return from a migration](bug-freeze-blocks-cancelling-a-migration.md)
- [`freeze` was confirmed although the controller went on planning](bug-freeze-confirmed-behind-partition.md)
- [A freeze failed beside a site that was switched off](bug-freeze-fails-beside-switched-off-site.md)
- [A frozen plan could not be renewed under a lower segment depth](bug-frozen-plan-exceeds-new-depth.md)
- [A revoked router of a frozen slice got other paths](bug-frozen-router-gets-other-paths.md)
- [A frozen router got paths over retired circuits](bug-frozen-router-gets-retired-paths.md)
- [A frozen slice renewed empty or reduced allowances](bug-frozen-slice-keeps-reduced-allowances.md)
- [A frozen slice stayed on its safe plans](bug-frozen-slice-never-planned-again.md)
- [A router with a full disk kept ever more share reserved](bug-full-disk-router-leaks-reservations.md)
- [A node exited if it could not open its store for writing](bug-full-disk-without-store-exits.md)
- [A controller's full disk blocked every migration](bug-full-standby-disk-blocks-migration.md)
- [A router erased an intact store](bug-intact-store-is-erased.md)
- [Interactive traffic above a link's capacity stopped its loans](bug-interactive-at-capacity-stops-loans.md)
- [The last slice could not borrow](bug-last-slice-cannot-borrow.md)
- [A router counted as up before its first start](bug-late-router-shown-as-up.md)
- [One empty router renewed every lease without telemetry](bug-leases-renewed-without-telemetry.md)
- [A leftover lineage file blocked a rerun](bug-leftover-lineage-blocks-rerun.md)
- [A slice lent its share for a detour that it may not use](bug-lends-for-a-detour-above-the-depth.md)
- [A loan was never returned](bug-loan-is-never-returned.md)
- [The logs ended five cycles after half of the nodes did](bug-logs-cut-when-half-is-down.md)
- [Loans lapsed between the readings of a long cycle](bug-long-cycles-lapse-loans.md)
- [`chown`, `chmod` or a hard link cost a router its plan](bug-metadata-change-discards-plan.md)
- [A router committed beside a slice that was not prepared](bug-missed-step-of-another-slice.md)
- [A store that was moved back resumed an old plan](bug-moved-back-store-resumes-old-plan.md)
- [A moved circuit made the logs unreadable](bug-moved-circuit-disables-history.md)
- [An added circuit could not be drained before the last commit](bug-new-circuit-cannot-be-drained.md)
- [A new cluster ran the old cluster's deployment](bug-new-cluster-runs-old-clusters-deployment.md)
- [A frozen controller reported "not frozen" just after a start](bug-new-controller-reports-no-freeze.md)
- [Two short restarts appeared as one outage of 329 cycles](bug-old-restart-spans-retained-logs.md)
- [One burst stopped a slice's loans](bug-one-burst-stops-loans.md)
- [One down row doubles every link](bug-one-down-row-doubles-every-link.md)
- [One refusing router blocked every command](bug-one-refusing-router-blocks-commands.md)
- [A plan with millions of paths stalled a router](bug-oversized-plan-stalls-router.md)
- [A plan with millions of paths stopped transit traffic](bug-oversized-plan-stops-transit.md)
- [Past states used the old capacity during a migration](bug-past-capacity-in-open-migration.md)
- [A pause that no neighbour could see was ignored](bug-pause-behind-paused-routers-unlogged.md)
- [A power loss emptied the inventory](bug-power-loss-empties-inventory.md)
- [A backup from before an upgrade resumed an old plan](bug-pre-upgrade-backup-resumes-old-plan.md)
- [`prepare` skipped its check after a `circuit add`](bug-prepare-skips-loss-check.md)
- [`provision --from` moved circuit IDs to other links](bug-provision-from-mismatches-circuits.md)
- [`provision --from` reset the segment depth](bug-provision-from-resets-segment-depth.md)
- [`provision --from` restored a circuit without a message](bug-provision-restores-circuit-silently.md)
- [Reading noise recalled all loans](bug-reading-noise-recalls-all-loans.md)
- [A site whose bundles were all replaced never returned](bug-recabled-site-never-returns.md)
- [A refused migration made the logs unreadable](bug-refused-prepare-disables-history.md)
- [A replaced machine's missing log caused violations](bug-replaced-machine-false-violations.md)
- [A rerun deleted the user's files](bug-rerun-deletes-user-files.md)
- [A resize and a concurrent drain lost 30%](bug-resize-beside-drain-unchecked.md)
- [A restart repeated a quarantine that had ended](bug-restart-repeats-ended-quarantine.md)
- [A lost reading after a restart stopped a slice's loans](bug-restart-with-lost-reading-stops-loans.md)
- [Restart with standby withdraws policies](bug-restart-with-standby-withdraws-policies.md)
- [A restore left routers on two deployments](bug-restore-splits-cluster-between-deployments.md)
- [A restored disk image resumed an old plan](bug-restored-image-resumes-old-plan.md)
- [A controller with a restored inventory exited at every start](bug-restored-inventory-lacks-added-site.md)
- [A retirement cut off a small site of a frozen slice](bug-retire-cuts-off-site-beside-frozen-slice.md)
- [A retirement read as 250% on an emulated link](bug-retire-reports-false-overload.md)
- [Retired circuits kept a rebooted router in quarantine](bug-retired-circuits-quarantine-rebooted-router.md)
- [A router that was revoked without telemetry stayed empty](bug-revoked-during-telemetry-outage.md)
- [A revoked router and a member used the same allowance after a heal](bug-revoked-router-shares-link-after-heal.md)
- [A self-loop crashed its router](bug-self-loop-crashes-router.md)
- [Shadow with classes never plans](bug-shadow-with-classes-never-plans.md)
- [The floors of idle slices left a link idle](bug-share-floors-idle-a-link.md)
- [A link of high latency was never lent](bug-shares-never-lend-long-link.md)
- [One shift between slices cost a tenth of a cycle](bug-shift-between-slices-costs-a-tenth.md)
- [A slow drain missed a retirement](bug-slow-drain-misses-retirement.md)
- [Srlg list is garbled](bug-srlg-list-is-garbled.md)
- [Logs copied 7 s apart showed an overload](bug-staggered-copy-false-overload.md)
- [A controller without an added router's address exited](bug-stale-inventory-crashes-nodes.md)
- [A slow or stalled disk blocked a router](bug-stalled-disk-blocks-router.md)
- [A stopped router overloaded a distant emulated link](bug-stopped-router-overloads-distant-link.md)
- [A superseded command wrote an old selection](bug-superseded-command-writes-stale-selection.md)
- [A supervisor's wrong clock misdated faults](bug-supervisor-clock-misdates-faults.md)
- [A surge stopped the loans on its bottleneck](bug-surge-stops-loans.md)
- [A plan of an unloaded deployment failed durability](bug-switched-off-site-fails-durability.md)
- [A truncated store kept a node from starting](bug-truncated-store-never-starts.md)
- [`verify` said "held" for what it had excused](bug-verify-excuses-too-much.md)
- [`verify` said "violated" after correct restarts](bug-verify-false-alarms-after-restarts.md)
- [`verify` crashed when retention deleted a segment](bug-verify-traceback-during-rotation.md)
- [A clock that was behind cut a router off under TLS](bug-wrong-clock-with-certificates.md)
