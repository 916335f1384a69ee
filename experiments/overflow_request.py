"""Measure a replan inside the cycle, requested by a router that is dropping traffic.

Each pair changes to its next rate at a random moment of the cycle, and varies around it. A request
carries the router's noisy meter readings of one interval, and the new plan is in force from the
next interval. Rollout losses are omitted. See journal/sampled-allowances.md.
"""

from dataclasses import replace

import numpy as np
from tabulate import tabulate

from benchmarks.throughput import provision_workload
from benchmarks.workloads import build_workload
from geltrun.controller.estimator import WARM_UP_CYCLES, Estimator
from geltrun.lab.emulator.feed import TelemetryFeed
from geltrun.model.settings import Mode
from geltrun.router.headend import fit_policies
from geltrun.te.planner import Planner

SEED, SLICE = 201, 0
INTERVAL_COUNT = 10  # per cycle, so the reaction time is 30 s
TRAFFIC_SIGMA, METER_SIGMA = 0.05, 0.06
MAX_DROPPED_FRACTION = 0.01


def compute_admitted_gbps(routing, capacity_gbps, offered_gbps):
    budget_gbps = routing.allowance.to_dense(len(capacity_gbps)) * capacity_gbps
    policies = fit_policies(routing.policies, budget_gbps, offered_gbps)
    return policies.compute_path_flow(offered_gbps).sum()


def measure_slice(scenario, deployment, has_requests):
    """Return the admitted fraction of one slice's traffic, and the replans per cycle."""
    config, traffic = deployment.build_controller_config(SLICE), scenario.traffic
    sites, site_count = deployment.network.find_slice_routers(SLICE), scenario.topology.site_count
    capacity_gbps = scenario.topology.compute_arc_capacity()
    planner, estimator = Planner(config, Mode.BUDGETED), Estimator(config, traffic.interval_s)
    feed = TelemetryFeed(scenario, deployment.network.router_slice, SLICE)
    rng = np.random.default_rng(SEED)
    total_gbps, replan_count = np.zeros(2), 0
    for read in feed.read(-WARM_UP_CYCLES, traffic.row_count - 1):
        estimator.update(read)
        if read.cycle < 1:
            continue
        estimate, routings = estimator.compute_estimate(read.cycle), None
        old_gbps, new_gbps = (
            traffic.get_demands(row).to_dense(site_count) for row in (read.cycle - 1, read.cycle)
        )
        change_interval = rng.integers(INTERVAL_COUNT, size=old_gbps.shape)
        for interval in range(INTERVAL_COUNT):
            if routings is None:
                plan = planner.compute_routings(estimate, capacity_gbps, config.share, sites)
                routings, replan_count = plan.routings, replan_count + (interval > 0)
            offered_gbps = np.where(interval < change_interval, old_gbps, new_gbps)
            offered_gbps *= rng.lognormal(0, TRAFFIC_SIGMA, offered_gbps.shape)
            metered_gbps = offered_gbps * rng.lognormal(0, METER_SIGMA, offered_gbps.shape)
            for site, routing in plan.routings.items():
                admitted_gbps = compute_admitted_gbps(routing, capacity_gbps, offered_gbps[site])
                site_gbps = offered_gbps[site].sum()
                total_gbps += admitted_gbps, site_gbps
                if has_requests and admitted_gbps < (1 - MAX_DROPPED_FRACTION) * site_gbps:
                    estimate, routings = apply_readings(estimate, site, metered_gbps[site]), None
    return f"{total_gbps[0] / total_gbps[1]:.2%} ({replan_count / (traffic.row_count - 1):.1f})"


def apply_readings(estimate, site, metered_gbps):
    """Average a reading into the estimate, or adopt it if it differs by more than 25%."""
    demands = estimate.demands
    change_gbps = (metered_gbps[demands.target] - demands.rate_gbps) * (demands.source == site)
    gain = np.where(np.abs(change_gbps) > 0.25 * demands.rate_gbps, 1.0, 0.4)
    demands = replace(demands, rate_gbps=demands.rate_gbps + gain * change_gbps)
    return replace(estimate, demands=demands)


def main() -> None:
    deployment, rows = provision_workload("peak", SEED, 1), []
    for name in "half-load", "peak", "heavy-drift-1.3":
        scenario = build_workload(name, SEED)
        rows.append([name, *(measure_slice(scenario, deployment, flag) for flag in (False, True))])
    print(tabulate(rows, ["workload", "one plan per cycle", "with requests"], "github"))


if __name__ == "__main__":
    main()
