"""O11: a drain that waits for a cut-off router succeeds, although it was reversed meanwhile.

Router x is cut off from the management network, so ``drain --site h`` waits for it. Another
operator runs ``undrain``, and traffic returns to h. Then x is reachable again.
--control leaves the undrain out.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.named_cluster import NamedCluster, NamedScenario
from harness.workspace import IS_CONTROL, HarnessError, require_condition, run_reproduction

# Router x and its neighbour y have two short paths to every other site, and so none through h.
LINKS = [("a", "h", 100, 10), ("h", "z", 100, 10), ("a", "z", 100, 90), ("x", "y", 100, 1)]
LINKS += [(*ends, 5, 1) for ends in ("ya", "yz", "yp", "pa", "pz")]
RATES_GBPS = {("a", "z"): 70}
SCENARIO = NamedScenario(LINKS, RATES_GBPS, slice_count=1, settings="paths_per_demand = 2\n")


def read_transit_gbps(cluster):
    return float(cluster.read_named_states()["h"].slice_load_gbps.sum())


def reproduce_bug(workspace):
    with NamedCluster(workspace, SCENARIO, has_namespaces=True) as cluster:
        cluster.start_cluster()
        require_condition(lambda: read_transit_gbps(cluster) > 1, 20, "traffic through h")
        router = cluster.get_node("x")
        pairs = [("operator", router), (router, "operator")]
        cluster.set_blackholes(pairs, True)
        drain = ThreadPoolExecutor(1).submit(
            cluster.send_command, "drain", "--site=h", "--timeout=40"
        )
        require_condition(lambda: read_transit_gbps(cluster) < 0.01, 40, "no traffic through h")
        time.sleep(4)
        if drain.done():
            raise HarnessError("the drain has not waited for router x")
        if not IS_CONTROL:
            if cluster.send_command("undrain", "--site=h").returncode:
                raise HarnessError("the undrain has failed")
            require_condition(lambda: read_transit_gbps(cluster) > 1, 20, "traffic through h")
        cluster.set_blackholes(pairs, False)
        status = drain.result().returncode
        transit_gbps = read_transit_gbps(cluster)
    return (
        status == 0 and transit_gbps > 0.01,
        "a failure of the drain, or no traffic through h when it returns",
        f"exit status {status}, and {transit_gbps:.1f} Gbps",
    )


run_reproduction(reproduce_bug)
