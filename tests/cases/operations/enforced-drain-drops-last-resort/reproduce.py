"""After a drain that skipped a router, the drained router is no last resort.

``drain --router d1`` succeeds while the drained site e is switched off, so routers enforce it on
every plan. Router b, the only neighbor of the sibling d2 outside its site, then stops.
--control keeps e running. --mode=lp gives d2 a further exit, from which a has no path.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.named_cluster import NamedCluster, NamedScenario
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

OPTIONS = [each for each in sys.argv if each == "--mode=lp"]
ENDS = [("a", "d1"), ("a", "b"), ("b", "d2"), ("d1", "d2"), ("a", "e")]
ENDS += [("d2", "f")] * len(OPTIONS)
RATES_GBPS = {("a", "d"): 100} if OPTIONS else {("a", "d"): 60, ("d", "a"): 40}
SCENARIO = NamedScenario([(*ends, 400, 5) for ends in ENDS], RATES_GBPS, cycle_s=10)


def drain_equipment(cluster, *options):
    if status := cluster.send_command("drain", *options).returncode:
        raise HarnessError(f"the exit status of the drain is {status}")


def reproduce_bug(workspace):
    with NamedCluster(workspace, SCENARIO) as cluster:
        cluster.start_cluster(*OPTIONS)
        drain_equipment(cluster, "--site=e")
        if not IS_CONTROL:
            cluster.kill_node(cluster.get_node("e"))
        time.sleep(5)
        drain_equipment(cluster, "--router=d1")
        cluster.kill_node(cluster.get_node("b"))
        time.sleep(2 * SCENARIO.cycle_s)
        admitted_gbps = cluster.measure_admitted_gbps(3, "2 cycles after b stopped:")
    return (
        admitted_gbps < 95,
        "d1 forwards its site's 100 Gbps, since no other path is left",
        f"{admitted_gbps:.1f} Gbps",
    )


run_reproduction(reproduce_bug)
