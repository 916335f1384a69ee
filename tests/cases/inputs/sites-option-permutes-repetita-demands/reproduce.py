"""The node indexes of REPETITA demands refer to the .graph file, whatever the order of --sites."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.oracles import run_plan
from harness.workspace import IS_CONTROL, run_checks

GRAPH = """NODES 3
label x y
Paris 0 0
London 0 0
Amsterdam 0 0

EDGES 4
label src dest weight bw delay
e0 0 1 1 100000000 3
e1 1 0 1 100000000 3
e2 1 2 1 10000000 3
e3 2 1 1 10000000 3
"""


def check_demand_ends(workspace):
    sites = [("Paris", 48.9, 2.4), ("London", 51.5, -0.1), ("Amsterdam", 52.4, 4.9)]
    workspace.write_csv(
        "sites.csv", "site,latitude,longitude", sites if IS_CONTROL else sorted(sites)
    )
    workspace.write_file("network.graph", GRAPH)
    workspace.write_file("network.demands", "DEMANDS 1\nlabel src dest bw\nd0 0 1 80000000\n")
    plan, stderr = run_plan(
        workspace,
        "network.graph",
        "--latency-unit",
        "ms",
        "--traffic",
        "network.demands",
        "--sites",
        "sites.csv",
    )
    expected = ("Paris", "London", 80)
    if plan is None:
        return True, f"expected {expected} or a refusal; observed {stderr!r}"
    demand = plan["demands"][0]
    observed = demand["source"], demand["target"], round(demand["carried_gbps"])
    return (
        observed == expected,
        f"expected (source, target, carried Gbps) {expected}; observed {observed}, stderr "
        f"{stderr!r}",
    )


run_checks(check_demand_ends)
