"""O19, O20: ``freeze`` succeeds in a partition, and the slice's other leader keeps changing paths.

Routers a, b and c are cut off with the standby, which then leads them. A link between them fails
after the freeze. --control has the same cut of links, but the operator still reaches every node.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.named_cluster import NamedCluster, NamedScenario
from harness.scenario_files import list_site_pairs
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

BUNDLES = "ab", "bc", "ac", "cd", "de", "ef", "fg", "gd", "ga"
RATES_GBPS = dict.fromkeys(list_site_pairs("abcdefg"), 4)
SCENARIO = NamedScenario([(*e, 100, 5) for e in BUNDLES], RATES_GBPS, slice_count=1)
STANDBY = "controller-0-1"


def read_paths_digest(cluster):
    return cluster.read_named_states()["a"].policies.paths_digest


def reproduce_bug(workspace):
    with NamedCluster(workspace, SCENARIO, 2, has_namespaces=True) as cluster:
        cluster.start_cluster()
        time.sleep(3)
        nodes = [*map(cluster.get_node, "abc"), STANDBY]
        others = [e for e in (*cluster.routers, "controller-0", "operator") if e not in nodes]
        others = others[:-1] if IS_CONTROL else others
        pairs = [pair for a in nodes for b in others for pair in ((a, b), (b, a))]
        cluster.set_blackholes(pairs, True)
        require_condition(
            lambda: not cluster.get_controller_state(STANDBY).is_standby, 30, "leader"
        )
        time.sleep(20)  # for the plans that follow the cut and its loans
        status = cluster.send_command("freeze", "--slice=0", "--timeout=10").returncode
        time.sleep(2)
        digest = read_paths_digest(cluster)
        link_ends = cluster.get_node("a"), cluster.get_node("b")
        cluster.set_blackholes([link_ends, link_ends[::-1]], True)
        time.sleep(10)
        has_new_paths = read_paths_digest(cluster) != digest
        print_log(STANDBY, cluster.get_controller_state(STANDBY))
    return (
        status == 0 and has_new_paths,
        "a failure of the command, or unchanged paths on router a",
        f"exit status {status}, and {'new' if has_new_paths else 'unchanged'} paths",
    )


run_reproduction(reproduce_bug)
