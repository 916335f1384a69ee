"""Constant traffic that fits is admitted if a device caches only some counters.

The counters to site d are cached for 10 s, which is declared. Those to site e are live, or with
--undeclared have a period of 2 s. With --control, all are cached for 10 s.
"""

import json
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

# All traffic shares the link from c to d, which it fills to 80%.
LINKS = [("a", "c", 400, 1, ""), ("b", "c", 400, 1, ""), ("c", "d", 100, 1, "")]
LINKS += [("d", "e", 400, 1, "")]
TRAFFIC = {("a", "d"): 30.0, ("a", "e"): 30.0, ("b", "d"): 10.0, ("b", "e"): 10.0}
PERIOD_S = 10.0
IS_DECLARED = "--undeclared" not in sys.argv
SHORT_PERIOD_S = PERIOD_S if IS_CONTROL else 0.001 if IS_DECLARED else 2.0


def check_promise(workspace):
    options = ["--gnmi-reads", *[f"--gnmi-cache-seconds={PERIOD_S}"] * IS_DECLARED]
    cluster = ConnectorCluster(
        workspace, LINKS, TRAFFIC, 300, 2, options=options, has_bgp=False, has_replayers=False
    )
    rates = {a: [TRAFFIC.get((a, b), 0) for b in cluster.sites] for a in cluster.sites}
    periods_s = [SHORT_PERIOD_S if site == "e" else PERIOD_S for site in cluster.sites]
    device = {"offered_gbps": rates, "period_s": periods_s, "booted_at_s": time.time() - 1000}
    workspace.write_file("device.json", json.dumps(device))
    directory = Path(__file__).resolve().parent
    environment = {
        "PYTHONPATH": f"{directory}:{directory.parents[1]}",
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    for node in cluster.routers:
        cluster.start_node(
            node, "--data-plane=mixed_session:ExampleDriver", environment=environment
        )
    cluster.start_nodes()
    cluster.wait_for_plans()
    time.sleep(3 * PERIOD_S)
    samples = []
    for _ in range(200):
        states = dict(zip("ab", cluster.get_states(3, (0, 1)), strict=True))
        flows = [e.policies.compute_path_flow(np.array(rates[a])).sum() for a, e in states.items()]
        samples.append((sum(each.offered_gbps.sum() for each in states.values()), sum(flows)))
        time.sleep(0.25)
    reported_gbps, admitted_gbps = np.array(samples).T
    print_log("reported Gbps:", *reported_gbps[::4].round().astype(int))
    print_log("admitted Gbps:", *admitted_gbps[::4].round().astype(int))
    fraction, median_gbps = admitted_gbps.mean() / 80, np.median(reported_gbps)
    return (
        fraction < 0.95 or abs(median_gbps - 80) > 8,
        "the routers report and admit 80 Gbps",
        f"they report a median of {median_gbps:.0f} Gbps, and admit {fraction:.1%}",
    )


run_reproduction(check_promise)
