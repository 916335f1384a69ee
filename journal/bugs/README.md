# Bugs

- [An added address bypassed the loopback guard](added-address-bypasses-loopback-guard.md)
- [A circuit that was added to a drained group carried traffic](added-circuit-ignores-group-drain.md)
- [A new circuit ID swapped two members of a bundle](added-id-swaps-bundle-members.md)
- [The first added router changed every route target](added-router-changes-route-targets.md)
- [An added router got a running router's address](added-router-gets-running-routers-address.md)
- [An added router's start read as a rollback](added-router-invents-rollback-step.md)
- [An added router did not start on its own machine](added-router-never-starts.md)
- [An added router had no grants until `finish`](added-router-refuses-grants.md)
- [An added router reopened a drained site](added-router-reopens-drained-site.md)
- [An added site made a harmless recabling fail its check](added-site-refuses-harmless-recabling.md)
- [Nobody inherited from a router that failed together with a neighbour](adjacent-failure-prevents-inheritance.md)
- [All paths of a pair ended at one router](backups-end-at-one-router.md)
- [A flood of calls took a router's links down although each call had a budget](call-budget-never-ends-a-pass.md)
- [An empty switch reported no traffic, and so no loss](empty-switch-reports-no-traffic.md)
- [The guide's driver raised the alert for rate limits](example-driver-fires-rate-limit-alert.md)
- [The guide's driver kept its first capacities, and showed idle links](example-driver-keeps-old-capacities.md)
- [Counters by class made the guide's driver unreadable](example-driver-with-classes-is-unreachable.md)
- [A device with expired policies was shown as admitting traffic](expired-device-is-shown-as-admitting.md)
- [Each change of link state deferred the end of the floor](floor-deadline-slides.md)
- [A frozen slice lends too little](frozen-slice-lends-too-little.md)
- [On a full XFS, a router took no plans despite its reserved space](full-xfs-stops-plans.md)
- [A hung switch attracted traffic for 7.6 s](hung-switch-attracts-transit.md)
- [A device that was behind exported no policer drops](lagging-device-hides-policer-metric.md)
- [gNMI dated a live counter up to 0.25 s too early](live-counter-gets-earlier-timestamp.md)
- [A short read failure misdated cached counters for a minute](read-gap-inflates-cached-rate.md)
- [Relays that had CPU time revoked all loans while their neighbours had none](relay-beside-busy-routers-revokes-loans.md)
- [Removing a link without a signal ended both of its agents](rollback-of-failed-circuit-crashes-routers.md)
- [Routers that swapped all arcs admitted nothing between two plans](swap-stops-routers.md)
- [`undrain --router` lost traffic without a word](undrain-predicts-no-loss.md)
- [`drain --site` waited for traffic that the site may keep](site-drain-waits-for-last-resort.md)
- [A slice with an added site lent nothing](added-site-stops-lending.md)
- [A bundle between two added sites used one member](added-sites-use-one-bundle-member.md)
- [Adding a site crashed a relay](adding-a-site-crashes-relay.md)
- [Adjacent switched-off sites kept their BGP policies](adjacent-offline-sites-keep-bgp-policies.md)
- [Routers that resumed together showed a false overload](adjacent-pauses-false-overload.md)
- [A bit mask of administrative groups was one tag](admin-group-mask-is-one-tag.md)
- [An adopted node's pause started late](adopted-pause-starts-late.md)
- [Agents that restarted together throttled their devices](agent-restart-throttles-device.md)
- [An export without its odd bins got twice its interval](alternate-bins-double-the-interval.md)
- [Two pollers that took turns doubled the traffic](alternating-pollers-double-traffic.md)
- [Ambiguous traffic files were read wrongly](ambiguous-traffic-files.md)
- [Announcer stops after lost connection](announcer-stops-after-lost-connection.md)
- [Api accepts invalid input](api-accepts-invalid-input.md)
- [A process pool could not call 15 functions of the API](api-functions-cannot-be-pickled.md)
- [An iterator of slices committed every slice](api-iterator-commits-every-slice.md)
- [The API planned invalid demands](api-plans-invalid-demands.md)
- [Traffic that left a router with blank rates counted twice](blank-router-counts-moved-traffic-twice.md)
- [Blank row hides falling traffic](blank-row-hides-falling-traffic.md)
- [A controller that blocked its own event loop counted as paused](blocked-controller-counts-as-paused.md)
- [Bulk displaced default on a long path](bulk-displaces-default-on-long-path.md)
- [Bulk was served before default](bulk-served-before-default.md)
- [A returning burst found its allowance given to idle routers](burst-finds-allowance-given-away.md)
- [A bursty series delays its pair](bursty-series-delays-its-pair.md)
- [A busy machine's controller was shown as cut off](busy-machine-shows-controller-cut-off.md)
- [A pause during timer work left no record](busy-router-pause-missing-from-logs.md)
- [Bytes read as bits](bytes-read-as-bits.md)
- [The ports of a cable list became sites](cable-export-ports-become-sites.md)
- [A ramp was not measured behind a driver's cache](cached-counters-miss-a-ramp.md)
- [Cached counters made a headend throttle constant traffic](cached-device-counters-throttle-traffic.md)
- [A driver's cached counters delayed plans for minutes](cached-driver-counters-delay-plans.md)
- [Means of cached counters undid a move of traffic](cached-rates-undo-router-drain.md)
- [A cancelled deployment counted as going back](cancelled-deployment-counts-as-return.md)
- [A cancelled driver call stopped programming for good](cancelled-driver-call-stops-programming.md)
- [A plan without allowance arrived after a migration was cancelled](cancelled-migration-leaves-no-allowance.md)
- [A cancelled migration made the logs unreadable](cancelled-prepare-disables-history.md)
- [A short file of candidates lost its devices](candidates-ignore-device-columns.md)
- [The central baseline ignored traffic classes](central-baseline-ignores-classes.md)
- [The central baseline used paths that no router can encode](central-baseline-ignores-segment-depth.md)
- [A chain of detours was never claimed, or only after minutes](chain-of-detours-is-never-claimed.md)
- [The checker of schedules skipped its check of resumption](checker-skips-resumption.md)
- [A `chown`, or a missing count file, excused a lost write](chown-excuses-lost-write.md)
- [An upgraded router lacked a migration's share files](circuit-change-during-upgrade-stops-routers.md)
- [A migration discarded the rates of cached counters](circuit-command-discards-gnmi-rates.md)
- [A circuit command reversed an open migration](circuit-command-reverts-migration.md)
- [A class's margin and an idle slice's floor added up](class-margin-and-floor-idle-link.md)
- [The margin of a higher class idled a full link](class-margin-idles-link.md)
- [A network with classes carried under 95%](classes-carry-under-95-percent.md)
- [Counters by site broke gNMI in a deployment with classes](classless-counters-break-gnmi.md)
- [Two clock errors of 1.8 s overloaded a link at a fallback](clock-errors-overload-link-at-fallback.md)
- [`simulate` hung once its standard error was closed](closed-stderr-hangs-simulate.md)
- [A cluster without replayers cannot be configured](cluster-without-replayers.md)
- [Cycles under combined faults carry under 95% of central](combined-faults-lose-throughput.md)
- [A commit took away a slice's only controller](commit-skips-leader-with-full-disk.md)
- [`commit` took an expired lease as a new plan](commit-succeeds-after-lease.md)
- [`commit` did not wait for the last slice's plans](commit-succeeds-without-plans.md)
- [`web --compare` called runs with different settings comparable](compare-misses-different-inputs.md)
- [Concatenated segments hid a deletion](concatenated-log-hides-deletion.md)
- [Concurrent drains exceeded the limit of loss](concurrent-drains-exceed-limit.md)
- [Concurrent polls of one controller stopped another slice](concurrent-polls-stop-other-slice.md)
- [`configure` ignored the scenario's shared-risk groups](configure-ignores-changed-groups.md)
- [`configure` gave machines other sites' routers](configure-renumbers-inventory-routers.md)
- [A controller that started on a fast clock stayed down](controller-boot-clock-false-outage.md)
- [A controller's earlier records move by an hour after it followed a wrong clock](controller-follows-wrong-clock-moves-its-history.md)
- [A controller kept a failed command while its only router was down](controller-keeps-record-of-dead-router.md)
- [Controllers left a long link idle](controller-leaves-long-link-idle.md)
- [A controller's outage hid a freeze from a drain](controller-outage-hides-freeze.md)
- [A controller's pause outlasted its supervisor](controller-pause-never-ends.md)
- [A controller's restart and its following of a migration were confused](controller-restart-confused-with-migration.md)
- [A copy of the logs could show a running cluster as stopped](copied-logs-hide-running-nodes.md)
- [A node that was down kept a mistyped address](corrected-address-misses-stopped-node.md)
- [No router admitted traffic after all clocks were set back](corrected-clocks-stop-all-routers.md)
- [A corrected address was ignored](corrected-inventory-ignored.md)
- [A store's corrupt format number stopped its node](corrupt-format-number-stops-node.md)
- [A corrupt store refused every write](corrupt-store-never-writable.md)
- [`status` invented or hid drops on a device with cached counters](counter-ages-invent-device-drops.md)
- [A router that could not start counted as up](crash-loop-shown-as-up.md)
- [A crashed cluster was shown as stopped and healthy](crashed-cluster-shown-healthy.md)
- [`status` named a cut-off leader beside its successor](cut-off-leader-still-reported.md)
- [A cut-off leader's metric said that it led](cut-off-leaders-metric.md)
- [A cut-off standby kept a slice frozen in `status`](cut-off-standby-shows-ended-freeze.md)
- [`verify` skipped every cycle between two log gaps](cycles-between-gaps-unchecked.md)
- [A node with a damaged deployment file exited at every start](damaged-deployment-file-never-repaired.md)
- [A damaged file of the first deployment stopped its node for good](damaged-first-deployment-stops-node.md)
- [A dead leader stayed leader in past states](dead-leader-shown-as-leader.md)
- [A dead switch attracted transit traffic](dead-switch-attracts-traffic.md)
- [The declared minimum of numba failed](declared-minimum-numba-fails.md)
- [A delayed plan stopped a router that had fallen back](delayed-plan-stops-safe-router.md)
- [Deleting the write markers of a running router failed all of its writes](deleted-marker-blocks-all-writes.md)
- [Deployment id depends on cpu](deployment-id-depends-on-cpu.md)
- [A device's own cache biased the estimate](device-cache-biases-estimate.md)
- [A list of all devices was refused as `--routers`](device-export-as-routers.md)
- [Digit groups read as decimals](digit-groups-read-as-decimals.md)
- [Disconnected halves never lent](disconnected-halves-never-lend.md)
- [A displaced command could be confirmed unseen](displaced-holder-confirms-on-three-routers.md)
- [A link that was down and drained was listed only as down](down-link-hides-drain.md)
- [A drain cut off a site that sent through a drained router](drain-beside-drained-relay-cuts-off-site.md)
- [A drain beside a frozen slice lost more than it predicted](drain-beside-frozen-slice-exceeds-limit.md)
- [A drain beside a prepared migration cut a site off](drain-beside-prepared-migration-cuts-site.md)
- [`drain` crashed during a migration that adds a bundle](drain-crashes-during-migration.md)
- [The guard expected new plans on a router with a full disk](drain-ignores-router-with-full-disk.md)
- [A drain left a pair only a path above the segment depth](drain-ignores-segment-depth.md)
- [The guard expected loans during an outage of share messages](drain-ignores-share-outage.md)
- [A drain ignored the traffic of a router that it could not reach](drain-ignores-unreachable-routers-traffic.md)
- [The links of a drained site were never lent](drain-loses-traffic-beside-idle-link.md)
- [A drain ignores a frozen plan after two faults](drain-misses-frozen-plan-after-two-faults.md)
- [A drain passed to another circuit](drain-passes-to-another-circuit.md)
- [An undrain's delayed plan undid a confirmed drain](drain-returns-before-undrain-plan.md)
- [`drain` skipped a drained site that still sent traffic](drain-skips-live-drained-site.md)
- [A partly drained bundle at 98% was shown at 49%](drained-capacity-in-utilization.md)
- [`verify` said that throughput held at 61%, beside a drained exit router](drained-exit-hides-throughput-miss.md)
- [A drained member of a bundle kept its traffic](drained-member-is-not-given-to-driver.md)
- [Drains that reached no common router did not see each other](drains-without-a-common-router.md)
- [A drifting poller inflated the peak](drifting-polls-inflate-peak.md)
- [A cluster with drivers was judged on the scenario's traffic](driver-cluster-verified-on-scenario-traffic.md)
- [One error of a driver stopped a router's writes for good](driver-error-stops-plan-writes.md)
- [A driver's repair of 0.4 s counted as an overload](driver-first-second-counts-as-overload.md)
- [Short link failures were missing from the history](driver-link-failure-missing-from-history.md)
- [Throughput was judged on a driver's mean traffic](driver-mean-traffic-wrong-verdict.md)
- [`verify` exempted two seconds of a driver's overload](driver-overload-exempt-for-two-seconds.md)
- [A driver's policer drops were not exported](driver-policer-drops-not-exported.md)
- [`status` showed no delivered traffic with drivers](driver-status-shows-no-delivery.md)
- [`--dry-run` missed a refusal](dry-run-misses-refusal.md)
- [Duplex rows read as directions](duplex-rows-read-as-directions.md)
- [`shares dynamic` accepted a partly upgraded cluster](dynamic-shares-during-upgrade.md)
- [An earlier `circuit` command overtook a later one](earlier-circuit-command-overtakes.md)
- [An earlier `circuit` command reversed a later one](earlier-circuit-command-reverses-later-one.md)
- [An earlier command reversed a later one](earlier-command-reverses-later-one.md)
- [A controller's log that was copied early shows a kill](early-copy-shows-controller-kill.md)
- [Two wrong clocks at a staggered first start split the network](early-wrong-clocks-split-network.md)
- [An awaited echo waited for seconds, since its origin was unreachable](echo-of-unreachable-router-waits.md)
- [Concatenated, commented and rewritten exports are misread](edited-exports-are-misread.md)
- [An empty disk and an early clock looked like a first start](empty-disk-with-early-clock-admits.md)
- [A stream without a message kept a paused router alive](empty-stream-keeps-paused-router-alive.md)
- [Emulated links lag behind the policies](emulated-flows-lag-policies.md)
- [A restored store brought an ended drain back into the logs](ended-drain-returns-in-logs.md)
- [Ended drains slowed every command](ended-drains-slow-every-command.md)
- [An enforced drain dropped the traffic of its last resort](enforced-drain-drops-last-resort.md)
- [Equal readings stopped the price rounds](equal-readings-stop-pricing.md)
- [Estimates lagged behind a gradual shift](estimate-lags-gradual-shift.md)
- [A partition into halves ended all loans](even-partition-stops-loans.md)
- [`events` merged separate incidents](events-merges-separate-incidents.md)
- [`events` omitted the commands before cycle 0](events-omits-commands-before-cycle-0.md)
- [With the guide's driver, every command predicted no loss](example-driver-disables-loss-check.md)
- [A killed command's proposal hides the loss of a freeze](excessive-proposal-hides-freeze-loss.md)
- [A meter with two bands blocked the agent](existing-meter-blocks-programming.md)
- [A refused certificate was not named](expired-certificate-is-not-named.md)
- [A drain did not count the loss of an expired frozen plan](expired-frozen-plan-is-unchecked.md)
- [An expired generation could name the routers of other slices](expired-generation-names-other-slices.md)
- [A failback counts traffic twice](failback-counts-traffic-twice.md)
- [A repeated drain that failed let a returning router use the link](failed-drain-cancels-enforcement.md)
- [A failed `fsync` replaced the acknowledged plan](failed-fsync-causes-quarantine.md)
- [A disk that failed each fsync stopped a router's start](failing-fsync-stops-start.md)
- [A failover to a counter with a slower collector read as idle](failover-to-slow-collector-reads-as-idle.md)
- [A member's failure overloaded its bundle behind a paused router](failure-behind-paused-router.md)
- [The failure of a 1 Mbps link was charged 7,007 Gb and 271 s](failure-charged-with-traffic-changes.md)
- [The fall of a fully served pair caused no replan](fall-causes-no-replan.md)
- [A clock step or a restore removed the fallback's deadline](fallback-check-has-no-deadline.md)
- [A fallback sent traffic back to a drained router](fallback-reverses-router-drain.md)
- [A router that started on a fast clock kept later traffic and link signals](fast-clock-applies-conditions-early.md)
- [One fast clock reordered later commands](fast-clock-reorders-later-commands.md)
- [A fault or a freeze hid the loss of a drain](fault-hides-loss-of-drain.md)
- [A faulty controller hurt another slice during a migration](faulty-controller-hurts-other-slice-in-migration.md)
- [`finish` did not wait for an added router](finish-omits-added-router.md)
- [A flood took the margin of interactive traffic](flood-takes-interactive-margin.md)
- [A floor's lease outlasted the bound of a share outage](floor-lease-outlasts-outage.md)
- [A switch that lost its flows was never programmed again](flushed-switch-is-never-reprogrammed.md)
- [A router started with another node's certificate](foreign-certificate-is-accepted.md)
- [One fence stopped another slice](foreign-generation-stops-other-slice.md)
- [One controller's Gets stopped another slice's telemetry](foreign-gets-stop-gnmi-reads.md)
- [A forgotten generation stopped healthy routers](forgotten-generation-stops-routers.md)
- [The fork server's exit counted as every node's](fork-server-exit-invents-restarts.md)
- [Fragments leave their connection's path on Open vSwitch (open)](fragments-take-another-path.md)
- [A stream hung after a reset that followed unread frames](frame-stream-hangs-after-reset.md)
- [A freeze behind a router's drain lost 38% of the traffic](freeze-after-router-drain-loses-traffic.md)
- [A freeze beside a stopped sibling lost traffic after that router's return](freeze-beside-stopped-sibling-loses-traffic.md)
- [Any freeze blocked the return from a migration](freeze-blocks-cancelling-a-migration.md)
- [The freeze check skipped the first plan after every restart](freeze-check-skips-restarts.md)
- [`freeze` was confirmed although the controller went on planning](freeze-confirmed-behind-partition.md)
- [A freeze was confirmed beside a second leader](freeze-confirmed-beside-second-leader.md)
- [A freeze during a commit cut off a site](freeze-during-commit-cuts-off-site.md)
- [A freeze during a router's restart ended a loan](freeze-during-router-restart-ends-loans.md)
- [A freeze failed beside a site that was switched off](freeze-fails-beside-switched-off-site.md)
- [A freeze inside a paused commit passed both checks](freeze-inside-paused-commit.md)
- [A frozen controller renewed an expired plan over a drained link](freeze-revives-plan-over-drained-link.md)
- [A freeze beside a stopped router loses traffic that it did not predict](freeze-takes-allowance-from-siblings.md)
- [A frozen slice's BGP policies crossed a drained link](frozen-drain-keeps-bgp-policies.md)
- [A frozen router's candidate paths changed when its controller restarted](frozen-interim-paths-change.md)
- [A frozen plan could not be renewed under a lower segment depth](frozen-plan-exceeds-new-depth.md)
- [A frozen plan without classes ignored a class's exclusion](frozen-plan-ignores-class-exclusion.md)
- [A revoked router of a frozen slice got other paths](frozen-router-gets-other-paths.md)
- [A frozen router got paths over retired circuits](frozen-router-gets-retired-paths.md)
- [A frozen router returned to paths over a drained link](frozen-router-returns-to-drained-link.md)
- [A frozen slice renewed empty or reduced allowances](frozen-slice-keeps-reduced-allowances.md)
- [A frozen slice stayed on its safe plans](frozen-slice-never-planned-again.md)
- [A frozen slice sent nothing to a site that had returned](frozen-slice-omits-returned-site.md)
- [A full disk and a stopped router left a slice without plans](full-disk-loses-vote.md)
- [An idle router that gets no plans keeps a link idle](full-disk-on-idle-router-idles-link.md)
- [A router with a full disk kept ever more share reserved](full-disk-router-leaks-reservations.md)
- [A node exited if it could not open its store for writing](full-disk-without-store-exits.md)
- [A full link sent traffic to a drained router](full-link-sends-traffic-to-drained-router.md)
- [A controller's full disk blocked every migration](full-standby-disk-blocks-migration.md)
- [A future-dated read halved an estimate for minutes](future-dated-read-corrupts-estimate.md)
- [One late read made cached counters count as live](gap-in-polls-makes-cached-counters-live.md)
- [A generation could have the ID of another slice's election](generation-id-of-another-slice.md)
- [A counter for an added site voids a gNMI response](gnmi-added-site-voids-response.md)
- [Cached gNMI counters had wrong rates after a controller's start](gnmi-cache-after-controller-start.md)
- [With gNMI, an idle router keeps its forecast](gnmi-idle-router-keeps-forecast.md)
- [A gNMI cache of over 30 s reads as idle](gnmi-long-cache-reads-as-idle.md)
- [A gNMI outage renews leases](gnmi-outage-renews-leases.md)
- [gNMI refuses an advertised model](gnmi-refuses-advertised-model.md)
- [A starting controller planned an idle pair at its forecast](gnmi-restart-plans-idle-pair.md)
- [With gNMI, a stopped pair keeps its capacity](gnmi-stopped-pair-keeps-capacity.md)
- [Going back ignored the limit on loss](going-back-skips-loss-limit.md)
- [Edges of undirected graphs lost their direction](graph-edges-lose-direction.md)
- [An earlier version failed obscurely on a later store](group-drain-prevents-downgrade.md)
- [A group of routers that starts with one clock error uses it](group-starts-with-wrong-clock.md)
- [A guaranteed pair overflowed onto a route with two full links](guarantee-overflows-onto-full-links.md)
- [The guard ignored the limit of paths per policy](guard-ignores-path-limit.md)
- [A heal overlooked a revoked router whose own heal was in flight](heal-overlooks-heal-in-flight.md)
- [A heal stopped the routers on both sides of a cut](heal-revokes-both-sides.md)
- [A healthy relay counted as late](healthy-relay-counts-as-late.md)
- [A running router stopped counting its traffic](healthy-router-stops-counting.md)
- [A healthy slice lost traffic at its policer on Open vSwitch](healthy-switch-fires-policer-alert.md)
- [A held pair is planned as idle](held-pair-is-planned-as-idle.md)
- [The history omitted one-way cuts, late nodes and delays at a start](history-omits-cuts-and-late-nodes.md)
- [A host name bound only loopback](host-name-binds-only-loopback.md)
- [A device whose reads hung counted as idle](hung-driver-read-counts-as-idle.md)
- [A controller was shown as cut off while its routers were down](idle-controller-shown-as-cut-off.md)
- [Idle routers kept 5 to 10% of a full link each](idle-routers-keep-allowances.md)
- [Rates with binary prefixes were refused](iec-rate-units-are-refused.md)
- [`import` omitted a live circuit, and a router's rows](import-omits-live-rows.md)
- [Import utilization samples one cycle](import-utilization-samples-one-cycle.md)
- [Import vary drops classes](import-vary-drops-classes.md)
- [A local user could answer in a stopped node's name](impostor-on-stopped-port.md)
- [A restarted controller announced a path over a drained link](inherited-policies-ignore-drains.md)
- [Inserting a site cut off its neighbour](inserted-site-cuts-off-neighbour.md)
- [A router erased an intact store](intact-store-is-erased.md)
- [Interactive traffic above a link's capacity stopped its loans](interactive-at-capacity-stops-loans.md)
- [The margins of a borrower and a lender idle a link](interactive-borrower-and-lender-idle-link.md)
- [Constant interactive traffic was dropped beside its own slice's bulk](interactive-dropped-beside-own-bulk.md)
- [Interactive traffic claimed no detour for its excess](interactive-excess-claims-no-detour.md)
- [Interactive headroom idled a link](interactive-headroom-idles-link.md)
- [A slice with far too much interactive traffic counted as faulty](interactive-overload-counts-as-faulty.md)
- [Interactive traffic took a link that another class needed](interactive-takes-needed-link.md)
- [An interim plan sent interactive traffic on a path of 80 ms](interim-plan-ignores-latency-bound.md)
- [An interim plan had the lease of the next cycle](interim-plan-of-next-cycle.md)
- [An invalid write marker decided the durability verdict](invalid-marker-excuses-lost-plan.md)
- [One invalid field lost all advertisements of an update](invalid-update-loses-advertisements.md)
- [A series with an irregular collector read as idle](irregular-collector-reads-as-idle.md)
- [A starting neighbour opened its link to a revoked router's device](joint-start-opens-link-to-revoked-device.md)
- [`--json` printed no result](json-prints-no-result.md)
- [A command that was killed long ago blocked the next for 15 s](killed-command-blocks-after-15-seconds.md)
- [A node was restarted before its predecessor had released the lock](killed-node-still-holds-its-lock.md)
- [Repeating a killed `prepare` left its proposals set](killed-prepare-keeps-proposals.md)
- [The last slice could not borrow](last-slice-cannot-borrow.md)
- [One late grant stopped all loans for 18 to 26 s](late-grant-stops-loans.md)
- [Late link state made hundreds of routers write cuts](late-link-state-makes-most-routers-write-cuts.md)
- [An emulated flow expired although its headend had extended the lease](late-renewal-waits-for-its-round.md)
- [A short pause during a start set a router's clock back](late-response-sets-clock-back.md)
- [A router counted as up before its first start](late-router-shown-as-up.md)
- [Late updates hid a new counter](late-updates-hide-new-counter.md)
- [Latency bound after a member's failure](latency-bound-after-member-failure.md)
- [The latency bound cost up to 17% of central](latency-bound-costs-throughput.md)
- [A latency rule discarded the only candidate of a bundle](latency-rule-discards-fast-candidate.md)
- [A later drain sent traffic back to a drained router](later-drain-reuses-drained-router.md)
- [One empty router renewed every lease without telemetry](leases-renewed-without-telemetry.md)
- [A leftover lineage file blocked a rerun](leftover-lineage-blocks-rerun.md)
- [A large lender's margin idled 7% of a link](lender-margin-idles-link.md)
- [A lender trusted prices that a late relay had not agreed to](lender-trusts-prices-of-late-relay.md)
- [A lender without short readings lost its bursts](lender-without-short-readings-loses-bursts.md)
- [A slice lent its share for a detour that it may not use](lends-for-a-detour-above-the-depth.md)
- [A link between two dead routers was shown as up](link-between-dead-routers-up.md)
- [`import` kept disabled circuits, and refused files that 0.6.0 read](link-columns-lose-comments.md)
- [A live `status` omitted the traffic of a router that was down](live-status-omits-down-router.md)
- [A loan expired before a slow device had replaced its policies](loan-expiry-ignores-expiry-lead.md)
- [A loan was never returned](loan-is-never-returned.md)
- [The logs ended five cycles after half of the nodes did](logs-cut-when-half-is-down.md)
- [Three tests of access failed now and then](lone-router-test-races-with-cycle-0.md)
- [Loans lapsed between the readings of a long cycle](long-cycles-lapse-loans.md)
- [A long host name stopped the routers](long-host-name-stops-routers.md)
- [A long pair kept other slices off several links](long-pair-blocks-other-slices.md)
- [One fence with a long list of revoked routers stopped every slice](long-revocation-list-stops-all-slices.md)
- [A router without its store stayed empty for a cycle too long](lost-store-counts-lease-from-end-of-start.md)
- [The loss of every running router's store reversed a migration](lost-stores-forget-migration.md)
- [A migration to a lower depth predicted a frozen plan with its long paths](lower-depth-ignores-frozen-paths.md)
- [The lowest peak ignored drains](lowest-peak-ignores-drains.md)
- [Lowest peak misses small link](lowest-peak-misses-small-link.md)
- [Megabytes read as bytes](megabytes-read-as-bytes.md)
- [A router with a valid plan admitted nothing for 12 s behind a large cut](member-held-behind-a-large-cut.md)
- [The central baseline carried the traffic of stopped routers](merged-states-raise-baseline.md)
- [`chown`, `chmod` or a hard link cost a router its plan](metadata-change-discards-plan.md)
- [A migration silently removed a circuit from its group](migration-drops-circuit-from-group.md)
- [A migration could escape the check of its loss](migration-escapes-loss-check.md)
- [A migration reversed later changes of circuits](migration-replaces-added-circuit.md)
- [A migration to a deployment without classes predicted a loss](migration-without-classes-predicts-loss.md)
- [A minority stayed on the floor for 14 s beside single stopped routers](minority-waits-for-single-router.md)
- [Missed scrapes delayed a pair's rate by 27 scrapes](missed-scrapes-delay-a-fall.md)
- [A router committed beside a slice that was not prepared](missed-step-of-another-slice.md)
- [One load of NaN hid every measured overload](missing-link-load-hides-overload.md)
- [One missing link reading hid a router](missing-reading-hides-router.md)
- [One missing reading silenced the policer alert for good](missing-reading-silences-policer-alert.md)
- [A missing and an unresponsive router left the others no share](missing-report-leaves-no-share.md)
- [A mistyped host name ended other nodes](mistyped-host-crashes-other-nodes.md)
- [Routers got over 60 plans in a cycle](more-than-60-plans-per-cycle.md)
- [A store that was moved back resumed an old plan](moved-back-store-resumes-old-plan.md)
- [A moved circuit made the logs unreadable](moved-circuit-disables-history.md)
- [A surviving node with a moved data directory kept running](moved-data-directory-leaves-node-running.md)
- [A moved node that had outlived its supervisor kept running](moved-orphan-keeps-running.md)
- [One router was added to itself](named-router-is-added-to-itself.md)
- [A router's list of neighbours could lag a migration step](neighbours-lag-migration-step.md)
- [An added circuit could not be drained before the last commit](new-circuit-cannot-be-drained.md)
- [A new cluster took the commands of an old one](new-cluster-inherits-old-commands.md)
- [A new cluster ran the old cluster's deployment](new-cluster-runs-old-clusters-deployment.md)
- [A frozen controller reported "not frozen" just after a start](new-controller-reports-no-freeze.md)
- [A new gNMI cache reads as repeated stops](new-gnmi-cache-reads-as-stop.md)
- [A shift of 11% lost 5.7% and caused no replan](no-replan-below-12-percent.md)
- [No standby took over during a telemetry outage](no-takeover-without-telemetry.md)
- [A node's crash was not logged as JSON](node-crash-is-not-logged-as-json.md)
- [An unreachable router's old plan got a newer LOCAL_PREF](old-plan-gets-new-local-pref.md)
- [Two short restarts appeared as one outage of 329 cycles](old-restart-spans-retained-logs.md)
- [One flipped bit raised an estimate fivefold](one-bad-read-corrupts-estimate.md)
- [One burst stopped a slice's loans](one-burst-stops-loans.md)
- [One caller could hold all calls of a router](one-caller-exhausts-calls.md)
- [Two excuses of `verify` applied beyond their reasons](one-clock-offset-excuses-a-whole-run.md)
- [One down row doubles every link](one-down-row-doubles-every-link.md)
- [One faulty request locked every later controller out](one-fence-locks-out-controllers.md)
- [One node that could not start blocked its machine](one-node-blocks-machine-start.md)
- [One refusing router blocked every command](one-refusing-router-blocks-commands.md)
- [A router could lower the baseline by keeping a link down](one-sided-timeout-lowers-baseline.md)
- [A clock error of 1.8 s at a first start stopped loans](one-wrong-clock-stops-loans.md)
- [One router's wrong clock shifts its controller's](one-wrong-router-shifts-controller-clock.md)
- [An open migration stopped the loans of links whose shares it changes](open-migration-stops-loans.md)
- [An overloaded slice with classes carried 87 to 95% of the maximum](overloaded-classes-lose-throughput.md)
- [A flood of one small site stopped rerouting everywhere](overloaded-stub-stops-rerouting.md)
- [A plan with millions of paths stalled a router](oversized-plan-stalls-router.md)
- [A plan with millions of paths stopped transit traffic](oversized-plan-stops-transit.md)
- [The switch closed the idle programming connection](ovs-idle-connection-is-closed.md)
- [Link signals stopped after an overflow of notifications](ovs-link-signal-stops-after-overflow.md)
- [A bridge without OpenFlow 1.4 gave an obscure error](ovs-openflow-version-is-not-named.md)
- [`status` invented losses on a packet network](packet-run-status-invents-losses.md)
- [The address 127.0.0.010 meant 127.0.0.8](padded-address-is-read-as-octal.md)
- [Views counted the traffic of a failed router twice, and that of a failed site not at all](page-counts-moved-traffic-as-lost.md)
- [The page kept replaced certificates](page-keeps-replaced-certificates.md)
- [Nine faults of the web page](page-selections.md)
- [`commit --slice` was checked as the whole migration](partial-commit-is-unchecked.md)
- [No check covered the end of only some faults](partial-recovery-is-unchecked.md)
- [Past states used the old capacity during a migration](past-capacity-in-open-migration.md)
- [Past states had no leader after a cut-off leader returned](past-state-loses-returning-leader.md)
- [Past states lacked a leader after a contested election, and a controller beside cut-off routers](past-state-misjudges-controllers.md)
- [The limit of 16 paths lost throughput](path-limit-loses-throughput.md)
- [A pause that no neighbour could see was ignored](pause-behind-paused-routers-unlogged.md)
- [A pause during a drain failed the fallback check](pause-during-drain-fails-fallback.md)
- [A paused borrower used a revoked loan across a heal](paused-borrower-outlasts-heal-delay.md)
- [A node that was paused at its start outlived `run`](paused-node-outlives-run.md)
- [A paused router counts traffic](paused-router-counts-traffic.md)
- [A paused router kept its links to routers on its own host](paused-router-on-same-host-keeps-links.md)
- [A paused router was also listed as failures of its links](paused-router-shown-as-link-failure.md)
- [The bins of periodic traffic were summed](periodic-bins-are-summed.md)
- [A periodic burst loses to another slice's overload (open)](periodic-burst-loses-to-flood.md)
- [Plan below bound under overload](plan-below-bound-under-overload.md)
- [A soft ceiling was exceeded although the traffic fit](plan-exceeds-soft-ceiling-that-fits.md)
- [Plan leaves long backup link idle](plan-leaves-long-backup-link-idle.md)
- [`plan CLUSTER` omitted the traffic of an isolated site](plan-omits-traffic-of-isolated-site.md)
- [`plan` predicted less traffic than controllers carry](plan-predicts-less-than-controllers.md)
- [`plan` selected its matrix by traffic that uses no link](plan-selects-matrix-by-self-demand.md)
- [`plan` carried the traffic of a site without a router in service](plan-sends-traffic-of-drained-routers.md)
- [Plan with classes drops traffic that fits](plan-with-classes-drops-traffic-that-fits.md)
- [A policy with dotted circuit IDs was refused](policy-line-with-dots-is-refused.md)
- [A slow disk delayed the leader's heartbeats](polls-wait-for-writes.md)
- [A power loss after a copy of the cluster's directory kept its routers from restarting](power-loss-after-copy.md)
- [A power loss emptied the inventory](power-loss-empties-inventory.md)
- [A backup from before an upgrade resumed an old plan](pre-upgrade-backup-resumes-old-plan.md)
- [The guard ignored inherited allowances](prediction-ignores-inherited-allowance.md)
- [`prepare` reversed a later change of tags, groups or latency](prepare-reverses-later-site-tags.md)
- [`prepare` skipped its check after a `circuit add`](prepare-skips-loss-check.md)
- [The check of a migration omitted the shares of a prepared slice](prepared-shares-are-unchecked.md)
- [`events` listed an outage of a site that was only prepared](prepared-site-shown-as-down.md)
- [Protecting long pairs lost a tenth of the throughput](protected-fraction-loses-throughput.md)
- [`provision --from` moved circuit IDs to other links](provision-from-mismatches-circuits.md)
- [`provision --from` reset the segment depth](provision-from-resets-segment-depth.md)
- [Provision imports the working directory](provision-imports-working-directory.md)
- [`provision --from` changed a capacity without a message](provision-resizes-circuit-silently.md)
- [`provision --from` restored a circuit without a message](provision-restores-circuit-silently.md)
- [A router kept a wrong clock beside a neighbour that was still starting](provisional-clock-ignores-starting-neighbours.md)
- [One caller's unread requests locked out another slice's controller](queued-calls-lock-out-controller.md)
- [A log that lost events was marked complete](queued-events-lost-without-gap.md)
- [Queued polls stalled the leader when its routers returned](queued-polls-stall-the-leader.md)
- [A random network with classes and a shift carries 93% of central](random-network-12103.md)
- [One failed read discarded an intact store](read-error-discards-store.md)
- [A read error counted as a configuration error](read-error-exits-as-configuration-error.md)
- [A negative or NaN offset raised an internal error](read-offset-not-a-number.md)
- [A read-only disk stopped a node's start](read-only-disk-stops-start.md)
- [A circuit that was added again lost its drain](readded-circuit-loses-its-drain.md)
- [A router that was added to another slice refused its controller](readded-router-refuses-its-controller.md)
- [Reading noise recalled all loans](reading-noise-recalls-all-loans.md)
- [Link readings differed from the replay in cycles with faults](readings-differ-from-replay.md)
- [A rebooted router admitted nothing beside two silent neighbours](reboot-beside-silent-neighbours.md)
- [A site whose bundles were all replaced never returned](recabled-site-never-returns.md)
- [Sites with only inbound links kept a slice from electing a leader](receive-only-site-prevents-leader.md)
- [Traffic between recreated series counted twice](recreated-series-count-twice.md)
- [`verify --reference` failed runs of processes that had no bug](reference-fails-every-process-run.md)
- [`verify --reference` held for processes whose other slices lost traffic](reference-hides-lost-traffic.md)
- [A refitted allowance crashed a controller](refitted-allowance-crashes-controller.md)
- [A refused migration made the logs unreadable](refused-prepare-disables-history.md)
- [A refused `migrate` was logged](refused-prepare-is-logged.md)
- [A refused `shares dynamic` exited as failed](refused-shares-dynamic-exits-as-failed.md)
- [Relayed votes set a clock 0.09 s outside the tolerance](relayed-votes-misplace-first-clock.md)
- [A router that restarted without its driver kept that driver's traffic](removed-driver-keeps-its-traffic.md)
- [A removed series returns](removed-series-returns.md)
- [Going back left a removed site's policies in GoBGP](removed-site-keeps-bgp-policies.md)
- [Reordered parallel links swapped a drain](reordered-parallel-links-swap-drain.md)
- [A drain loses traffic for minutes, because no relay asks for the loan](repair-counts-on-ungranted-shares.md)
- [`prepare` could not repair mirrors that lacked an address](repair-omits-added-address.md)
- [A repeated `shares dynamic` ended all loans for 4 to 6 s](repeated-dynamic-command-ends-loans.md)
- [A repeated `freeze` ended a slice's loans](repeated-freeze-ends-loans.md)
- [A repeated `freeze` reset the plan's age in a live `status`](repeated-freeze-resets-plan-age.md)
- [A campaign loop held another slice's healed links down](repeated-generations-hold-other-slice-down.md)
- [A repeated `shares static` put a restarted router back on the floor](repeated-static-command-restores-floor.md)
- [A replaced machine's missing log caused violations](replaced-machine-false-violations.md)
- [A local user could replay captured tokens](replayable-tokens.md)
- [Replayed shares diverged from those of whole routers](replayed-shares-diverge.md)
- [A replayer's fast clock delayed a move of traffic by an hour](replayer-clock-delays-ingress-move.md)
- [A replayer kept the wrong clock of its start](replayer-keeps-wrong-clock.md)
- [The history had traffic and failures that no router received](replayer-outage-invents-traffic.md)
- [A replayer's restart recomputed the cluster's whole age](replayer-restart-replays-whole-history.md)
- [Replicas without a replica label count twice](replicas-without-label-count-twice.md)
- [`report` held the traffic of all cycles in memory](report-memory-grows-per-cycle.md)
- [The report miscounted the traffic of failed routers with a driver](report-miscounts-failed-drivers.md)
- [Parallel oversized requests stopped another slice](request-flood-stops-other-slice.md)
- [A rerun deleted the user's files](rerun-deletes-user-files.md)
- [A rerun overwrote an edited scenario in a run of 0.4.0](rerun-overwrites-edited-scenario-of-release-4.md)
- [A reserve for bursts idled links that another slice needed](reserve-idles-links-in-series.md)
- [Replicas counted twice after a reset](reset-counts-replicas-twice.md)
- [A reset of a slow counter idles its pair](reset-of-slow-counter-idles-pair.md)
- [A resize and a concurrent drain lost 30%](resize-beside-drain-unchecked.md)
- [The resize of a failed link was not checked for its heal](resize-of-failed-link-is-unchecked.md)
- [Traffic above a circuit's old capacity is omitted](resized-circuit-traffic-omitted.md)
- [A restart ended the loans of a frozen slice](restart-ends-loans-of-frozen-slice.md)
- [A restarted router was exempt for as long as its links stayed down](restart-exemption-has-no-limit.md)
- [A restarted controller planned for the last cycle's traffic](restart-plans-for-past-traffic.md)
- [Rate limits were counted on links that their traffic could not reach](restart-races-with-revocation.md)
- [A restart repeated a quarantine that had ended](restart-repeats-ended-quarantine.md)
- [A failed member with unequal directions was advertised as up](restart-revives-asymmetric-member.md)
- [A failed member was advertised as up after both of its routers restarted](restart-revives-failed-member.md)
- [A lost reading after a restart stopped a slice's loans](restart-with-lost-reading-stops-loans.md)
- [Restart with standby withdraws policies](restart-with-standby-withdraws-policies.md)
- [A restarted controller withdrew the policies that drop excluded traffic](restart-withdraws-drop-policies.md)
- [A restarted owner polices borrowed traffic (open)](restarted-owner-polices-loans.md)
- [The check of a drain believed a restarted router's zero traffic](restarted-router-hides-its-traffic.md)
- [A restore left routers on two deployments](restore-splits-cluster-between-deployments.md)
- [A restore stopped another slice's routers, which had restarted long before](restore-stops-routers-that-restarted-earlier.md)
- [A restored circuit lost its exclusion](restored-circuit-loses-its-exclusion.md)
- [An operator's directory from before a migration could not drain](restored-directory-cannot-drain.md)
- [A migration from a restored directory reversed a retirement](restored-directory-reverses-retirement.md)
- [A restored disk image resumed an old plan](restored-image-resumes-old-plan.md)
- [A controller with a restored inventory exited at every start](restored-inventory-lacks-added-site.md)
- [A restored log turned four healthy cycles into an outage](restored-machine-invents-controller-outage.md)
- [A resume accepts a partial result](resume-accepts-partial-result.md)
- [A resume counts its start as loss](resume-counts-startup-as-loss.md)
- [Resumed neighbours set a starting router's clock back by 15 s](resumed-neighbours-vote-with-stopped-clocks.md)
- [Deleted log segments took a driver, a fallback and a takeover with them](retention-forgets-driver.md)
- [`circuit retire` cut off a drained site while its router restarted](retire-cuts-off-restarting-site.md)
- [A retirement cut off a small site of a frozen slice](retire-cuts-off-site-beside-frozen-slice.md)
- [A retirement loses more than it predicts](retire-loses-more-than-predicted.md)
- [A retirement moved traffic before its detour had loans](retire-precedes-its-loans.md)
- [A retirement read as 250% on an emulated link](retire-reports-false-overload.md)
- [Retired circuits kept a rebooted router in quarantine](retired-circuits-quarantine-rebooted-router.md)
- [A retired member kept a cut-off router from being revoked](retired-member-blocks-revocation.md)
- [A retired router kept half of its site's forecast](retired-router-halves-site-forecast.md)
- [A retired site keeps the shares static for good](retired-site-blocks-dynamic-shares.md)
- [A second attempt at a migration reversed a retirement](retried-migration-reverses-retirement.md)
- [A recovering replica made its pair idle](returning-replica-zeroes-pair.md)
- [A router that a drain had skipped returned to the link](returning-site-uses-drained-link.md)
- [A drain that was reversed during its wait reported success](reversed-drain-reports-success.md)
- [A revocation on a cut that was younger than one flooding time](revocation-during-a-heal.md)
- [A revocation waited 14 s for a region that was cut off](revocation-waits-for-cut-region.md)
- [A router that was revoked without telemetry stayed empty](revoked-during-telemetry-outage.md)
- [A revoked router and a member used the same allowance after a heal](revoked-router-shares-link-after-heal.md)
- [A revoked router was on its plan in past states](revoked-router-shown-on-its-plan.md)
- [A revoked router admits nothing while no controller runs](revoked-router-waits-without-controller.md)
- [A revoked router with a full disk admitted nothing for a lease](revoked-router-with-full-disk.md)
- [A rise and an equal fall look like a corrupt read](rise-and-equal-fall-is-retracted.md)
- [Root's commands refused the 0.6.0 nodes of another user](root-cannot-drain-released-nodes.md)
- [A router's drain was confirmed although its device never got it](router-drain-confirmed-without-device.md)
- [A router's drain left a loss for five minutes](router-drain-leaves-lasting-loss.md)
- [A router did not start if no node had a copy of its own file](router-file-without-copy.md)
- [A router's restart made `prepare` fail as refused](router-restart-refuses-migration.md)
- [A lender with repeated steps stayed at its minimum](sawtooth-lender-stays-at-minimum.md)
- [A gap in scrapes distorts a slow counter](scrape-gap-distorts-slow-counter.md)
- [Scrapes of `/metrics` could take a router's whole event loop](scrapes-take-whole-event-loop.md)
- [A long second detour was never claimed](second-detour-is-never-claimed.md)
- [A second operator's directory kept a mistyped address](second-directory-keeps-mistyped-address.md)
- [A second operator's directory kept the old deployment](second-directory-keeps-old-deployment.md)
- [A router's second stall in a cycle had no timeout](second-outage-has-no-timeout.md)
- [A rarely active router replaced another](second-router-is-read-as-retry.md)
- [A second `start` restarted the first one's nodes after its stop](second-start-restarts-stopped-machine.md)
- [A second `start` emptied the process list](second-supervisor-empties-process-list.md)
- [Traffic from a site to itself fires the alerts on drops](self-demand-fires-drop-alerts.md)
- [The views showed a site's traffic to itself as lost](self-demand-shown-as-lost.md)
- [A self-loop crashed its router](self-loop-crashes-router.md)
- [A resumed shadow cluster did not say that it ran another topology](shadow-accepts-replaced-topology.md)
- [A shadow cluster took no sample after a site was added](shadow-added-site-stops-samples.md)
- [The baseline of `shadow` delivered to a drained router](shadow-baseline-uses-drained-router.md)
- [A shadow cluster could not go back from an added site](shadow-cannot-remove-added-site.md)
- [A migration to classes tripled the traffic of a shadow report](shadow-classes-triple-traffic.md)
- [`shadow` took two flow exporters for copies](shadow-exporter-label-halves-traffic.md)
- [`shadow` omitted the traffic of a site whose routers were all drained](shadow-omits-traffic-of-drained-site.md)
- [`shadow` took no samples from `migrate prepare` on](shadow-prepare-stops-samples.md)
- [The shadow report is wrong after a drain](shadow-report-wrong-after-drain.md)
- [`shadow` resumed without an added site](shadow-resumes-without-added-site.md)
- [Shadow with classes never plans](shadow-with-classes-never-plans.md)
- [The floors of idle slices left a link idle](share-floors-idle-a-link.md)
- [Provisioned shares ignored the latency bound](shares-ignore-latency-bound.md)
- [A link of high latency was never lent](shares-never-lend-long-link.md)
- [One shift between slices cost a tenth of a cycle](shift-between-slices-costs-a-tenth.md)
- [A burst of one second kept a limit below its share](short-burst-keeps-planned-limit.md)
- [A controller's pause of under a cycle was missing from the history](short-controller-pause-fails-throughput.md)
- [Interactive traffic was dropped after a short dip (open)](short-dip-drops-interactive.md)
- [Short-lived series made their pair idle](short-lived-series-idle-their-pair.md)
- [One short outage fires the critical alert on interactive drops](short-outage-fires-interactive-alert.md)
- [A relay that was briefly short of CPU time ended its slice's loans](short-overload-ends-loans.md)
- [Short timeouts were missing from the history and the replay](short-timeouts-missing-from-verdicts.md)
- [Views ignored what a device dropped](show-demand-ignores-device-drops.md)
- [`show link` gave a link that was down its capacity](show-link-gives-down-link-capacity.md)
- [A live `show router` omitted drops beyond the first hop](show-router-omits-transit-loss.md)
- [Routers of a site with several routers answered scrapes with an error](sibling-routers-break-metrics.md)
- [A controller's short log hid the other slices' misses](silent-controller-hides-other-slices.md)
- [A silent name server blocked every connection](silent-nameserver-blocks-all-connections.md)
- [Simulate crashes with rogue and one way link](simulate-crashes-with-rogue-and-one-way-link.md)
- [Single pairs got under 1% of their demand](single-pairs-starve.md)
- [An enforced site drain removed paths through a sibling from BGP](site-drain-withdraws-bgp-policies.md)
- [A site's routers were not connected, and nothing said so](site-routers-are-not-connected.md)
- [The router of a site without circuits got no plan](site-without-circuits-gets-no-plan.md)
- [A site without circuits made all grants lapse](site-without-circuits-lapses-all-grants.md)
- [An added site without links or an address blocked all commands](site-without-links-blocks-commands.md)
- [Sites option permutes repetita demands](sites-option-permutes-repetita-demands.md)
- [A scheduled drain that never happened was listed](skipped-scenario-drain-is-reported.md)
- [A slice that lost half of its traffic with a paused router showed the lowest loss](slice-with-stopped-router-looks-healthy.md)
- [A slice without plans lends the share that its last plan needs (partly fixed)](slice-without-controller-lends-needed-share.md)
- [A slow counter reads zero early](slow-counter-reads-zero-early.md)
- [A slow drain missed a retirement](slow-drain-misses-retirement.md)
- [A slow driver was cancelled before every report](slow-driver-never-reports.md)
- [A bundle's slow member exceeded a latency bound](slow-member-exceeds-latency-bound.md)
- [A cache with slow refreshes never had a rate](slow-refresh-leaves-rates-unknown.md)
- [A replayer's slow clock erased an hour of moves from the report](slow-replayer-clock-erases-moves.md)
- [A slow return of a region revoked all loans](slow-return-revokes-all-loans.md)
- [In short cycles, a slow rollout counted as a missed cycle](slow-rollout-counts-as-missed-cycle.md)
- [One slow router made a slice's controllers take over in turn](slow-router-alternates-leaders.md)
- [A `start` whose nodes all failed slowly never exited](slow-second-start-never-exits.md)
- [A slow write installed a plan from a time that was already corrected](slow-write-outlasts-clock-correction.md)
- [A clock error of 0.96 s left a slice without plans](small-clock-error-stops-plans.md)
- [Small input faults](small-input-faults.md)
- [A snapshot that was restored without a reboot revived an old plan](snapshot-without-reboot-resumes-old-plan.md)
- [A soft ceiling moved interactive traffic above its bound](soft-ceiling-overrides-latency-bound.md)
- [The solver needed a writable cache](solver-import-needs-writable-cache.md)
- [A solver's death went unnoticed, and its output could end the router](solver-process-fails-silently.md)
- [A sparse export gets a longer interval](sparse-export-gets-longer-interval.md)
- [Series of rare bursts hid a fall of their pair](sporadic-series-hide-a-fall.md)
- [Lists of shared-risk groups were misread](srlg-cell-hides-shared-risk.md)
- [Srlg list is garbled](srlg-list-is-garbled.md)
- [Logs copied 7 s apart showed an overload](staggered-copy-false-overload.md)
- [Staggered polls split the matrix](staggered-polls-split-the-matrix.md)
- [A slice does not get its own share back from a borrower that no longer uses it](stale-claim-keeps-lent-share.md)
- [Another copy of the cluster directory showed a retired circuit as up](stale-copy-shows-retired-link-up.md)
- [A controller without an added router's address exited](stale-inventory-crashes-nodes.md)
- [A stale price delayed a loan by a minute](stale-price-delays-loan.md)
- [A slow or stalled disk blocked a router](stalled-disk-blocks-router.md)
- [A stalled replica zeroes its pair](stalled-replica-zeroes-pair.md)
- [A standby's fast clock froze its leader's reads](standby-clock-makes-reads-stale.md)
- [`start` crashed on an added router's machine](start-crashes-on-added-router.md)
- [A full disk started no node](start-fails-on-full-disk.md)
- [`start` cut off a router that already ran](start-isolates-router-that-already-runs.md)
- [`start` omitted a standby whose host had capitals](start-omits-standby-with-capital-host.md)
- [`start` could leave out a node after a reboot](start-skips-node-with-reused-process-id.md)
- [A starved router that had just started failed the fallback check](starved-start-fails-fallback.md)
- [`status` listed a removed router as unreachable](status-lists-removed-router.md)
- [Status needs a temporary directory](status-needs-temporary-directory.md)
- [`status` omitted the traffic of a failed site](status-omits-traffic-of-failed-site.md)
- [`status` omitted the traffic that a stopped replayer had not moved](status-omits-traffic-of-stopped-replayer.md)
- [A status stream kept a generation that its router had discarded](status-stream-keeps-discarded-generation.md)
- [An observer's status streams took a router's links down](status-streams-take-links-down.md)
- [SIGTERM to a loading `start` left nodes running](stop-of-loading-supervisor-leaves-nodes.md)
- [A stopped counter keeps its rate for 7 updates (open)](stopped-counter-keeps-its-rate.md)
- [A drain predicted a stopped frozen router on its safe plan](stopped-frozen-router-is-misjudged.md)
- [The page of a stopped cluster missed logs that were collected later](stopped-page-keeps-partial-logs.md)
- [`events` invented a link failure beside a stopped router](stopped-router-invents-link-failure.md)
- [A stopped router overloaded a distant emulated link](stopped-router-overloads-distant-link.md)
- [A stopped series returns with probes](stopped-series-returns-with-probes.md)
- [The alert for a full disk is silent after a controller's restart](store-failing-alert-silent.md)
- [Parallel oversized subscriptions stopped another slice](subscribe-flood-stops-other-slice.md)
- [A superseded command wrote an old selection](superseded-command-writes-stale-selection.md)
- [A supervisor's wrong clock misdated faults](supervisor-clock-misdates-faults.md)
- [A deleted working directory stopped a machine's nodes](supervisor-depends-on-working-directory.md)
- [An unwritable standard error stopped a machine's nodes](supervisor-dies-on-unwritable-stderr.md)
- [A killed supervisor stopped its nodes](supervisor-kill-stops-nodes.md)
- [A surge stopped the loans on its bottleneck](surge-stops-loans.md)
- [A healthy slice returned to its static routing for good](suspension-renews-itself.md)
- [Swaps between two routers of one slice lost a fifth](swap-inside-slice-loses-throughput.md)
- [A sweep hid lost interactive traffic](sweep-hides-interactive-loss.md)
- [A switch's lease ignored a correction of the node clock](switch-lease-ignores-clock-step.md)
- [A restart of the switch hid a link's drops](switch-restart-hides-link-drops.md)
- [A switch that ended while it started stopped all restarts](switch-that-ends-twice-is-not-restarted.md)
- [A plan of an unloaded deployment failed durability](switched-off-site-fails-durability.md)
- [A switched-off site's BGP policies crossed a drained link](switched-off-site-keeps-bgp-policies.md)
- [The trace's shares summed to 126% of a link](trace-shares-exceed-the-link.md)
- [`--traffic-interval` multiplied the rates of the other file](traffic-interval-multiplies-other-file.md)
- [A rate was bounded by another router's links](traffic-limit-uses-router-index.md)
- [Traffic option ignores latency bound](traffic-option-ignores-latency-bound.md)
- [A truncated store kept a node from starting](truncated-store-never-starts.md)
- [Two faults of a counter distort its pair's rate](two-counter-faults-distort-rate.md)
- [Two short bursts idled a link for half a minute](two-short-bursts-idle-link.md)
- [Unchanged link sets were new objects](unchanged-links-are-new-objects.md)
- [A repeated `undrain --group` ended a link's own drain](undrain-group-ends-link-drain.md)
- [`undrain --group` left a former member drained](undrain-group-leaves-former-member.md)
- [An undrain in a frozen slice dropped traffic](undrain-in-frozen-slice-drops-traffic.md)
- [An undrained link attracted traffic to a router without policies](undrained-link-attracts-dropped-traffic.md)
- [Headends used an undrained member before its device did](undrained-member-overloads-bundle.md)
- [A link that 0.6.0 had undrained rejoined its drained group](undrained-member-rejoins-group.md)
- [A new leader planned a site's uneven traffic as if it were even](uneven-ingress-is-planned-evenly.md)
- [Four unexplained reports of an audit](unexplained-audit-reports.md)
- [A call without a peer address logged a traceback](unknown-peer-raises.md)
- [An unknown rate counted as no traffic](unknown-rate-disables-loss-check.md)
- [Going back took an unreachable router as stopped](unreachable-added-router-counts-as-stopped.md)
- [The policer's counter grew while the device was unreadable](unreadable-device-invents-policer-drops.md)
- [An unreadable device stopped all of gNMI](unreadable-device-stops-gnmi.md)
- [A drain hung while no device could be read](unreadable-devices-hang-drain.md)
- [`status` listed a router with an unreadable device as unreachable](unreadable-driver-shown-as-unreachable.md)
- [An unreadable device silenced the lease's alerts](unreadable-driver-silences-lease-alerts.md)
- [An unreadable driver was verified on its last reading](unreadable-driver-verified-as-held.md)
- [An unreadable device without traffic passed the throughput check](unreadable-idle-device-passes-throughput.md)
- [A controller exited when its disk failed just after its start](unreadable-manifest-ends-controller.md)
- [Polls with unrecognized times were summed](unrecognized-times-are-summed.md)
- [Bursts on one link stopped a slice's rerouting on all](unrelated-bursts-stop-rerouting.md)
- [Unrelated commands kept a router without a plan](unrelated-commands-repeat-refusals.md)
- [An unrelated overload made a slice lend its reserve](unrelated-overload-lends-reserve.md)
- [A policy without flow was announced with an even split](unweighted-policy-is-announced.md)
- [Upgrade adds reverse capacity](upgrade-adds-reverse-capacity.md)
- [An upgrade made the policy unsatisfiable](upgrade-breaks-latency-bound.md)
- [The upgraded network lost its settings](upgraded-cluster-loses-latency-bound.md)
- [An upgraded router could not recompute its damaged file](upgraded-router-cannot-recompute-its-file.md)
- [An upgraded `start` killed the nodes that it should adopt](upgraded-start-kills-surviving-nodes.md)
- [Upgrades discarded a diverse candidate](upgrades-discard-diverse-candidate.md)
- [Upgrades relied on a path beyond the segment depth](upgrades-exceed-segment-depth.md)
- [Upgrades omitted a failed bundle](upgrades-omit-failed-bundle.md)
- [`--upgrades` omits a link that is not full](upgrades-omit-narrow-link.md)
- [Upgrades omits overloaded link](upgrades-omits-overloaded-link.md)
- [`verify` failed once a site with a driver was added](verify-crashes-after-site-is-added-to-drivers.md)
- [`verify` said "held" for what it had excused](verify-excuses-too-much.md)
- [`verify` said "violated" after correct restarts](verify-false-alarms-after-restarts.md)
- [`verify` did not compare a router's weights with its plan](verify-ignores-weights.md)
- [`verify` crashed when retention deleted a segment](verify-traceback-during-rotation.md)
- [A volatile fence released an allowance that a restart resumed](volatile-fence-releases-unsaved-quarantine.md)
- [A volatile slice claimed too little under overload](volatile-slice-claims-too-little.md)
- [Two wrong clocks of five confirmed a wrong time](vote-outlasts-clock-step.md)
- [An observer's gRPC requests could fill a router's memory](waiting-grpc-requests-fill-memory.md)
- [`web` exited if it was started just after `run`](web-exits-before-run-starts.md)
- [An open page showed an added router as unreachable, and its panel failed](web-ignores-added-nodes.md)
- [A replayer without its disk made every counter jump](wiped-replayer-corrupts-estimate.md)
- [A plan on a wrong clock made `verify` report a lost plan](wrong-clock-start-fails-durability.md)
- [A clock that was behind cut a router off under TLS](wrong-clock-with-certificates.md)
- [Routers with a wrong time stopped those with the right one](wrong-time-revokes-routers.md)
- [The last heal waited for another slice's advertisements](last-heal-waits-for-other-slices.md)
- [Three tests that failed now and then](three-races-in-tests.md)
- [A relay's failure interrupted the loans of distant borrowers](relay-failover-ends-distant-loans.md)
- [A heal between two leaders violates the throughput promise](heal-with-two-leaders-violates-throughput.md)
- [A router that failed together with a neighbour stayed in service](adjacent-failure-keeps-sibling-in-service.md)
- [A partition was dated from its timeout](partition-is-dated-from-timeout.md)
- [A run had one deployment's latencies and groups throughout](evaluation-uses-one-deployments-latencies.md)
- [A deployment that descended from an unused one reversed a resize](chained-provision-reverses-resize.md)
- [A fresh import ended a drain by renaming the circuit](reimport-renames-drained-circuit.md)
- [A second spelling of a group escaped its drain](circuit-add-splits-group-by-case.md)
- [Beside a frozen slice, another slice claimed detours that it could not get](claims-ignore-held-shares.md)
- [A slice whose solver failed kept its claims](failed-solver-keeps-idle-loans.md)
- [A slice lent the share of a failed router, which its sibling needed](relay-lends-failed-siblings-share.md)
- [A controller that started after a router's return took that router's allowance away](starting-controller-starves-returned-sibling.md)
- [A new leader's first heartbeat was dropped, and the next standby deposed it](dropped-first-heartbeat-causes-second-takeover.md)
- [On four cores an overload outlasted its cause](overload-outlasts-its-cause.md)
- [A heal connected a stopped agent's device to the heir of its allowance](heal-connects-claimed-device.md)
- [`report` printed 0% for link loads that no driver measured](unmeasured-loads-read-as-zero.md)
- [A full disk raised no alert](full-disk-raises-no-alert.md)
- [A group's second spelling escaped its drain](second-group-spelling-escapes-drain.md)
- [An appended row renamed every circuit, and a drain lapsed](appended-row-renames-float-circuits.md)
- [BGP kept a lost plan on a drained link](bgp-keeps-lost-plan-on-drained-link.md)
- [`shadow` gave no traffic to a router that had got its first circuit](shadow-ignores-first-circuit.md)
- [One refresh outside its schedule distorted cached rates for good](cleared-counters-distort-cached-rates.md)
- [An undeclared cache read as 0 after each restart of its agent](undeclared-cache-is-idle-after-restart.md)
- [`plan CLUSTER` failed in a second operator's directory](plan-fails-in-second-directory.md)
- [A group that an export respelled lost its drain](respelled-group-loses-its-drain.md)
- [A controller that stopped during a handover left a site throttled](controller-stops-during-handover.md)
- [Heirs with slow devices inherited only in part](slow-heirs-inherit-in-part.md)
- [An assumed even division throttled a site's busy router](even-division-throttles-busy-router.md)
- [The report of a new pair made planning fail](report-of-new-pair-fails-planning.md)
- [A router on the small side of a partition keeps attracting its site's traffic](partitioned-router-attracts-traffic.md)
- [The drain of a sibling's only link moves its traffic, but not its allowance](drained-uplink-keeps-allowance.md)
- [A sibling that returned without a plan ended the other's loans](empty-sibling-halves-loans.md)
- [A drained link carried traffic once its bundle gained a member](added-member-returns-drained-link-to-bundle.md)
- [Holds outlasted an undrain of 0.6.0](downgrade-leaves-stale-holds.md)
- [The guide's way back to 0.6.0 omitted the controllers' stores](controller-store-prevents-downgrade.md)
- [With few paths per policy, commands lost more than predicted](heaviest-paths-lose-traffic.md)
- [The guard rounded a safe plan into budget above the hard ceiling](guard-rounds-above-hard-ceiling.md)
- [The guard gave away the safe allowance of a router that takes no plans](guard-ignores-reserved-safe-allowance.md)
- [`verify` took over 15 minutes for ten minutes of faults](verify-uses-one-core-for-many-faults.md)
- [A sibling's bound hid the guessed bytes of a reset](guessed-reset-step-counts-as-known.md)
- [One live counter made a whole device count as live](one-live-counter-throttles-cached-device.md)
- [Numeric names that were saved as floats permuted the traffic](float-site-ids-permute-traffic.md)
- [An array of failed links made a device unreadable](failed-link-array-hides-device.md)
- [A router that had missed the switch of the policers used its new share at once](missed-policer-step-exceeds-policer.md)
- [The routings from before an outage stopped a router](restoration-stops-router.md)
- [A replaced leader announced a generation that its members had left](replaced-leader-repeats-announcement.md)
- [An unlisted second controller left a restarted router empty for minutes](unlisted-copy-ignores-restarted-router.md)
- [Beside two adjacent failed routers, no standby replaced a leader that missed a router](dead-site-prevents-takeover.md)
- [A router that could not write kept a failed router's allowance from the others](unwritable-router-blocks-failover.md)
- [An heir's slow device missed a cut, and shared an arc with its sibling after the heal](slow-heir-misses-cut.md)
- [A full disk before a restart counted as an outage](full-disk-before-restart-counts-as-outage.md)
- [`verify` ended a rogue period inside the next rollout](rogue-period-ends-inside-rollout.md)
- [The idle plan of a drained router kept its neighbour's drain from completing](idle-drained-router-blocks-drain.md)
- [A circuit that rejoined a drained group carried traffic](rejoined-circuit-ignores-group-drain.md)
- [A removed circuit kept the drain of a group that was undrained](undrain-group-misses-removed-circuit.md)
- [`configure` accepted inventory rows that cannot work](inventory-accepts-unusable-rows.md)
- [A site that was only prepared was shown as out of service](prepared-site-is-out-of-service.md)
- [The Python API raised other errors than `InputError`](api-leaks-other-errors.md)
- [A slow disk undid a revocation at the start of every cycle](slow-disk-undoes-revocation.md)
