"""O11: a drained link stays out of its bundle, whichever command makes it a drained member.

By default, the only circuit between a and b is drained, and `circuit add` adds its replacement.
With --group, `circuit add` adds a member that belongs to a drained shared-risk group.
With --upgrade, the member is drained under 0.6.0, and the cluster is upgraded by the guide.
With --control, the drain is repeated at the end.
"""

import json
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import numpy as np

from harness.connector_cluster import ConnectorCluster
from harness.workspace import GELTRUN, IS_CONTROL, print_log, run_reproduction

LINKS = [("a", "b", 100, 1, ""), ("a", "c", 100, 5, ""), ("b", "c", 100, 5, "")]
RATE_GBPS = 60.0
TRAFFIC = {("a", "b"): RATE_GBPS}
CIRCUIT_OPTIONS = "--capacity-gbps=100", "--latency-ms=1"
BUNDLE_ARC, MEMBER_COUNT = 0, 2


def check_promise(workspace):
    def run_command(*arguments):
        print_log(*arguments, "->", workspace.run_geltrun(*arguments).stdout)

    def add_circuit(*arguments):
        run_command("circuit", "add", "cluster", *arguments, *CIRCUIT_OPTIONS)

    is_upgrade = "--upgrade" in sys.argv
    if is_upgrade:
        workspace.program = workspace.extract_release("76a24948", "0.6.0")
    links = LINKS + [("b", "a", 100, 1, "")] * is_upgrade
    cluster = ConnectorCluster(
        workspace, links, TRAFFIC, options=["--gnmi-reads"], has_bgp=False, has_replayers=False
    )
    cluster.start_drivers(TRAFFIC)
    cluster.wait_for_plans()
    drain_words, drained_link = ("drain", "cluster", "--link=a-b"), 0
    if is_upgrade:
        run_command(*drain_words)
        workspace.program = GELTRUN
        run_command("shares", "cluster", "static")
        environment = {"PYTHONPATH": str(Path(__file__).resolve().parents[2])}
        for node in cluster.nodes:  # The controller is the first.
            cluster.kill_node(node)
            options = ["--data-plane=harness.counter_driver:CounterDriver"] * ("router" in node)
            cluster.start_node(node, *options, environment=environment)
            time.sleep(5)
            cluster.wait_for_plans()
        run_command("shares", "cluster", "dynamic")
    elif "--group" in sys.argv:
        drain_words, drained_link = ("drain", "cluster", "--group=duct"), 4
        add_circuit("a-c-2", "a", "c", "--srlg=duct")
        run_command(*drain_words)
        add_circuit("a-b-2", "a", "b", "--srlg=duct")
    else:
        run_command(*drain_words)
        add_circuit("a-b-2", "a", "b")
    if IS_CONTROL:
        run_command(*drain_words)
    time.sleep(25)
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    print_log("status:", status["unusable_links"])
    link_sets = json.loads((workspace.root / "links-0.json").read_text())
    policies = cluster.get_state(0, 5).policies
    flow_gbps = policies.compute_path_flow(np.array([0, RATE_GBPS, 0]))
    bundle_gbps = policies.paths.compute_arc_load(flow_gbps, 6)[BUNDLE_ARC]
    print_log(f"the bundle carries {bundle_gbps:.0f} Gbps; the driver's state has", link_sets)
    # An adjacency SID divides traffic over the members, except those that the state names.
    is_named = any(drained_link in each for each in link_sets.values())
    member_gbps = 0.0 if is_named else bundle_gbps / MEMBER_COUNT
    return (
        member_gbps > 0,
        "the driver's state has no traffic on the drained link",
        f"{member_gbps:.0f} of {RATE_GBPS:.0f} Gbps",
    )


run_reproduction(check_promise)
