"""The parallel edges of an undirected graph keep their order, whichever end is their source.

With --control both edges have the same source.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import IS_CONTROL, run_reproduction

EDGES = [("a", "b", 10) if IS_CONTROL else ("b", "a", 10), ("a", "b", 100)]


def check_promise(workspace):
    edges = "".join(
        f'<edge source="{source}" target="{target}"><data key="c">{gbps}</data></edge>'
        for source, target, gbps in EDGES
    )
    (workspace.root / "links.graphml").write_text(
        '<graphml xmlns="http://graphml.graphdrawing.org/xmlns">'
        '<key id="c" for="edge" attr.name="capacity_gbps" attr.type="double"/>'
        f'<graph edgedefault="undirected"><node id="a"/><node id="b"/>{edges}</graph></graphml>'
    )
    (workspace.root / "traffic.csv").write_text("source,target,rate_gbps\na,b,80\n")
    options = "--traffic", "traffic.csv", "--fail-link", 0, "--json"
    result = workspace.run_geltrun("plan", "links.graphml", *options)
    carried_gbps = json.loads(result.stdout)["summary"]["carried_gbps"]
    return carried_gbps < 79, f"expected 80 Gbps without link 0; observed {carried_gbps:.1f}"


run_reproduction(check_promise)
