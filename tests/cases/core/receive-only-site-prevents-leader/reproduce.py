"""B8, C67: a slice with a standby must elect a leader if its instances reach every router.

Site 0 has only an inbound link. --control gives that link both directions.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import build_cluster
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [(1, 2, 100, 100), (2, 3, 100, 100)]
TRAFFIC_GBPS = {(1, 0): 40, (1, 3): 40, (2, 0): 40, (3, 1): 40}


def run_test(workspace):
    links = [(1, 0, 100, 100 * IS_CONTROL), *LINKS]
    standbys = "controller-0-1", "controller-1-1"
    with build_cluster(workspace, links, TRAFFIC_GBPS, TRAFFIC_GBPS, standbys=standbys) as cluster:
        cluster.start_nodes()
        cluster.sleep_until_cycle(4.5)
        cluster.print_states(f"site_slice {cluster.network.site_slice}")
        controllers = (node for node in cluster.nodes if node.startswith("controller"))
        leaders = [n for n in controllers if not cluster.get_controller_state(n).is_standby]
        return len(leaders) < 2, f"expected: a leader in each of 2 slices; observed: {leaders}"


run_reproduction(run_test)
