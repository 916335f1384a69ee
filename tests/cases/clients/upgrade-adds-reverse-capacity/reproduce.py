"""``plan --upgrades`` predicts the gain of a second circuit like the first."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.workspace import IS_CONTROL, run_reproduction

HEADER = "source,target,capacity_gbps,reverse_capacity_gbps,latency_ms\n"


def check_promise(workspace):
    circuit = f"a,b,100,{100 if IS_CONTROL else 10},1\n"
    (workspace.root / "traffic.csv").write_text("source,target,rate_gbps\na,b,50\nb,a,300\n")

    def run_plan(circuit_count):
        (workspace.root / "links.csv").write_text(HEADER + circuit * circuit_count)
        options = "--traffic", "traffic.csv", "--upgrades", "--json"
        return json.loads(workspace.run_geltrun("plan", "links.csv", *options).stdout)

    before, after = run_plan(1), run_plan(2)
    expected_gbps = after["summary"]["carried_gbps"] - before["summary"]["carried_gbps"]
    gained_gbps = before["upgrades"][0]["gained_gbps"]
    return abs(gained_gbps - expected_gbps) > 1, (
        f"expected a gain of {expected_gbps:.1f} Gbps; observed {gained_gbps:.1f}"
    )


run_reproduction(check_promise)
