"""O11: once a drain returns, no device sends traffic through the link.

The link is one of a bundle's two members. With --control, both are drained.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import json

import numpy as np

from harness.connector_cluster import ConnectorCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100, 1, ""), ("b", "a", 100, 1, ""), ("a", "c", 100, 5, "")]
LINKS += [("b", "c", 100, 5, "")]
RATE_GBPS = 60.0
TRAFFIC = {("a", "b"): RATE_GBPS}
DRAINED_LINK, MEMBER_COUNT, BUNDLE_ARC = 0, 2, 0


def check_promise(workspace):
    cluster = ConnectorCluster(
        workspace, LINKS, TRAFFIC, options=["--gnmi-reads"], has_bgp=False, has_replayers=False
    )
    cluster.start_drivers(TRAFFIC)
    cluster.wait_for_plans()
    links = ["a-b", "b-a"] if IS_CONTROL else ["a-b"]
    print_log(workspace.run_geltrun("drain", "cluster", "--link", *links).stdout)
    time.sleep(12)
    link_sets = json.loads((workspace.root / "links-0.json").read_text())
    policies = cluster.get_state(0, 5).policies
    flow_gbps = policies.compute_path_flow(np.array([0, RATE_GBPS, 0]))
    bundle_gbps = policies.paths.compute_arc_load(flow_gbps, 6)[BUNDLE_ARC]
    print_log(f"the bundle carries {bundle_gbps:.0f} Gbps; the driver's state has", link_sets)
    # An adjacency SID divides traffic over the members, except those that the state names.
    is_named = any(DRAINED_LINK in each for each in link_sets.values())
    member_gbps = 0.0 if is_named else bundle_gbps / MEMBER_COUNT
    return (
        member_gbps > 0,
        "the driver's state has no traffic on the drained link",
        f"{member_gbps:.0f} of {RATE_GBPS:.0f} Gbps",
    )


run_reproduction(check_promise)
