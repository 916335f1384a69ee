# Tests of the running cluster

- [Retaining what static shares would carry, and no more](../bounded-retention.md)
- [A sweep of random networks](../random-networks.md)
- [Fault schedules after the routers' fixes](../schedules-after-the-router-fixes.md)
- [Testing BGP, gNMI, drivers and verdicts](bgp-gnmi-and-verdicts.md)
- [Testing classes and standbys under faults](classes-and-standbys-under-faults.md)
- [Testing clients and connectors under faults](connectors-under-faults.md)
- [Testing imports, plans, shadow mode and alerts](imports-plans-and-shadow.md)
- [Testing supervised machines and upgrades](supervised-machines-and-upgrades.md)
- [Testing the clock and command fixes](the-clock-and-command-fixes.md)
- [Testing the command fixes](the-command-fixes.md)
- [Testing the connectors](the-connectors.md)
- [Testing the core's fixes](the-core-fixes.md)
- [Testing the core under load](the-core-under-load.md)
- [Testing the core on processes](the-core.md)
- [Checking the core's records against the promises](core-records.md)
- [Testing the guard and controller fixes](the-guard-and-controller-fixes.md)
- [Testing the fixes of the history, the importer and shadow mode](the-history-and-input-fixes.md)
- [Testing the fixes of importers, shadow mode and live views](the-import-shadow-and-view-fixes.md)
- [Testing the operator's tools](the-operator-tools.md)
- [Testing the fixes for requests and inputs](the-request-and-input-fixes.md)
- [Testing the router and command fixes](the-router-and-command-fixes.md)
- [Testing the share and planner fixes](the-share-and-planner-fixes.md)
- [Testing the step reports](the-step-reports.md)
- [Testing the supervisor and guard fixes](the-supervisor-and-guard-fixes.md)
- [Testing the verdict fixes](the-verdict-fixes.md)
- [Testing upgrades and restores](upgrades-and-restores.md)
- [A second reading of the checks that the fixes changed](../review-of-changed-checks.md)
- [The checks that were looser than in 0.4.0](../restoring-looser-checks.md)
- [Testing the fixes to readings and replans](the-reading-and-replan-fixes.md)
- [Testing the fixes to frozen plans, takeovers and clocks](frozen-plans-and-controller-clocks.md)
- [Testing the fixes to routers, clocks and stores](router-and-clock-fixes.md)
- [Testing the fixes to loans, headends and commands](loan-and-command-fixes.md)
- [Testing frozen slices and released files](frozen-slices-and-released-files.md)
- [Testing first starts and gradual traffic](first-starts-and-gradual-traffic.md)
- [Testing dated counters and filled gaps](dated-counters-and-filled-gaps.md)
- [Testing changing series, imports and clients' records](changing-series-and-client-records.md)
- [A second reading of the checks that policies and drivers changed](second-reading-of-policy-and-drivers.md)
- [Running every case again, on one harness](every-case-on-one-harness.md)
- [Testing clocks, snapshots, share outages and commands in partitions](clocks-snapshots-and-partitioned-commands.md)
- [Drivers, gNMI, BGP and shadow, combined with operations](drivers-gnmi-bgp-and-shadow-in-combination.md)
- [Testing the operator's tools of 0.6.0](operator-tools-of-0.6.0.md)
- [The views and the inputs after their fixes](views-and-inputs-after-their-fixes.md)
- [Review of the limits per caller](caller-limits-review.md)
- [Drivers, Open vSwitch and joint starts, after their fixes](drivers-and-joint-starts.md)
- [A review of the fixes to the loss guard, freezes and idle plans](review-of-guard-fixes.md)
- [Review of the planner's fixes](review-of-planner-fixes.md)
- [A second test of the reviewers' fixes](second-test-of-the-reviewers-fixes.md)
- [Testing the fixes of the evaluation, and the bidder's comparison with its grants](the-evaluation-and-bidder-fixes.md)
- [An upgrade from 0.6.0, and a review of the fixes of commands](upgrade-from-0.6.0-and-commands.md)
- [A second test of restored routers, gRPC's window and the upgrade to 0.7.0](second-test-of-restores-and-upgrades.md)
- [Cached counters, undrains, idle plans and bids, after their second fixes](second-test-of-counters-undrains-and-bids.md)
- [A second reading of the share protocol's speed-ups](second-reading-of-the-share-speed-ups.md)
- [A second reading of the faster solves and emulated renewals](the-solver-and-data-plane-speed-ups.md)
- [A second reading of a router's cheaper step and fit](the-router-step-and-fit.md)
- [A second reading of the speed-ups of flooding](second-reading-of-the-flooding-speed-ups.md)
- [A second reading of the faster controller](review-of-the-faster-controller.md)
- [Second reading of the heal barrier and the group's start](second-reading-of-the-heal-barrier.md)
- [Running beside 0.6.0 after the speed work](upgrade-after-the-speed-work.md)
- [Random machine faults after the speed-ups](random-faults-after-the-speed-ups.md)
- [Testing the faster recovery on processes](the-faster-recovery-on-processes.md)
