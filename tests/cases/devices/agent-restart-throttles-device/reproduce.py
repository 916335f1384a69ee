"""A device keeps forwarding while its agent restarts within 3 s.

Both agents of one slice restart together, as on one machine. --control restarts only one.
"""

import itertools
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from geltrun.storage.deployment import read_network
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

SITES = "abcde"
LINKS = [(*ends, 100) for ends in ("ab", "bc", "ac", "cd", "ad", "ae", "eb")]
TRAFFIC = {("a", "b"): 50, ("c", "a"): 40, ("d", "b"): 30, ("b", "d"): 20, ("e", "b"): 20}
APPLY_S = 0.5


def check_promise(workspace):
    def start_node(node):
        arguments = ["--data-plane=harness.slow_driver:SlowDriver"] * node.startswith("router")
        environment = {"PYTHONPATH": str(Path(__file__).parents[2]), "PYTHONDONTWRITEBYTECODE": "1"}
        cluster.start_node(node, *arguments, environment=environment)

    options = {"slice_count": 2, "cycle_s": 300, "has_replayers": False}
    cluster = MonitoredCluster(workspace, LINKS, [TRAFFIC] * 9, options=["--gnmi-reads"], **options)
    traffic = [(*map(SITES.index, pair), gbps) for pair, gbps in TRAFFIC.items()]
    settings = {"traffic": traffic, "apply_s": [APPLY_S] * len(SITES), "limits": {}}
    workspace.write_file("devices.json", json.dumps(settings))
    for node in cluster.nodes:
        start_node(node)
    cluster.wait_for_plans()
    time.sleep(10)

    network = read_network(workspace.root / "deployment")
    routers = [0] if IS_CONTROL else network.find_slice_routers(int(network.router_slice[0]))
    nodes, killed_at_s = [f"router-{router}" for router in routers], time.time()
    for node in nodes:
        cluster.kill_node(node)
    for node in nodes:
        start_node(node)
    time.sleep(15)
    started_at_s = max(cluster.read_log_entries(e, "RouterStarted")[-1]["time_s"] for e in nodes)
    if started_at_s - killed_at_s > 2.5:
        raise HarnessError(
            f"the restart took {started_at_s - killed_at_s:.1f} s; expected under 2.5"
        )

    lines = (workspace.root / "device-0.jsonl").read_text().splitlines()
    limits = [
        (state["applied_at_s"] - killed_at_s, state["limit_gbps"].get("1", 0.0))
        for state in map(json.loads, lines)
        if state["applied_at_s"] > killed_at_s
    ]
    print_log(nodes, [f"{time_s:.1f} s: {gbps:.0f} Gbps" for time_s, gbps in limits])
    steps = itertools.pairwise([*limits, (15, 0)])
    limited_s = sum(end_s - start_s for (start_s, gbps), (end_s, _) in steps if gbps < 25)
    return (
        limited_s > 0,
        "a rate limit above the 50 Gbps from a to b throughout",
        f"at least {min(gbps for _, gbps in limits):.0f} Gbps, and under 25 for {limited_s:.1f} s",
    )


run_reproduction(check_promise)
