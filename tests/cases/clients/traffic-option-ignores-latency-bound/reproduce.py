"""``plan SCENARIO --traffic FILE`` keeps the scenario's latency bound."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import write_traffic
from harness.workspace import IS_CONTROL, run_reproduction

SETTINGS = (
    "format_version = 3\nslice_count = 1\n[classes]\nlatency_factor = 1.0\nlatency_slack_ms = 17\n"
)
# Both pairs prefer x > y. A detour adds 15 ms for a > b, and at least 19 ms for c > d.
LINKS = """source,target,capacity_gbps,latency_ms
x,y,100,3
a,x,100,1
y,b,100,1
a,b,100,20
c,x,100,51
y,d,100,51
c,d,100,125
"""
TRAFFIC = [{("a", "b", "interactive"): 90.0, ("c", "d", "interactive"): 90.0}]


def check_promise(workspace):
    (scenario := workspace.root / "scenario").mkdir()
    (scenario / "sites.csv").write_text("\n".join(["site", *"abcdxy"]))
    (scenario / "links.csv").write_text(LINKS)
    (scenario / "scenario.toml").write_text(SETTINGS)
    write_traffic(scenario / "traffic.npz", TRAFFIC, 300)
    options = () if IS_CONTROL else ("--traffic", "scenario/traffic.npz")
    result = json.loads(workspace.run_geltrun("plan", "scenario", "--json", *options).stdout)
    bound_ms = {"a": 5 + 17, "c": 105 + 17}
    excess_gbps = sum(
        demand["carried_gbps"] * path["fraction"]
        for demand in result["demands"]
        for path in demand["paths"]
        if path["latency_ms"] > bound_ms[demand["source"]]
    )
    return (
        excess_gbps > 1,
        f"expected 0 Gbps above the scenario's latency bound; observed {excess_gbps:.1f}",
    )


run_reproduction(check_promise)
