"""A migration must not silently remove the shared-risk group that `circuit add --srlg` has set.

The circuit list has the added circuit, but not its group. With --control it has both.
With --earlier-deployment, the group is set after `provision --from`, by repeating `circuit add`.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, CircuitCluster
from harness.workspace import IS_CONTROL, run_reproduction
from tools.group_scenario import measure_bundle_load, write_group_scenario

GROUPS = {"FRA-PAR": "duct"}
ADDED_LINK = "LON-MIL", "lon", "mil", 400


def run_test(cluster):
    write_group_scenario(cluster.root / "scenario", GROUPS)
    cluster.start_cluster()
    add_words = (
        "circuit",
        "add",
        "cluster",
        *ADDED_LINK[:3],
        "--capacity-gbps=400",
        "--latency-ms=2",
    )
    is_earlier = "--earlier-deployment" in sys.argv
    cluster.require_success(*add_words, *["--srlg=duct"] * (not is_earlier))
    groups = GROUPS | ({"LON-MIL": "duct"} if IS_CONTROL else {})
    write_group_scenario(cluster.root / "export", groups, [*LINKS, ADDED_LINK])
    output = cluster.require_success("provision", "export", "next", "--from=cluster").stdout
    if is_earlier:
        cluster.require_success(*add_words, "--srlg=duct")
    result = cluster.run_command("migrate", "prepare", "cluster", "--to=next")
    if result.returncode == 2 or "LON-MIL" in output + result.stdout:
        return False, "a command has named the change of LON-MIL"
    for step in "commit", "finish":
        cluster.run_step(step, "next")
    cluster.require_success("drain", "cluster", "--group=duct")
    time.sleep(3)
    load_gbps = measure_bundle_load(cluster, "lon", "mil")
    return (
        load_gbps > 0.01,
        "a message or a refusal for LON-MIL, or else no traffic on it after `drain --group duct`",
        f"no command names LON-MIL, which carries {load_gbps:.1f} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
