"""What headends would deliver if they sent their excess at the lowest priority, not dropped it.

The excess changes no plan, so this replays the safe plans on a workload's last row of traffic.
See journal/scavenger-class.md.
"""

import argparse

import numpy as np
from tabulate import tabulate

from benchmarks.simulated_run import provision_scenario
from benchmarks.workloads import build_workload
from geltrun.lab.evaluation.forwarding import compute_deliveries
from geltrun.lab.evaluation.trace import concatenate_tables
from geltrun.model.classes import TrafficClass
from geltrun.model.plan import PolicyTable
from geltrun.model.topology import compute_utilization
from geltrun.router.headend import fit_policies


def measure_workload(name: str, seed: int) -> dict[str, object]:
    scenario = build_workload(name, seed)
    topology, deployment = scenario.topology, provision_scenario(scenario, None)
    capacity_gbps = topology.compute_arc_capacity()
    offered_gbps = scenario.traffic.get_demands(-1).to_dense(topology.site_count)
    tables = [
        fit_policies(
            routing.policies, routing.allowance.to_dense(topology.arc_count) * capacity_gbps, rates
        )
        for routing, rates in zip(deployment.safe_routings, offered_gbps, strict=True)
    ]
    rate_gbps = np.concatenate(list(map(PolicyTable.select_rates, tables, offered_gbps)))
    table = concatenate_tables(tables * 2)  # the admitted traffic, then the excess
    admitted_gbps = np.minimum(rate_gbps, table.rate_limit_gbps[: len(rate_gbps)])
    priority = np.int8([TrafficClass.DEFAULT, TrafficClass.BULK]).repeat(len(rate_gbps))
    row: dict[str, object] = {"workload": name}
    for label, excess_gbps in ("off", 0 * rate_gbps), ("on", rate_gbps - admitted_gbps):
        policy_gbps = np.concatenate([admitted_gbps, excess_gbps])
        flow_gbps = policy_gbps[table.paths.path_demand] * table.compute_splits()
        delivered_gbps = compute_deliveries(table.paths, flow_gbps, capacity_gbps, priority)
        load_gbps = table.paths.compute_arc_load(flow_gbps, topology.arc_count)
        row[f"of offered, {label}"] = delivered_gbps.sum() / offered_gbps.sum()
        row[f"worst link, {label}"] = compute_utilization(load_gbps, capacity_gbps).max()
    return row


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", default=["peak", "site-surge-1.3", "longhaul"])
    parser.add_argument("--seed", type=int, default=101)
    arguments = parser.parse_args()
    rows = [measure_workload(name, arguments.seed) for name in arguments.workloads]
    print(tabulate(rows, "keys", "github", floatfmt=".2%"))
