"""The edges of undirected GraphML and GML files keep their source and target.

With --control the same edges are in CSV files.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import IS_CONTROL, run_reproduction

RATE_GBPS = 80


def format_csv(edges):
    rows = [edges[0].keys(), *(edge.values() for edge in edges)]
    return "".join(",".join(map(str, row)) + "\n" for row in rows)


def format_gml(edges):
    node_ids = {"a": 0, "b": 1}
    items = [" ".join(f"{k} {node_ids.get(v, v)}" for k, v in edge.items()) for edge in edges]
    text = "".join(f"edge [ {item} ]\n" for item in items)
    return f'graph [\nnode [ id 0 label "a" ]\nnode [ id 1 label "b" ]\n{text}]\n'


def format_graphml(edges):
    names = list(edges[0])[2:]
    text = '<graphml xmlns="http://graphml.graphdrawing.org/xmlns">'
    for name in names:
        text += f'<key id="{name}" for="edge" attr.name="{name}" attr.type="double"/>'
    text += '<graph edgedefault="undirected"><node id="a"/><node id="b"/>'
    for edge in edges:
        data = "".join(f'<data key="{name}">{edge[name]}</data>' for name in names)
        text += f'<edge source="{edge["source"]}" target="{edge["target"]}">{data}</edge>'
    return text + "</graph></graphml>"


def check_promise(workspace):
    (workspace.root / "traffic.csv").write_text(f"source,target,rate_gbps\nb,a,{RATE_GBPS}\n")
    edge = {"source": "b", "target": "a", "capacity_gbps": 100, "latency_ms": 1}
    inputs = {
        "asymmetric": ([edge | {"reverse_capacity_gbps": 10}], []),
        "directions": ([edge, edge | {"source": "a", "target": "b"}], ["--directed"]),
    }
    formatters = {"graphml": format_graphml, "gml": format_gml}
    carried_gbps = {}
    for suffix, format_edges in ({"csv": format_csv} if IS_CONTROL else formatters).items():
        for stem, (edges, options) in inputs.items():
            (workspace.root / (name := f"{stem}.{suffix}")).write_text(format_edges(edges))
            result = workspace.run_geltrun(
                "plan", name, "--traffic=traffic.csv", "--json", *options
            )
            carried_gbps[name] = round(json.loads(result.stdout)["summary"]["carried_gbps"])
    has_bug = set(carried_gbps.values()) != {RATE_GBPS}
    return has_bug, f"expected {RATE_GBPS} Gbps carried; observed {carried_gbps}"


run_reproduction(check_promise)
