"""A list of shared-risk groups in node-link JSON or GML must give the groups that it names."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
import json

from harness.oracles import run_plan
from harness.workspace import IS_CONTROL, run_checks

# Both links of site A are in group 7, so its failure disconnects A.
EDGES = [("A", "B", [3, 7]), ("A", "C", [7, 9]), ("B", "C", [])]


def check_sweep(workspace, name):
    workspace.write_csv("traffic.csv", "source,target,rate_gbps", [("A", "B", 50)])
    plan, stderr = run_plan(workspace, name, "--traffic", "traffic.csv", "--sweep", "group")
    observed = (
        {each["name"]: round(each["lost_gbps"]) for each in plan["failures"]} if plan else None
    )
    expected = {"7": 50, "3": 0, "9": 0}
    return (
        observed == expected,
        f"expected losses {expected}; observed {observed}, stderr {stderr!r}",
    )


def check_node_link_json(workspace):
    links = [
        {
            "source": source,
            "target": target,
            "capacity_gbps": 100,
            "latency_ms": 1,
            "srlgs": ";".join(map(str, groups)) if IS_CONTROL else groups,
        }
        for source, target, groups in EDGES
    ]
    document = {"nodes": [{"id": site} for site in "ABC"], "links": links}
    return check_sweep(workspace, workspace.write_file("network.json", json.dumps(document)))


def check_gml(workspace):
    """GML writes a list as a repeated key."""
    lines = [
        "graph [",
        *(f'  node [ id {index} label "{site}" ]' for index, site in enumerate("ABC")),
    ]
    for source, target, groups in EDGES:
        srlg = (
            f'srlg "{";".join(map(str, groups))}"'
            if IS_CONTROL
            else " ".join(f"srlg {each}" for each in groups)
        )
        ends = f"source {'ABC'.index(source)} target {'ABC'.index(target)}"
        lines.append(f"  edge [ {ends} capacity_gbps 100 latency_ms 1 {srlg} ]")
    return check_sweep(workspace, workspace.write_file("network.gml", "\n".join([*lines, "]\n"])))


run_checks(check_node_link_json, check_gml)
