"""A device's policies are replaced before they expire, also when a loan is not renewed.

--control kills no router.
"""

import itertools
import json
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [(*ends, 100) for ends in ("ab", "bc", "ac", "cd", "ad", "ae", "eb")]
FORECAST = {("a", "b"): 50, ("c", "a"): 60, ("d", "b"): 30, ("b", "d"): 20, ("e", "b"): 60}
TRAFFIC = [(0, 1, 250.0), (0, 3, 30.0), (1, 3, 20.0)]  # Router a borrows on the link from e to b.
APPLY_S, EXPIRY_LEAD_S = 6.0, 13.0  # of router a; the lead covers two calls


def check_promise(workspace):
    def write_settings(apply_s):
        limits = {"expiry_lead_s": EXPIRY_LEAD_S}
        settings = {"traffic": TRAFFIC, "apply_s": [apply_s, 0, 0, 0, 0], "limits": limits}
        workspace.write_file("devices.tmp", json.dumps(settings))
        (workspace.root / "devices.tmp").replace(workspace.root / "devices.json")

    def read_states():
        lines = (workspace.root / "device-0.jsonl").read_text().splitlines()
        return list(map(json.loads, lines))

    options = {"slice_count": 2, "cycle_s": 300, "has_replayers": False}
    cluster = MonitoredCluster(
        workspace, LINKS, [FORECAST] * 9, options=["--gnmi-reads"], **options
    )
    write_settings(0)
    environment = {"PYTHONPATH": str(Path(__file__).parents[2]), "PYTHONDONTWRITEBYTECODE": "1"}
    for node in cluster.nodes:
        arguments = ["--data-plane=harness.slow_driver:SlowDriver"] * node.startswith("router")
        cluster.start_node(node, *arguments, environment=environment)
    require_condition(lambda: read_states()[-1]["limit_gbps"]["1"] > 245, 90, "a loan to a")
    if not IS_CONTROL:
        cluster.kill_node("router-4")
    time.sleep(6)  # The repair precedes the slow calls, so router a never disconnects.
    write_settings(APPLY_S)
    time.sleep(55)

    previous, state = min(
        itertools.pairwise(read_states()),
        key=lambda pair: pair[0]["expires_at_s"] - pair[1]["applied_at_s"],
    )
    print_log(previous, state)
    gap_s = state["applied_at_s"] - previous["expires_at_s"]
    return (
        gap_s > 0,
        f"a call {EXPIRY_LEAD_S:g} s before each expiry, and no time without policies",
        f"a call {previous['expires_at_s'] - state['called_at_s']:.1f} s before an expiry,"
        f" and {max(gap_s, 0):.1f} s without any policy at router a",
    )


run_reproduction(check_promise)
