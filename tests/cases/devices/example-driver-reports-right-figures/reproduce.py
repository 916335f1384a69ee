"""The guide's driver gives the guard, ``status``, the metrics and ``verify`` the right figures."""

import json
import re
import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import sum_rate_limits
from harness.connector_cluster import CLASS_NAMES, ConnectorCluster
from harness.workspace import BYTES_PER_GIGABIT, print_log, require_condition, run_reproduction

SITES = "abc"
LINKS = [("a", "b", 100, 1, ""), ("b", "c", 100, 1, "")]
TRAFFIC = {("a", "b", "default"): 210.0, ("a", "b", "interactive"): 10.0, ("c", "a", "bulk"): 30.0}
TOTAL_GBPS, TOLERANCE_GBPS = sum(TRAFFIC.values()), 10
DRIVER_OPTION = "--data-plane=harness.guide_driver:ExampleDriver"


def start_cluster(workspace):
    options = {"options": ["--gnmi-reads"], "has_bgp": False, "has_replayers": False}
    cluster, rate_gbps = ConnectorCluster(workspace, LINKS, TRAFFIC, **options), np.zeros((3, 3, 3))
    for (source, target, name), gbps in TRAFFIC.items():
        rate_gbps[SITES.index(source), CLASS_NAMES.index(name), SITES.index(target)] = gbps
    device = {"offered_gbps": dict(zip(SITES, rate_gbps.tolist(), strict=True))}
    workspace.write_file("device.json", json.dumps(device))
    environment = {"PYTHONPATH": str(Path(__file__).parents[2]), "PYTHONDONTWRITEBYTECODE": "1"}
    for node in cluster.routers:
        cluster.start_node(node, DRIVER_OPTION, environment=environment)
    cluster.start_nodes()
    cluster.wait_for_plans()
    return cluster


def read_figures(cluster, min_limit_gbps):
    """Return the Gbps of each view, once router a admits that much."""

    def read_counters():
        names = "geltrun_router_offered_bytes_total", "geltrun_router_admitted_bytes_total"
        return np.array(
            [sum(cluster.fetch_metrics(e)[name] for e in cluster.routers) for name in names]
        )

    require_condition(lambda: sum_rate_limits(cluster.get_state(0)) > min_limit_gbps, 60, "a plan")
    time.sleep(3)
    first_counts = read_counters()
    status = json.loads(cluster.run_geltrun("status", "cluster", "--json").stdout)
    time.sleep(5)
    offered_bytes, admitted_bytes = read_counters() - first_counts
    metrics = cluster.fetch_metrics("router-0")
    capacities = (v for k, v in metrics.items() if k.startswith("geltrun_link_capacity_bytes"))
    return {
        "offered": status["offered_gbps"],
        "lost": status["slices"][0]["lost_gbps"],
        "lost by the metrics": TOTAL_GBPS * (1 - admitted_bytes / offered_bytes),
        "capacity of a": sum(capacities) / BYTES_PER_GIGABIT,
    }


def check_promise(workspace):
    def compare_figures(figures, expected_gbps):
        print_log(figures)
        for (name, gbps), expected in zip(figures.items(), expected_gbps, strict=True):
            if abs(gbps - expected) > TOLERANCE_GBPS:
                failures.append(f"{name} is {gbps:.0f} Gbps, not {expected}")

    cluster, failures = start_cluster(workspace), []
    compare_figures(read_figures(cluster, 95), [TOTAL_GBPS, 120, 120, 100])
    workspace.run_geltrun("circuit", "resize", "cluster", "a-b", "--capacity-gbps=150")
    options = "--capacity-gbps=100", "--latency-ms=1"
    workspace.run_geltrun("circuit", "add", "cluster", "a-c", "a", "c", *options)
    compare_figures(read_figures(cluster, 220), [TOTAL_GBPS, 0, 0, 250])

    cycle = int(cluster.get_cycle()) - 1
    drain = workspace.run_geltrun("drain", "cluster", "--link=a-c", "--json", check=False)
    print_log(drain.stdout, drain.stderr)
    loss = json.loads(drain.stdout)["predicted_loss"]
    compare_figures(
        {"drain": loss["offered_gbps"], "its loss": loss["lost_gbps"]}, [TOTAL_GBPS, 70]
    )
    failures += ["the drain was accepted"] * (drain.returncode == 0)

    # The throughput of a cycle of 10 s with a migration in it depends on the machine's speed.
    print_log(
        verdicts := workspace.run_geltrun("verify", "cluster", "--workers=1", check=False).stdout
    )
    for pattern in r"^durability +held", r"^overload +held +worst link (9[5-9]|100)\.":
        failures += [f"verify lacks {pattern}"] * (not re.search(pattern, verdicts, re.MULTILINE))
    past = workspace.run_geltrun("status", "cluster", "--json", f"--cycle={cycle}").stdout
    compare_figures({"offered by the logs": json.loads(past)["offered_gbps"]}, [TOTAL_GBPS])
    return failures, "the figures that follow from the traffic", failures or "those"


run_reproduction(check_promise)
