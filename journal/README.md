# Journal

Each entry records a decision, the options that were rejected, and the measurements behind it. An entry describes the code of its
time, and the [manual](../docs/README.md) describes the current version. An entry whose decision was reversed says so at its top, and in this list.

Older entries use terms that have since been replaced. A *ledger* is a reservation table, a *wave* is a phase of a rollout, and *pooling* is a
headend's refit. A *hedge* is headroom, and a path that is called a *standby* is a backup path.

## Shares and provisioning

- [One budget for a bid's protections, and publication by gain](one-budget-for-protections.md)
- [Moving shares in rounds](share-rounds.md)
- [Claims from one whole-network solve in each relay](independent-claims.md)
- [Share recovery that concerns only the routers involved](local-share-recovery.md)
- [The share rule: logit claims over all walks](share-rule.md) (reversed)
- [Dynamic shares as expiring loans](expiring-loans.md) (partly reversed)
- [Resets and revocations without timers](causal-resets.md) (partly reversed)
- [Transfers after a failure or a heal](transfers-after-faults.md)
- [What a slice lends](what-a-slice-lends.md) (partly reversed)
- [Moving shares: relays, revisions and leases](share-transfer.md) (partly reversed)
- [Shares that change at run time](dynamic-shares.md) (reversed)
- [How much better can static shares be?](static-share-limits.md)
- [Training the shares](share-training.md)
- [The minimum share, and surges on a small network](minimum-share.md)
- [Drawing the slices](slicing.md)
- [The cost of provisioning](provisioning-cost.md)

## Planner and headend

- [Planning for several routers per site](room-for-siblings.md)
- [The planning step's roofline, on `backbone` and `fleet`](planning-step-roofline.md)
- [A router's refit and data plane against their roofline](refit-roofline.md)
- [One limit on the cost of priorities](one-limit-on-priorities.md)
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

- [Recovery and the cycle against 0.5.0](recovery-against-0-5.md)
- [One flooding tree, and groups that return at once](flooding-tree.md)
- [Less traffic between controllers and routers](controller-traffic.md)
- [The roofline of a cycle](cycle-roofline.md)
- [Where a cluster of processes spends its CPU time](process-roofline.md)
- [One light transport between nodes](framed-transport.md)
- [Fewer wake-ups, and a faster start](process-plumbing.md)
- [Flooding that does not collapse when routers return](flooding.md)
- [Controllers that do less under overload](recovery-of-controllers.md)
- [Recovery on four cores](recovery-on-four-cores.md)
- [Faults of elections and leases that stay open](limits-of-elections.md)
- [Electing one time](electing-one-time.md)
- [Disk images that are restored together](restored-regions.md)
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

- [Importing and draining single routers](operating-routers.md)
- [One rule for the guard](one-rule-for-the-guard.md)
- [The policers of an open migration](policers-of-an-open-migration.md)
- [Release a detour before a drain's traffic moves](detours-before-drains.md)
- [One rule from counters to rates](one-counter-rule.md)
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

- [One rule for the rows of a traffic file](one-rule-for-traffic-rows.md)
- [Predicting a deployment's link loads](predicting-link-loads.md)
- [Upgrades during swept failures](upgrades-during-failures.md)
- [Files as people export them](exported-files.md)
- [Site names in CSV files](site-names.md)
- [Scaling imported traffic to a load](scaling-to-a-load.md)
- [Offline planning](offline-planning.md)
- [Predicting a deployment](predicting-a-deployment.md)
- [Predicting a drain](predicting-a-drain.md)

## Emulation and evaluation

- [Several routers per site: the model and the emulator](several-routers-per-site.md)
- [Verdicts from recorded facts](verdicts-from-recorded-facts.md)
- [One numbering of links for a whole run](run-numbering.md)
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

- [Fault schedules after the share rounds](schedules-after-share-rounds.md)
- [Second reading of the recovery checks](second-reading-of-the-recovery-checks.md)
- [An audit of local recovery](audit-of-local-recovery.md)
- [An audit of 0.6](audit-of-0-6.md)
- [Fault schedules after the redesign of recovery](schedules-after-local-recovery.md)
- [A second reading of the checks of 0.6](second-reading-of-the-0-6-checks.md)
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

- [Retaining what static shares would carry, and no more](bounded-retention.md)
- [A sweep of random networks](random-networks.md)
- [Fault schedules after the routers' fixes](schedules-after-the-router-fixes.md)
- [Testing BGP, gNMI, drivers and verdicts](testing-bgp-gnmi-and-verdicts.md)
- [Testing classes and standbys under faults](testing-classes-and-standbys-under-faults.md)
- [Testing clients and connectors under faults](testing-connectors-under-faults.md)
- [Testing imports, plans, shadow mode and alerts](testing-imports-plans-and-shadow.md)
- [Testing supervised machines and upgrades](testing-supervised-machines-and-upgrades.md)
- [Testing the clock and command fixes](testing-the-clock-and-command-fixes.md)
- [Testing the command fixes](testing-the-command-fixes.md)
- [Testing the connectors](testing-the-connectors.md)
- [Testing the core's fixes](testing-the-core-fixes.md)
- [Testing the core under load](testing-the-core-under-load.md)
- [Testing the core on processes](testing-the-core.md)
- [Checking the core's records against the promises](testing-core-records.md)
- [Testing the guard and controller fixes](testing-the-guard-and-controller-fixes.md)
- [Testing the fixes of the history, the importer and shadow mode](testing-the-history-and-input-fixes.md)
- [Testing the fixes of importers, shadow mode and live views](testing-the-import-shadow-and-view-fixes.md)
- [Testing the operator's tools](testing-the-operator-tools.md)
- [Testing the fixes for requests and inputs](testing-the-request-and-input-fixes.md)
- [Testing the router and command fixes](testing-the-router-and-command-fixes.md)
- [Testing the share and planner fixes](testing-the-share-and-planner-fixes.md)
- [Testing the step reports](testing-the-step-reports.md)
- [Testing the supervisor and guard fixes](testing-the-supervisor-and-guard-fixes.md)
- [Testing the verdict fixes](testing-the-verdict-fixes.md)
- [Testing upgrades and restores](testing-upgrades-and-restores.md)
- [A second reading of the checks that the fixes changed](review-of-changed-checks.md)
- [The checks that were looser than in 0.4.0](restoring-looser-checks.md)
- [Testing the fixes to readings and replans](testing-the-reading-and-replan-fixes.md)
- [Testing the fixes to frozen plans, takeovers and clocks](testing-frozen-plans-and-controller-clocks.md)
- [Testing the fixes to routers, clocks and stores](testing-router-and-clock-fixes.md)
- [Testing the fixes to loans, headends and commands](testing-loan-and-command-fixes.md)
- [Testing frozen slices and released files](testing-frozen-slices-and-released-files.md)
- [Testing first starts and gradual traffic](testing-first-starts-and-gradual-traffic.md)
- [Testing dated counters and filled gaps](testing-dated-counters-and-filled-gaps.md)
- [Testing changing series, imports and clients' records](testing-changing-series-and-client-records.md)

## Bugs

- [An added address bypassed the loopback guard](bug-added-address-bypasses-loopback-guard.md)
- [A new circuit ID swapped two members of a bundle](bug-added-id-swaps-bundle-members.md)
- [An added router did not start on its own machine](bug-added-router-never-starts.md)
- [An added router had no grants until `finish`](bug-added-router-refuses-grants.md)
- [An added site made a harmless recabling fail its check](bug-added-site-refuses-harmless-recabling.md)
- [A slice with an added site lent nothing](bug-added-site-stops-lending.md)
- [A bundle between two added sites used one member](bug-added-sites-use-one-bundle-member.md)
- [Adding a site crashed a relay](bug-adding-a-site-crashes-relay.md)
- [Adjacent switched-off sites kept their BGP policies](bug-adjacent-offline-sites-keep-bgp-policies.md)
- [Routers that resumed together showed a false overload](bug-adjacent-pauses-false-overload.md)
- [An adopted node's pause started late](bug-adopted-pause-starts-late.md)
- [Two pollers that took turns doubled the traffic](bug-alternating-pollers-double-traffic.md)
- [Ambiguous traffic files were read wrongly](bug-ambiguous-traffic-files.md)
- [Announcer stops after lost connection](bug-announcer-stops-after-lost-connection.md)
- [Api accepts invalid input](bug-api-accepts-invalid-input.md)
- [Traffic that left a router with blank rates counted twice](bug-blank-router-counts-moved-traffic-twice.md)
- [Blank row hides falling traffic](bug-blank-row-hides-falling-traffic.md)
- [A controller that blocked its own event loop counted as paused](bug-blocked-controller-counts-as-paused.md)
- [Bulk displaced default on a long path](bug-bulk-displaces-default-on-long-path.md)
- [Bulk was served before default](bug-bulk-served-before-default.md)
- [A returning burst found its allowance given to idle routers](bug-burst-finds-allowance-given-away.md)
- [A bursty series delays its pair](bug-bursty-series-delays-its-pair.md)
- [A busy machine's controller was shown as cut off](bug-busy-machine-shows-controller-cut-off.md)
- [A pause during timer work left no record](bug-busy-router-pause-missing-from-logs.md)
- [Bytes read as bits](bug-bytes-read-as-bits.md)
- [A driver's cached counters delayed plans for minutes](bug-cached-driver-counters-delay-plans.md)
- [A device's own cache biased the estimate](bug-device-cache-biases-estimate.md)
- [A ramp was not measured behind a driver's cache](bug-cached-counters-miss-a-ramp.md)
- [A cancelled deployment counted as going back](bug-cancelled-deployment-counts-as-return.md)
- [A plan without allowance arrived after a migration was cancelled](bug-cancelled-migration-leaves-no-allowance.md)
- [A cancelled migration made the logs unreadable](bug-cancelled-prepare-disables-history.md)
- [The central baseline ignored traffic classes](bug-central-baseline-ignores-classes.md)
- [The central baseline used paths that no router can encode](bug-central-baseline-ignores-segment-depth.md)
- [A chain of detours was never claimed, or only after minutes](bug-chain-of-detours-is-never-claimed.md)
- [A `chown`, or a missing count file, excused a lost write](bug-chown-excuses-lost-write.md)
- [An upgraded router lacked a migration's share files](bug-circuit-change-during-upgrade-stops-routers.md)
- [A circuit command reversed an open migration](bug-circuit-command-reverts-migration.md)
- [A class's margin and an idle slice's floor added up](bug-class-margin-and-floor-idle-link.md)
- [The margin of a higher class idled a full link](bug-class-margin-idles-link.md)
- [The margins of a borrower and a lender idle a link](bug-interactive-borrower-and-lender-idle-link.md)
- [A flood took the margin of interactive traffic](bug-flood-takes-interactive-margin.md)
- [A network with classes carried under 95%](bug-classes-carry-under-95-percent.md)
- [Two clock errors of 1.8 s overloaded a link at a fallback](bug-clock-errors-overload-link-at-fallback.md)
- [`simulate` hung once its standard error was closed](bug-closed-stderr-hangs-simulate.md)
- [A cluster without replayers cannot be configured](bug-cluster-without-replayers.md)
- [Cycles under combined faults carry under 95% of central](bug-combined-faults-lose-throughput.md)
- [`commit` took an expired lease as a new plan](bug-commit-succeeds-after-lease.md)
- [`commit` did not wait for the last slice's plans](bug-commit-succeeds-without-plans.md)
- [`web --compare` called runs with different settings comparable](bug-compare-misses-different-inputs.md)
- [Concatenated segments hid a deletion](bug-concatenated-log-hides-deletion.md)
- [Concurrent drains exceeded the limit of loss](bug-concurrent-drains-exceed-limit.md)
- [A controller that started on a fast clock stayed down](bug-controller-boot-clock-false-outage.md)
- [A controller kept a failed command while its only router was down](bug-controller-keeps-record-of-dead-router.md)
- [Controllers left a long link idle](bug-controller-leaves-long-link-idle.md)
- [A controller's outage hid a freeze from a drain](bug-controller-outage-hides-freeze.md)
- [A controller's pause outlasted its supervisor](bug-controller-pause-never-ends.md)
- [A controller's restart and its following of a migration were confused](bug-controller-restart-confused-with-migration.md)
- [A copy of the logs could show a running cluster as stopped](bug-copied-logs-hide-running-nodes.md)
- [A node that was down kept a mistyped address](bug-corrected-address-misses-stopped-node.md)
- [No router admitted traffic after all clocks were set back](bug-corrected-clocks-stop-all-routers.md)
- [A corrected address was ignored](bug-corrected-inventory-ignored.md)
- [A store's corrupt format number stopped its node](bug-corrupt-format-number-stops-node.md)
- [A corrupt store refused every write](bug-corrupt-store-never-writable.md)
- [A router that could not start counted as up](bug-crash-loop-shown-as-up.md)
- [A crashed cluster was shown as stopped and healthy](bug-crashed-cluster-shown-healthy.md)
- [`status` named a cut-off leader beside its successor](bug-cut-off-leader-still-reported.md)
- [A cut-off leader's metric said that it led](bug-cut-off-leaders-metric.md)
- [A cut-off standby kept a slice frozen in `status`](bug-cut-off-standby-shows-ended-freeze.md)
- [`verify` skipped every cycle between two log gaps](bug-cycles-between-gaps-unchecked.md)
- [A node with a damaged deployment file exited at every start](bug-damaged-deployment-file-never-repaired.md)
- [A damaged file of the first deployment stopped its node for good](bug-damaged-first-deployment-stops-node.md)
- [A dead leader stayed leader in past states](bug-dead-leader-shown-as-leader.md)
- [The declared minimum of numba failed](bug-declared-minimum-numba-fails.md)
- [A delayed plan stopped a router that had fallen back](bug-delayed-plan-stops-safe-router.md)
- [Deleting the write markers of a running router failed all of its writes](bug-deleted-marker-blocks-all-writes.md)
- [Deployment id depends on cpu](bug-deployment-id-depends-on-cpu.md)
- [Digit groups read as decimals](bug-digit-groups-read-as-decimals.md)
- [Disconnected halves never lent](bug-disconnected-halves-never-lend.md)
- [A link that was down and drained was listed only as down](bug-down-link-hides-drain.md)
- [A drain beside a frozen slice lost more than it predicted](bug-drain-beside-frozen-slice-exceeds-limit.md)
- [A drain beside a prepared migration cut a site off](bug-drain-beside-prepared-migration-cuts-site.md)
- [`drain` crashed during a migration that adds a bundle](bug-drain-crashes-during-migration.md)
- [A drain left a pair only a path above the segment depth](bug-drain-ignores-segment-depth.md)
- [A drain ignored the traffic of a router that it could not reach](bug-drain-ignores-unreachable-routers-traffic.md)
- [The links of a drained site were never lent](bug-drain-loses-traffic-beside-idle-link.md)
- [A drain passed to another circuit](bug-drain-passes-to-another-circuit.md)
- [An undrain's delayed plan undid a confirmed drain](bug-drain-returns-before-undrain-plan.md)
- [`drain` skipped a drained site that still sent traffic](bug-drain-skips-live-drained-site.md)
- [A partly drained bundle at 98% was shown at 49%](bug-drained-capacity-in-utilization.md)
- [Drains that reached no common router did not see each other](bug-drains-without-a-common-router.md)
- [A drifting poller inflated the peak](bug-drifting-polls-inflate-peak.md)
- [A cluster with drivers was judged on the scenario's traffic](bug-driver-cluster-verified-on-scenario-traffic.md)
- [One error of a driver stopped a router's writes for good](bug-driver-error-stops-plan-writes.md)
- [A driver's repair of 0.4 s counted as an overload](bug-driver-first-second-counts-as-overload.md)
- [Short link failures were missing from the history](bug-driver-link-failure-missing-from-history.md)
- [Throughput was judged on a driver's mean traffic](bug-driver-mean-traffic-wrong-verdict.md)
- [`verify` exempted two seconds of a driver's overload](bug-driver-overload-exempt-for-two-seconds.md)
- [A driver's policer drops were not exported](bug-driver-policer-drops-not-exported.md)
- [`status` showed no delivered traffic with drivers](bug-driver-status-shows-no-delivery.md)
- [`--dry-run` missed a refusal](bug-dry-run-misses-refusal.md)
- [Duplex rows read as directions](bug-duplex-rows-read-as-directions.md)
- [`shares dynamic` accepted a partly upgraded cluster](bug-dynamic-shares-during-upgrade.md)
- [An earlier `circuit` command overtook a later one](bug-earlier-circuit-command-overtakes.md)
- [An earlier command reversed a later one](bug-earlier-command-reverses-later-one.md)
- [A controller's log that was copied early shows a kill](bug-early-copy-shows-controller-kill.md)
- [Two wrong clocks at a staggered first start split the network](bug-early-wrong-clocks-split-network.md)
- [Concatenated, commented and rewritten exports are misread](bug-edited-exports-are-misread.md)
- [An empty disk and an early clock looked like a first start](bug-empty-disk-with-early-clock-admits.md)
- [A restored store brought an ended drain back into the logs](bug-ended-drain-returns-in-logs.md)
- [Ended drains slowed every command](bug-ended-drains-slow-every-command.md)
- [Equal readings stopped the price rounds](bug-equal-readings-stop-pricing.md)
- [Estimates lagged behind a gradual shift](bug-estimate-lags-gradual-shift.md)
- [A partition into halves ended all loans](bug-even-partition-stops-loans.md)
- [A drain did not count the loss of an expired frozen plan](bug-expired-frozen-plan-is-unchecked.md)
- [One router's wrong clock shifts its controller's](bug-one-wrong-router-shifts-controller-clock.md)
- [A drain ignores a frozen plan after two faults](bug-drain-misses-frozen-plan-after-two-faults.md)
- [One short outage fires the critical alert on interactive drops](bug-short-outage-fires-interactive-alert.md)
- [A retired site keeps the shares static for good](bug-retired-site-blocks-dynamic-shares.md)
- [`provision --from` changed a capacity without a message](bug-provision-resizes-circuit-silently.md)
- [A killed command's proposal hides the loss of a freeze](bug-excessive-proposal-hides-freeze-loss.md)
- [A failback counts traffic twice](bug-failback-counts-traffic-twice.md)
- [A repeated drain that failed let a returning router use the link](bug-failed-drain-cancels-enforcement.md)
- [A failed `fsync` replaced the acknowledged plan](bug-failed-fsync-causes-quarantine.md)
- [A disk that failed each fsync stopped a router's start](bug-failing-fsync-stops-start.md)
- [A failover to a counter with a slower collector read as idle](bug-failover-to-slow-collector-reads-as-idle.md)
- [A member's failure overloaded its bundle behind a paused router](bug-failure-behind-paused-router.md)
- [The failure of a 1 Mbps link was charged 7,007 Gb and 271 s](bug-failure-charged-with-traffic-changes.md)
- [The fall of a fully served pair caused no replan](bug-fall-causes-no-replan.md)
- [A clock step or a restore removed the fallback's deadline](bug-fallback-check-has-no-deadline.md)
- [A router that started on a fast clock kept later traffic and link signals](bug-fast-clock-applies-conditions-early.md)
- [One fast clock reordered later commands](bug-fast-clock-reorders-later-commands.md)
- [A fault or a freeze hid the loss of a drain](bug-fault-hides-loss-of-drain.md)
- [A faulty controller hurt another slice during a migration](bug-faulty-controller-hurts-other-slice-in-migration.md)
- [`finish` did not wait for an added router](bug-finish-omits-added-router.md)
- [A floor's lease outlasted the bound of a share outage](bug-floor-lease-outlasts-outage.md)
- [A router started with another node's certificate](bug-foreign-certificate-is-accepted.md)
- [One fence stopped another slice](bug-foreign-generation-stops-other-slice.md)
- [One controller's Gets stopped another slice's telemetry](bug-foreign-gets-stop-gnmi-reads.md)
- [A forgotten generation stopped healthy routers](bug-forgotten-generation-stops-routers.md)
- [The fork server's exit counted as every node's](bug-fork-server-exit-invents-restarts.md)
- [Any freeze blocked the return from a migration](bug-freeze-blocks-cancelling-a-migration.md)
- [The freeze check skipped the first plan after every restart](bug-freeze-check-skips-restarts.md)
- [`freeze` was confirmed although the controller went on planning](bug-freeze-confirmed-behind-partition.md)
- [A freeze during a commit cut off a site](bug-freeze-during-commit-cuts-off-site.md)
- [A freeze failed beside a site that was switched off](bug-freeze-fails-beside-switched-off-site.md)
- [A freeze inside a paused commit passed both checks](bug-freeze-inside-paused-commit.md)
- [A frozen controller renewed an expired plan over a drained link](bug-freeze-revives-plan-over-drained-link.md)
- [A frozen slice's BGP policies crossed a drained link](bug-frozen-drain-keeps-bgp-policies.md)
- [A frozen router's candidate paths changed when its controller restarted](bug-frozen-interim-paths-change.md)
- [A frozen plan could not be renewed under a lower segment depth](bug-frozen-plan-exceeds-new-depth.md)
- [A revoked router of a frozen slice got other paths](bug-frozen-router-gets-other-paths.md)
- [A frozen router got paths over retired circuits](bug-frozen-router-gets-retired-paths.md)
- [A frozen router returned to paths over a drained link](bug-frozen-router-returns-to-drained-link.md)
- [A frozen slice renewed empty or reduced allowances](bug-frozen-slice-keeps-reduced-allowances.md)
- [A frozen slice stayed on its safe plans](bug-frozen-slice-never-planned-again.md)
- [A frozen slice sent nothing to a site that had returned](bug-frozen-slice-omits-returned-site.md)
- [A full disk and a stopped router left a slice without plans](bug-full-disk-loses-vote.md)
- [An idle router that gets no plans keeps a link idle](bug-full-disk-on-idle-router-idles-link.md)
- [A router with a full disk kept ever more share reserved](bug-full-disk-router-leaks-reservations.md)
- [A node exited if it could not open its store for writing](bug-full-disk-without-store-exits.md)
- [A controller's full disk blocked every migration](bug-full-standby-disk-blocks-migration.md)
- [A future-dated read halved an estimate for minutes](bug-future-dated-read-corrupts-estimate.md)
- [A counter for an added site voids a gNMI response](bug-gnmi-added-site-voids-response.md)
- [Cached gNMI counters had wrong rates after a controller's start](bug-gnmi-cache-after-controller-start.md)
- [With gNMI, an idle router keeps its forecast](bug-gnmi-idle-router-keeps-forecast.md)
- [A gNMI cache of over 30 s reads as idle](bug-gnmi-long-cache-reads-as-idle.md)
- [A gNMI outage renews leases](bug-gnmi-outage-renews-leases.md)
- [gNMI refuses an advertised model](bug-gnmi-refuses-advertised-model.md)
- [A starting controller planned an idle pair at its forecast](bug-gnmi-restart-plans-idle-pair.md)
- [With gNMI, a stopped pair keeps its capacity](bug-gnmi-stopped-pair-keeps-capacity.md)
- [Going back ignored the limit on loss](bug-going-back-skips-loss-limit.md)
- [Edges of undirected graphs lost their direction](bug-graph-edges-lose-direction.md)
- [A group of routers that starts with one clock error uses it](bug-group-starts-with-wrong-clock.md)
- [A guaranteed pair overflowed onto a route with two full links](bug-guarantee-overflows-onto-full-links.md)
- [A heal stopped the routers on both sides of a cut](bug-heal-revokes-both-sides.md)
- [A healthy relay counted as late](bug-healthy-relay-counts-as-late.md)
- [A running router stopped counting its traffic](bug-healthy-router-stops-counting.md)
- [A held pair is planned as idle](bug-held-pair-is-planned-as-idle.md)
- [The history omitted one-way cuts, late nodes and delays at a start](bug-history-omits-cuts-and-late-nodes.md)
- [A host name bound only loopback](bug-host-name-binds-only-loopback.md)
- [A controller was shown as cut off while its routers were down](bug-idle-controller-shown-as-cut-off.md)
- [Idle routers kept 5 to 10% of a full link each](bug-idle-routers-keep-allowances.md)
- [`import` omitted a live circuit, and a router's rows](bug-import-omits-live-rows.md)
- [Import utilization samples one cycle](bug-import-utilization-samples-one-cycle.md)
- [Import vary drops classes](bug-import-vary-drops-classes.md)
- [Inserting a site cut off its neighbour](bug-inserted-site-cuts-off-neighbour.md)
- [A router erased an intact store](bug-intact-store-is-erased.md)
- [Interactive traffic above a link's capacity stopped its loans](bug-interactive-at-capacity-stops-loans.md)
- [Constant interactive traffic was dropped beside its own slice's bulk](bug-interactive-dropped-beside-own-bulk.md)
- [Interactive traffic claimed no detour for its excess](bug-interactive-excess-claims-no-detour.md)
- [Interactive headroom idled a link](bug-interactive-headroom-idles-link.md)
- [A slice with far too much interactive traffic counted as faulty](bug-interactive-overload-counts-as-faulty.md)
- [Interactive traffic took a link that another class needed](bug-interactive-takes-needed-link.md)
- [An interim plan sent interactive traffic on a path of 80 ms](bug-interim-plan-ignores-latency-bound.md)
- [An interim plan had the lease of the next cycle](bug-interim-plan-of-next-cycle.md)
- [An invalid write marker decided the durability verdict](bug-invalid-marker-excuses-lost-plan.md)
- [A node was restarted before its predecessor had released the lock](bug-killed-node-still-holds-its-lock.md)
- [Repeating a killed `prepare` left its proposals set](bug-killed-prepare-keeps-proposals.md)
- [The last slice could not borrow](bug-last-slice-cannot-borrow.md)
- [One late grant stopped all loans for 18 to 26 s](bug-late-grant-stops-loans.md)
- [A short pause during a start set a router's clock back](bug-late-response-sets-clock-back.md)
- [A router counted as up before its first start](bug-late-router-shown-as-up.md)
- [Late updates hid a new counter](bug-late-updates-hide-new-counter.md)
- [Latency bound after a member's failure](bug-latency-bound-after-member-failure.md)
- [The latency bound cost up to 17% of central](bug-latency-bound-costs-throughput.md)
- [One empty router renewed every lease without telemetry](bug-leases-renewed-without-telemetry.md)
- [A leftover lineage file blocked a rerun](bug-leftover-lineage-blocks-rerun.md)
- [A large lender's margin idled 7% of a link](bug-lender-margin-idles-link.md)
- [A lender trusted prices that a late relay had not agreed to](bug-lender-trusts-prices-of-late-relay.md)
- [A lender without short readings lost its bursts](bug-lender-without-short-readings-loses-bursts.md)
- [A slice lent its share for a detour that it may not use](bug-lends-for-a-detour-above-the-depth.md)
- [A link between two dead routers was shown as up](bug-link-between-dead-routers-up.md)
- [A live `status` omitted the traffic of a router that was down](bug-live-status-omits-down-router.md)
- [A loan was never returned](bug-loan-is-never-returned.md)
- [The logs ended five cycles after half of the nodes did](bug-logs-cut-when-half-is-down.md)
- [Three tests of access failed now and then](bug-lone-router-test-races-with-cycle-0.md)
- [Loans lapsed between the readings of a long cycle](bug-long-cycles-lapse-loans.md)
- [A long host name stopped the routers](bug-long-host-name-stops-routers.md)
- [A long pair kept other slices off several links](bug-long-pair-blocks-other-slices.md)
- [A migration to a lower depth predicted a frozen plan with its long paths](bug-lower-depth-ignores-frozen-paths.md)
- [Lowest peak misses small link](bug-lowest-peak-misses-small-link.md)
- [Megabytes read as bytes](bug-megabytes-read-as-bytes.md)
- [The central baseline carried the traffic of stopped routers](bug-merged-states-raise-baseline.md)
- [`chown`, `chmod` or a hard link cost a router its plan](bug-metadata-change-discards-plan.md)
- [A migration could escape the check of its loss](bug-migration-escapes-loss-check.md)
- [A migration reversed later changes of circuits](bug-migration-replaces-added-circuit.md)
- [A migration to a deployment without classes predicted a loss](bug-migration-without-classes-predicts-loss.md)
- [A minority stayed on the floor for 14 s beside single stopped routers](bug-minority-waits-for-single-router.md)
- [Missed scrapes delayed a pair's rate by 27 scrapes](bug-missed-scrapes-delay-a-fall.md)
- [A router committed beside a slice that was not prepared](bug-missed-step-of-another-slice.md)
- [One load of NaN hid every measured overload](bug-missing-link-load-hides-overload.md)
- [One missing link reading hid a router](bug-missing-reading-hides-router.md)
- [One missing reading silenced the policer alert for good](bug-missing-reading-silences-policer-alert.md)
- [A missing and an unresponsive router left the others no share](bug-missing-report-leaves-no-share.md)
- [Routers got over 60 plans in a cycle](bug-more-than-60-plans-per-cycle.md)
- [A store that was moved back resumed an old plan](bug-moved-back-store-resumes-old-plan.md)
- [A moved circuit made the logs unreadable](bug-moved-circuit-disables-history.md)
- [A surviving node with a moved data directory kept running](bug-moved-data-directory-leaves-node-running.md)
- [A moved node that had outlived its supervisor kept running](bug-moved-orphan-keeps-running.md)
- [One router was added to itself](bug-named-router-is-added-to-itself.md)
- [A rarely active router replaced another](bug-second-router-is-read-as-retry.md)
- [An added circuit could not be drained before the last commit](bug-new-circuit-cannot-be-drained.md)
- [A new cluster took the commands of an old one](bug-new-cluster-inherits-old-commands.md)
- [A new cluster ran the old cluster's deployment](bug-new-cluster-runs-old-clusters-deployment.md)
- [A frozen controller reported "not frozen" just after a start](bug-new-controller-reports-no-freeze.md)
- [A new gNMI cache reads as repeated stops](bug-new-gnmi-cache-reads-as-stop.md)
- [A shift of 11% lost 5.7% and caused no replan](bug-no-replan-below-12-percent.md)
- [No standby took over during a telemetry outage](bug-no-takeover-without-telemetry.md)
- [A node's crash was not logged as JSON](bug-node-crash-is-not-logged-as-json.md)
- [An unreachable router's old plan got a newer LOCAL_PREF](bug-old-plan-gets-new-local-pref.md)
- [Two short restarts appeared as one outage of 329 cycles](bug-old-restart-spans-retained-logs.md)
- [One flipped bit raised an estimate fivefold](bug-one-bad-read-corrupts-estimate.md)
- [One burst stopped a slice's loans](bug-one-burst-stops-loans.md)
- [One caller could hold all calls of a router](bug-one-caller-exhausts-calls.md)
- [One down row doubles every link](bug-one-down-row-doubles-every-link.md)
- [One faulty request locked every later controller out](bug-one-fence-locks-out-controllers.md)
- [One node that could not start blocked its machine](bug-one-node-blocks-machine-start.md)
- [One refusing router blocked every command](bug-one-refusing-router-blocks-commands.md)
- [A router could lower the baseline by keeping a link down](bug-one-sided-timeout-lowers-baseline.md)
- [A clock error of 1.8 s at a first start stopped loans](bug-one-wrong-clock-stops-loans.md)
- [An open migration stopped the loans of links whose shares it changes](bug-open-migration-stops-loans.md)
- [An overloaded slice with classes carried 87 to 95% of the maximum](bug-overloaded-classes-lose-throughput.md)
- [A flood of one small site stopped rerouting everywhere](bug-overloaded-stub-stops-rerouting.md)
- [A plan with millions of paths stalled a router](bug-oversized-plan-stalls-router.md)
- [A plan with millions of paths stopped transit traffic](bug-oversized-plan-stops-transit.md)
- [The page kept replaced certificates](bug-page-keeps-replaced-certificates.md)
- [`commit --slice` was checked as the whole migration](bug-partial-commit-is-unchecked.md)
- [No check covered the end of only some faults](bug-partial-recovery-is-unchecked.md)
- [Past states used the old capacity during a migration](bug-past-capacity-in-open-migration.md)
- [Past states had no leader after a cut-off leader returned](bug-past-state-loses-returning-leader.md)
- [Past states lacked a leader after a contested election, and a controller beside cut-off routers](bug-past-state-misjudges-controllers.md)
- [The limit of 16 paths lost throughput](bug-path-limit-loses-throughput.md)
- [A pause that no neighbour could see was ignored](bug-pause-behind-paused-routers-unlogged.md)
- [A pause during a drain failed the fallback check](bug-pause-during-drain-fails-fallback.md)
- [A paused borrower used a revoked loan across a heal](bug-paused-borrower-outlasts-heal-delay.md)
- [A node that was paused at its start outlived `run`](bug-paused-node-outlives-run.md)
- [A paused router counts traffic](bug-paused-router-counts-traffic.md)
- [The bins of periodic traffic were summed](bug-periodic-bins-are-summed.md)
- [A periodic burst loses to another slice's overload (open)](bug-periodic-burst-loses-to-flood.md)
- [Plan below bound under overload](bug-plan-below-bound-under-overload.md)
- [Plan leaves long backup link idle](bug-plan-leaves-long-backup-link-idle.md)
- [`plan` predicted less traffic than controllers carry](bug-plan-predicts-less-than-controllers.md)
- [`plan` selected its matrix by traffic that uses no link](bug-plan-selects-matrix-by-self-demand.md)
- [Plan with classes drops traffic that fits](bug-plan-with-classes-drops-traffic-that-fits.md)
- [A slow disk delayed the leader's heartbeats](bug-polls-wait-for-writes.md)
- [A power loss after a copy of the cluster's directory kept its routers from restarting](bug-power-loss-after-copy.md)
- [A power loss emptied the inventory](bug-power-loss-empties-inventory.md)
- [A backup from before an upgrade resumed an old plan](bug-pre-upgrade-backup-resumes-old-plan.md)
- [`prepare` skipped its check after a `circuit add`](bug-prepare-skips-loss-check.md)
- [The check of a migration omitted the shares of a prepared slice](bug-prepared-shares-are-unchecked.md)
- [`events` listed an outage of a site that was only prepared](bug-prepared-site-shown-as-down.md)
- [Protecting long pairs lost a tenth of the throughput](bug-protected-fraction-loses-throughput.md)
- [`provision --from` moved circuit IDs to other links](bug-provision-from-mismatches-circuits.md)
- [`provision --from` reset the segment depth](bug-provision-from-resets-segment-depth.md)
- [Provision imports the working directory](bug-provision-imports-working-directory.md)
- [`provision --from` restored a circuit without a message](bug-provision-restores-circuit-silently.md)
- [One caller's unread requests locked out another slice's controller](bug-queued-calls-lock-out-controller.md)
- [A log that lost events was marked complete](bug-queued-events-lost-without-gap.md)
- [One failed read discarded an intact store](bug-read-error-discards-store.md)
- [A read error counted as a configuration error](bug-read-error-exits-as-configuration-error.md)
- [A negative or NaN offset raised an internal error](bug-read-offset-not-a-number.md)
- [A read-only disk stopped a node's start](bug-read-only-disk-stops-start.md)
- [A circuit that was added again lost its drain](bug-readded-circuit-loses-its-drain.md)
- [A router that was added to another slice refused its controller](bug-readded-router-refuses-its-controller.md)
- [Reading noise recalled all loans](bug-reading-noise-recalls-all-loans.md)
- [Link readings differed from the replay in cycles with faults](bug-readings-differ-from-replay.md)
- [A rebooted router admitted nothing beside two silent neighbours](bug-reboot-beside-silent-neighbours.md)
- [A site whose bundles were all replaced never returned](bug-recabled-site-never-returns.md)
- [Sites with only inbound links kept a slice from electing a leader](bug-receive-only-site-prevents-leader.md)
- [`verify --reference` failed runs of processes that had no bug](bug-reference-fails-every-process-run.md)
- [`verify --reference` held for processes whose other slices lost traffic](bug-reference-hides-lost-traffic.md)
- [A refitted allowance crashed a controller](bug-refitted-allowance-crashes-controller.md)
- [A refused migration made the logs unreadable](bug-refused-prepare-disables-history.md)
- [A router that restarted without its driver kept that driver's traffic](bug-removed-driver-keeps-its-traffic.md)
- [A removed series returns](bug-removed-series-returns.md)
- [Going back left a removed site's policies in GoBGP](bug-removed-site-keeps-bgp-policies.md)
- [`prepare` could not repair mirrors that lacked an address](bug-repair-omits-added-address.md)
- [A repeated `shares dynamic` ended all loans for 4 to 6 s](bug-repeated-dynamic-command-ends-loans.md)
- [A repeated `freeze` ended a slice's loans](bug-repeated-freeze-ends-loans.md)
- [A repeated `freeze` reset the plan's age in a live `status`](bug-repeated-freeze-resets-plan-age.md)
- [A repeated `shares static` put a restarted router back on the floor](bug-repeated-static-command-restores-floor.md)
- [A replaced machine's missing log caused violations](bug-replaced-machine-false-violations.md)
- [A local user could replay captured tokens](bug-replayable-tokens.md)
- [Replayed shares diverged from those of whole routers](bug-replayed-shares-diverge.md)
- [A replayer kept the wrong clock of its start](bug-replayer-keeps-wrong-clock.md)
- [The history had traffic and failures that no router received](bug-replayer-outage-invents-traffic.md)
- [A replayer's restart recomputed the cluster's whole age](bug-replayer-restart-replays-whole-history.md)
- [Replicas without a replica label count twice](bug-replicas-without-label-count-twice.md)
- [`report` held the traffic of all cycles in memory](bug-report-memory-grows-per-cycle.md)
- [Parallel oversized requests stopped another slice](bug-request-flood-stops-other-slice.md)
- [A rerun deleted the user's files](bug-rerun-deletes-user-files.md)
- [A rerun overwrote an edited scenario in a run of 0.4.0](bug-rerun-overwrites-edited-scenario-of-release-4.md)
- [A reserve for bursts idled links that another slice needed](bug-reserve-idles-links-in-series.md)
- [In short cycles, a slow rollout counted as a missed cycle](bug-slow-rollout-counts-as-missed-cycle.md)
- [An unrelated overload made a slice lend its reserve](bug-unrelated-overload-lends-reserve.md)
- [Replicas counted twice after a reset](bug-reset-counts-replicas-twice.md)
- [A reset of a slow counter idles its pair](bug-reset-of-slow-counter-idles-pair.md)
- [A resize and a concurrent drain lost 30%](bug-resize-beside-drain-unchecked.md)
- [The resize of a failed link was not checked for its heal](bug-resize-of-failed-link-is-unchecked.md)
- [Traffic above a circuit's old capacity is omitted](bug-resized-circuit-traffic-omitted.md)
- [A restart ended the loans of a frozen slice](bug-restart-ends-loans-of-frozen-slice.md)
- [A restarted router was exempt for as long as its links stayed down](bug-restart-exemption-has-no-limit.md)
- [A restarted controller planned for the last cycle's traffic](bug-restart-plans-for-past-traffic.md)
- [Rate limits were counted on links that their traffic could not reach](bug-restart-races-with-revocation.md)
- [A restart repeated a quarantine that had ended](bug-restart-repeats-ended-quarantine.md)
- [A failed member with unequal directions was advertised as up](bug-restart-revives-asymmetric-member.md)
- [A failed member was advertised as up after both of its routers restarted](bug-restart-revives-failed-member.md)
- [A lost reading after a restart stopped a slice's loans](bug-restart-with-lost-reading-stops-loans.md)
- [Restart with standby withdraws policies](bug-restart-with-standby-withdraws-policies.md)
- [A restarted owner polices borrowed traffic (open)](bug-restarted-owner-polices-loans.md)
- [The check of a drain believed a restarted router's zero traffic](bug-restarted-router-hides-its-traffic.md)
- [A restore left routers on two deployments](bug-restore-splits-cluster-between-deployments.md)
- [An operator's directory from before a migration could not drain](bug-restored-directory-cannot-drain.md)
- [A migration from a restored directory reversed a retirement](bug-restored-directory-reverses-retirement.md)
- [A restored disk image resumed an old plan](bug-restored-image-resumes-old-plan.md)
- [A controller with a restored inventory exited at every start](bug-restored-inventory-lacks-added-site.md)
- [A resume accepts a partial result](bug-resume-accepts-partial-result.md)
- [A resume counts its start as loss](bug-resume-counts-startup-as-loss.md)
- [Deleted log segments took a driver, a fallback and a takeover with them](bug-retention-forgets-driver.md)
- [`circuit retire` cut off a drained site while its router restarted](bug-retire-cuts-off-restarting-site.md)
- [A retirement cut off a small site of a frozen slice](bug-retire-cuts-off-site-beside-frozen-slice.md)
- [A retirement loses more than it predicts](bug-retire-loses-more-than-predicted.md)
- [A retirement read as 250% on an emulated link](bug-retire-reports-false-overload.md)
- [Retired circuits kept a rebooted router in quarantine](bug-retired-circuits-quarantine-rebooted-router.md)
- [A retired member kept a cut-off router from being revoked](bug-retired-member-blocks-revocation.md)
- [A second attempt at a migration reversed a retirement](bug-retried-migration-reverses-retirement.md)
- [A recovering replica made its pair idle](bug-returning-replica-zeroes-pair.md)
- [A router that a drain had skipped returned to the link](bug-returning-site-uses-drained-link.md)
- [A revocation on a cut that was younger than one flooding time](bug-revocation-during-a-heal.md)
- [A revocation waited 14 s for a region that was cut off](bug-revocation-waits-for-cut-region.md)
- [A router that was revoked without telemetry stayed empty](bug-revoked-during-telemetry-outage.md)
- [A revoked router and a member used the same allowance after a heal](bug-revoked-router-shares-link-after-heal.md)
- [A revoked router was on its plan in past states](bug-revoked-router-shown-on-its-plan.md)
- [A revoked router admits nothing while no controller runs](bug-revoked-router-waits-without-controller.md)
- [A revoked router with a full disk admitted nothing for a lease](bug-revoked-router-with-full-disk.md)
- [A rise and an equal fall look like a corrupt read](bug-rise-and-equal-fall-is-retracted.md)
- [A router did not start if no node had a copy of its own file](bug-router-file-without-copy.md)
- [A router's restart made `prepare` fail as refused](bug-router-restart-refuses-migration.md)
- [A lender with repeated steps stayed at its minimum](bug-sawtooth-lender-stays-at-minimum.md)
- [A gap in scrapes distorts a slow counter](bug-scrape-gap-distorts-slow-counter.md)
- [A long second detour was never claimed](bug-second-detour-is-never-claimed.md)
- [A router's second stall in a cycle had no timeout](bug-second-outage-has-no-timeout.md)
- [A second `start` emptied the process list](bug-second-supervisor-empties-process-list.md)
- [Traffic from a site to itself fires the alerts on drops](bug-self-demand-fires-drop-alerts.md)
- [The views showed a site's traffic to itself as lost](bug-self-demand-shown-as-lost.md)
- [A self-loop crashed its router](bug-self-loop-crashes-router.md)
- [A shadow cluster took no sample after a site was added](bug-shadow-added-site-stops-samples.md)
- [A migration to classes tripled the traffic of a shadow report](bug-shadow-classes-triple-traffic.md)
- [The shadow report is wrong after a drain](bug-shadow-report-wrong-after-drain.md)
- [`shadow` resumed without an added site](bug-shadow-resumes-without-added-site.md)
- [Shadow with classes never plans](bug-shadow-with-classes-never-plans.md)
- [The floors of idle slices left a link idle](bug-share-floors-idle-a-link.md)
- [Provisioned shares ignored the latency bound](bug-shares-ignore-latency-bound.md)
- [A link of high latency was never lent](bug-shares-never-lend-long-link.md)
- [One shift between slices cost a tenth of a cycle](bug-shift-between-slices-costs-a-tenth.md)
- [A controller's pause of under a cycle was missing from the history](bug-short-controller-pause-fails-throughput.md)
- [Interactive traffic was dropped after a short dip](bug-short-dip-drops-interactive.md)
- [Short-lived series made their pair idle](bug-short-lived-series-idle-their-pair.md)
- [Traffic between recreated series counted twice](bug-recreated-series-count-twice.md)
- [A relay that was briefly short of CPU time ended its slice's loans](bug-short-overload-ends-loans.md)
- [Short timeouts were missing from the history and the replay](bug-short-timeouts-missing-from-verdicts.md)
- [A live `show router` omitted drops beyond the first hop](bug-show-router-omits-transit-loss.md)
- [Simulate crashes with rogue and one way link](bug-simulate-crashes-with-rogue-and-one-way-link.md)
- [Single pairs got under 1% of their demand](bug-single-pairs-starve.md)
- [The router of a site without circuits got no plan](bug-site-without-circuits-gets-no-plan.md)
- [A site without circuits made all grants lapse](bug-site-without-circuits-lapses-all-grants.md)
- [An added site without links or an address blocked all commands](bug-site-without-links-blocks-commands.md)
- [Sites option permutes repetita demands](bug-sites-option-permutes-repetita-demands.md)
- [A slice that lost half of its traffic with a paused router showed the lowest loss](bug-slice-with-stopped-router-looks-healthy.md)
- [A slice without plans lends the share that its last plan needs (partly fixed)](bug-slice-without-controller-lends-needed-share.md)
- [A slow counter reads zero early](bug-slow-counter-reads-zero-early.md)
- [A slow drain missed a retirement](bug-slow-drain-misses-retirement.md)
- [One slow router made a slice's controllers take over in turn](bug-slow-router-alternates-leaders.md)
- [A slow write installed a plan from a time that was already corrected](bug-slow-write-outlasts-clock-correction.md)
- [A clock error of 0.96 s left a slice without plans](bug-small-clock-error-stops-plans.md)
- [Small input faults](bug-small-input-faults.md)
- [The solver needed a writable cache](bug-solver-import-needs-writable-cache.md)
- [A sparse export gets a longer interval](bug-sparse-export-gets-longer-interval.md)
- [Series of rare bursts hid a fall of their pair](bug-sporadic-series-hide-a-fall.md)
- [A series with an irregular collector read as idle](bug-irregular-collector-reads-as-idle.md)
- [Lists of shared-risk groups were misread](bug-srlg-cell-hides-shared-risk.md)
- [Srlg list is garbled](bug-srlg-list-is-garbled.md)
- [Logs copied 7 s apart showed an overload](bug-staggered-copy-false-overload.md)
- [Staggered polls split the matrix](bug-staggered-polls-split-the-matrix.md)
- [Another copy of the cluster directory showed a retired circuit as up](bug-stale-copy-shows-retired-link-up.md)
- [A controller without an added router's address exited](bug-stale-inventory-crashes-nodes.md)
- [A stale price delayed a loan by a minute](bug-stale-price-delays-loan.md)
- [A slow or stalled disk blocked a router](bug-stalled-disk-blocks-router.md)
- [A stalled replica zeroes its pair](bug-stalled-replica-zeroes-pair.md)
- [A standby's fast clock froze its leader's reads](bug-standby-clock-makes-reads-stale.md)
- [`start` crashed on an added router's machine](bug-start-crashes-on-added-router.md)
- [A full disk started no node](bug-start-fails-on-full-disk.md)
- [`start` cut off a router that already ran](bug-start-isolates-router-that-already-runs.md)
- [A starved router that had just started failed the fallback check](bug-starved-start-fails-fallback.md)
- [`status` listed a removed router as unreachable](bug-status-lists-removed-router.md)
- [Status needs a temporary directory](bug-status-needs-temporary-directory.md)
- [SIGTERM to a loading `start` left nodes running](bug-stop-of-loading-supervisor-leaves-nodes.md)
- [A stopped counter keeps its rate for 7 updates (open)](bug-stopped-counter-keeps-its-rate.md)
- [A drain predicted a stopped frozen router on its safe plan](bug-stopped-frozen-router-is-misjudged.md)
- [The page of a stopped cluster missed logs that were collected later](bug-stopped-page-keeps-partial-logs.md)
- [A stopped router overloaded a distant emulated link](bug-stopped-router-overloads-distant-link.md)
- [A stopped series returns with probes](bug-stopped-series-returns-with-probes.md)
- [The alert for a full disk is silent after a controller's restart](bug-store-failing-alert-silent.md)
- [Parallel oversized subscriptions stopped another slice](bug-subscribe-flood-stops-other-slice.md)
- [A superseded command wrote an old selection](bug-superseded-command-writes-stale-selection.md)
- [A supervisor's wrong clock misdated faults](bug-supervisor-clock-misdates-faults.md)
- [A deleted working directory stopped a machine's nodes](bug-supervisor-depends-on-working-directory.md)
- [An unwritable standard error stopped a machine's nodes](bug-supervisor-dies-on-unwritable-stderr.md)
- [A killed supervisor stopped its nodes](bug-supervisor-kill-stops-nodes.md)
- [A surge stopped the loans on its bottleneck](bug-surge-stops-loans.md)
- [A healthy slice returned to its static routing for good](bug-suspension-renews-itself.md)
- [Swaps between two routers of one slice lost a fifth](bug-swap-inside-slice-loses-throughput.md)
- [A sweep hid lost interactive traffic](bug-sweep-hides-interactive-loss.md)
- [A plan of an unloaded deployment failed durability](bug-switched-off-site-fails-durability.md)
- [A switched-off site's BGP policies crossed a drained link](bug-switched-off-site-keeps-bgp-policies.md)
- [`--traffic-interval` multiplied the rates of the other file](bug-traffic-interval-multiplies-other-file.md)
- [Traffic option ignores latency bound](bug-traffic-option-ignores-latency-bound.md)
- [A truncated store kept a node from starting](bug-truncated-store-never-starts.md)
- [Two faults of a counter distort its pair's rate](bug-two-counter-faults-distort-rate.md)
- [Two short bursts idled a link for half a minute](bug-two-short-bursts-idle-link.md)
- [Four unexplained reports of an audit](bug-unexplained-audit-reports.md)
- [A call without a peer address logged a traceback](bug-unknown-peer-raises.md)
- [Going back took an unreachable router as stopped](bug-unreachable-added-router-counts-as-stopped.md)
- [`status` listed a router with an unreadable device as unreachable](bug-unreadable-driver-shown-as-unreachable.md)
- [An unreadable device silenced the lease's alerts](bug-unreadable-driver-silences-lease-alerts.md)
- [An unreadable driver was verified on its last reading](bug-unreadable-driver-verified-as-held.md)
- [An unreadable device without traffic passed the throughput check](bug-unreadable-idle-device-passes-throughput.md)
- [A controller exited when its disk failed just after its start](bug-unreadable-manifest-ends-controller.md)
- [Polls with unrecognized times were summed](bug-unrecognized-times-are-summed.md)
- [Bursts on one link stopped a slice's rerouting on all](bug-unrelated-bursts-stop-rerouting.md)
- [Unrelated commands kept a router without a plan](bug-unrelated-commands-repeat-refusals.md)
- [A policy without flow was announced with an even split](bug-unweighted-policy-is-announced.md)
- [Upgrade adds reverse capacity](bug-upgrade-adds-reverse-capacity.md)
- [An upgraded `start` killed the nodes that it should adopt](bug-upgraded-start-kills-surviving-nodes.md)
- [Upgrades omitted a failed bundle](bug-upgrades-omit-failed-bundle.md)
- [`--upgrades` omits a link that is not full](bug-upgrades-omit-narrow-link.md)
- [Upgrades omits overloaded link](bug-upgrades-omits-overloaded-link.md)
- [`verify` said "held" for what it had excused](bug-verify-excuses-too-much.md)
- [`verify` said "violated" after correct restarts](bug-verify-false-alarms-after-restarts.md)
- [`verify` did not compare a router's weights with its plan](bug-verify-ignores-weights.md)
- [`verify` crashed when retention deleted a segment](bug-verify-traceback-during-rotation.md)
- [A volatile fence released an allowance that a restart resumed](bug-volatile-fence-releases-unsaved-quarantine.md)
- [A volatile slice claimed too little under overload](bug-volatile-slice-claims-too-little.md)
- [Two wrong clocks of five confirmed a wrong time](bug-vote-outlasts-clock-step.md)
- [`web` exited if it was started just after `run`](bug-web-exits-before-run-starts.md)
- [An open page showed an added router as unreachable, and its panel failed](bug-web-ignores-added-nodes.md)
- [A replayer without its disk made every counter jump](bug-wiped-replayer-corrupts-estimate.md)
- [A clock that was behind cut a router off under TLS](bug-wrong-clock-with-certificates.md)
- [A burst of one second kept a limit below its share](bug-short-burst-keeps-planned-limit.md)
- [A `start` whose nodes all failed slowly never exited](bug-slow-second-start-never-exits.md)
- [Routers with a wrong time stopped those with the right one](bug-wrong-time-revokes-routers.md)
