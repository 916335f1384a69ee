"""K24: a restarted controller keeps its BGP policies until they are replaced, also with a
standby.
"""

import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import itertools
import json
import shutil

from harness.bgp import Gobgp
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, print_log, require_condition, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("c", "d", 100), ("d", "a", 100)]
TRAFFIC = [dict.fromkeys(itertools.permutations("abcd", 2), 10.0)] * 20


def check_promise(workspace):
    daemons = [Gobgp(workspace, index) for index in (1, 2)]
    standbys = () if IS_CONTROL else ("controller-0-1",)
    cluster = MonitoredCluster(
        workspace,
        LINKS,
        TRAFFIC,
        cycle_s=30,
        standbys=standbys,
        options=("--gobgp-port", daemons[0].api_port),
    )
    # Both instances share one loopback here, so the standby's copy names the second daemon's port.
    directories = {"controller-0": cluster.directory, "controller-0-1": workspace.root / "standby"}
    shutil.copytree(cluster.directory, directories["controller-0-1"])
    manifest = json.loads((cluster.directory / "run.json").read_text())
    manifest["settings"]["gobgp_port"] = daemons[1].api_port
    (directories["controller-0-1"] / "run.json").write_text(json.dumps(manifest))
    for name in cluster.nodes:
        cluster.start_node(name, directory=directories.get(name))

    def count_policies():
        return len(daemons[0].peer.routes.keys() | daemons[1].peer.routes.keys())

    def find_leader():
        names = ("controller-0", *standbys)
        return next(
            (n for n in names if not cluster.fetch_metrics(n)["geltrun_controller_standby"]), None
        )

    def restart_leader(leader):
        """Return the seconds during which the peers lacked policies, and the lowest count."""
        cluster.kill_node(leader)
        cluster.start_node(leader, directory=directories[leader])
        counts = []
        for _ in range(400):
            time.sleep(0.05)
            counts.append(count_policies())
        cluster.wait_for_plans(1)
        return round(0.05 * sum(count < 12 for count in counts), 2), min(counts)

    cluster.wait_for_plans()
    require_condition(
        lambda: count_policies() == 12 and all(d.peer.is_established for d in daemons),
        60,
        "12 policies",
    )
    results = []
    for _ in range(3):
        results.append(restart_leader(require_condition(find_leader, 30, "a leader")))
        print_log("restart: (seconds without all policies, fewest policies) =", results[-1])
    leader = require_condition(find_leader, 30, "a leader")
    for name in {"controller-0", *standbys} - {leader}:
        cluster.kill_node(name)
    results.append(restart_leader(leader))
    print_log("restart with no other instance running:", results[-1])
    gaps = [result for result in results if result[0]]
    return gaps, (
        f"expected 12 policies at the BGP peers throughout 4 restarts; observed {len(gaps)} "
        "restarts"
        f" with a gap, as (seconds, fewest policies): {results}"
    )


run_reproduction(check_promise)
