"""The guide's migration must not install more segments than the operator allowed (C18)."""

import sys
import time
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import SITES, CircuitCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

MAX_SEGMENT_DEPTH = 4
DEPTH_OPTION = f"--max-segment-depth={MAX_SEGMENT_DEPTH}"


def measure_paths(cluster):
    """Return the longest segment list, and the count and the Gbps of those above the depth."""
    states = cluster.read_router_states().values()
    depths = np.concatenate([np.diff(each.policies.paths.path_offset) for each in states])
    flows_gbps = np.concatenate(
        [each.policies.compute_path_flow(each.offered_gbps) for each in states]
    )
    is_too_deep = depths > MAX_SEGMENT_DEPTH
    return int(depths.max()), int(is_too_deep.sum()), float(flows_gbps[is_too_deep].sum())


def run_test(cluster):
    # In a ring of 6 sites, the second path between neighbours has 5 hops.
    links = [(f"RING-{i}", site, SITES[(i + 1) % 6], 400) for i, site in enumerate(SITES)]
    cluster.start_cluster(links=links, provision_options=[DEPTH_OPTION])
    depth_before = measure_paths(cluster)[0]
    rates_gbps = {(a, b): 22.0 for a in SITES for b in SITES if a != b}
    write_scenario(cluster.root / "recent-scenario", links=links, rates_gbps=rates_gbps)
    options = [DEPTH_OPTION] if IS_CONTROL else []
    result = cluster.run_command(
        "provision", "recent-scenario", "new", "--from", "cluster", *options
    )
    if result.returncode != 2:  # A refusal that asks for the option is right too.
        cluster.run_migration("new")
    cluster.require_success("drain", "cluster", "--link=RING-0", "--force")
    time.sleep(3)
    depth, path_count, flow_gbps = measure_paths(cluster)
    return (
        depth > MAX_SEGMENT_DEPTH,
        f"no installed segment list has over {MAX_SEGMENT_DEPTH} segments",
        f"the longest has {depth_before} before the migration and {depth} after it; "
        f"{path_count} lists are too deep, and carry {flow_gbps:.1f} Gbps",
    )


run_reproduction(run_test, CircuitCluster)
