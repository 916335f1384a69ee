# Journal

Each entry records a decision, the options that were rejected, and the measurements behind it. An entry describes the code of its
time, and the [manual](../docs/README.md) describes the current version. An entry whose decision was reversed says so at its top, and in this list.

Older entries use terms that have since been replaced. A *ledger* is a reservation table, a *wave* is a phase of a rollout, and *pooling* is a
headend's refit. A *hedge* is headroom, and a path that is called a *standby* is a backup path.

## Start here

| Question | Entries |
| --- | --- |
| Why is regularization not enough? | [the regularizer](regularizer.md), [allowances](allowances-and-hedging.md) |
| Why do slices lend, and how do they agree? | [static shares](static-share-limits.md), [loans](expiring-loans.md), [claims](independent-claims.md), [rounds](share-rounds.md) |
| Why a solver of our own? | [the algorithm](solver-algorithm.md), [its roofline](solver-roofline.md) |
| How do plans change safely? | [the rollout](rollout-protocol.md), [revocation and takeover](revocation-and-takeover.md), [restored stores](durable-write-marker.md), [the time](electing-one-time.md) |
| What limits recovery and scale? | [flooding](flooding-tree.md), [the cycle](cycle-roofline.md), [1,000 routers](fleet-drill.md) |
| How is it checked? | [fault simulation](fault-simulation.md), [verdicts](verdicts-from-recorded-facts.md) |

## Shares and provisioning

- [One solve and one transfer per event](one-transfer-per-event.md)
- [A utilization ceiling across slices](utilization-ceiling.md)
- [What margins may cost if the readings are exact](margins-at-exact-readings.md)
- [One budget for a bid's protections, and publication by gain](one-budget-for-protections.md)
- [Moving shares in rounds](share-rounds.md)
- [Claims from one whole-network solve in each relay](independent-claims.md) (partly reversed)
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
- [Retaining what static shares would carry, and no more](bounded-retention.md)

## Planner and headend

- [What one wake-up, refit and plan cost a router](router-step-costs.md)
- [Repairs without a gain send no plans](repairs-without-gain.md)
- [Planning for several routers per site](room-for-siblings.md)
- [Inheriting a sibling's safe allowance](sibling-inheritance.md)
- [Inheriting while plans are in force](inheriting-on-plans.md)
- [Moving a site's allowances before its traffic](handover-between-siblings.md)
- [What a shift of traffic costs on `fleet`](shift-on-the-fleet.md)
- [Conflicts between priorities and reserves](priorities-and-reserves.md)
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
- [Excluded links and latency bounds per pair](excluded-links.md)

## Solver

- [Solves after faults](solves-after-faults.md)
- [The flow solver's algorithm](solver-algorithm.md)
- [Bringing the solver toward its roofline](solver-roofline.md)
- [Vectorizing the solver, and its warm-up](solver-vectorization.md)
- [The throughput bound, and which optimum it returns](throughput-bound.md)

## Rollout and recovery

- [The cut that seemed to have become slower](slow-cut-after-a-return.md)
- [Hard cases on 10 cores](hard-cases.md)
- [Recovery at the limits](recovery-at-the-limits.md)
- [Speed against 0.6.0](speed-against-0-6.md)
- [Plans for returning routers, one by one](returning-one-by-one.md)
- [A large cut that heals as one change](heal-barrier.md)
- [What link state costs a router](flooding-cpu.md)
- [The cost of a router's start](cost-of-a-start.md)
- [Cancel a solve instead of discarding its result](cancelled-solves.md)
- [Where the time goes](where-the-time-goes.md)
- [What a router can know after the restore of a disk image](what-a-restored-router-can-know.md)
- [The long-lived tasks and readers of the adapters](long-lived-tasks.md)
- [Bundles between routers that start together](joint-starts.md)
- [Limits on what one caller can make a node do](caller-limits.md)
- [Recovery and the cycle against 0.5.0](recovery-against-0-5.md)
- [One flooding tree, and groups that return at once](flooding-tree.md)
- [Less traffic between controllers and routers](controller-traffic.md)
- [The roofline of a cycle](cycle-roofline.md)
- [The cycle against its targets](cycle-against-its-targets.md)
- [Where a cluster of processes spends its CPU time](process-roofline.md)
- [The second cycle that was slower than the first](lease-requests.md)
- [One light transport between nodes](framed-transport.md)
- [Fewer wake-ups, and a faster start](process-plumbing.md)
- [Flooding that does not collapse when routers return](flooding.md)
- [Controllers that do less under overload](recovery-of-controllers.md)
- [Regions that return: reuse the solutions from before the outage](returning-regions.md)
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
- [A driver interface that a device can meet](device-drivers.md)
- [Eight fault schedules, and a vote that cannot be faster](schedules-with-skewed-clocks.md)
- [The causes of the last fault schedules](causes-of-failing-schedules.md)
- [Starts beside lost neighbours](starts-beside-lost-neighbours.md)
- [Starting a machine's routers together](start-groups.md) (not merged)

## Operations

- [Random sequences of commands](command-sequences.md)
- [Packing flows onto few paths](packing-few-paths.md)
- [Detecting that a switch has lost its program](switch-change-detection.md)
- [Restarting agents without throttling their devices](saved-shares.md)
- [A drill of switch faults, and the policers' burst](switch-drill.md)
- [The order of commands](order-of-commands.md)
- [The traffic that no router measures](missing-traffic.md)
- [A router attracts traffic only with a plan for it](idle-plans.md)
- [Drains by name](drains-by-name.md)
- [Check every freeze, and bound the search beside stopped routers](checking-every-freeze.md)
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
- [The operator's policy: its file, its changes and its verification](operator-policy.md)
- [Recording who ran a command and why](recording-commands.md)
- [Several routers per site in the remaining interfaces](routers-in-every-interface.md)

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
- [Selecting the upgrades that survive a sweep](upgrade-selection.md)

## Emulation and evaluation

- [Renewing emulated flows together](renewing-flows-together.md)
- [The optimum against an independent linear program](optimum-against-highs.md)
- [Why the routers' counters show less than the replay](counters-against-replay.md)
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
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [Real packets through Open vSwitch](open-vswitch.md)
- [The emulator's counters during a drain](emulated-drains.md)

## Audits

- [The final audit of 0.7.0](final-audit-of-0-7.md)
- [The final audit of 0.6.0](final-audit.md)
- [An audit of policies, operator commands and upgrades](audit-of-policies.md)
- [Enforcing the policy against faults, and narrowing its checks](policy-enforcement.md)
- [The drill of 1,000 routers, and what did not scale](fleet-drill.md)
- [Fault schedules after the share rounds](schedules-after-share-rounds.md)
- [Second reading of the recovery checks](second-reading-of-the-recovery-checks.md)
- [An audit of local recovery](audit-of-local-recovery.md)
- [An audit of 0.6](audit-of-0-6.md)
- [Fault schedules after the redesign of recovery](schedules-after-local-recovery.md)
- [A second reading of the checks of 0.7](second-reading-of-0-7-checks.md)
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
- [Testing the connectors](testing/the-connectors.md)
- [Reading the code against its specifications](specification-audit.md)
- [Design review](design-review.md)
- [A second reading of the changed tests](review-of-changed-tests.md)
- [A sweep of random networks](random-networks.md)
- [The checks that were looser than in 0.4.0](restoring-looser-checks.md)
- [A second reading of the checks that the fixes changed](review-of-changed-checks.md)
- [Fault schedules after the routers' fixes](schedules-after-the-router-fixes.md)
- [Comparing the state after faults with a fresh cluster](convergence.md)
- [Ten thousand fault schedules](ten-thousand-schedules.md)
- [All cases, and the fault schedules, on 0.7.0](cases-and-schedules-of-0-7.md)
- [CI on eight cores](ci-on-eight-cores.md)

## Tests and bugs

- [Tests of the running cluster](testing/README.md)
- [Bugs, each with its cause and its fix](bugs/README.md)
