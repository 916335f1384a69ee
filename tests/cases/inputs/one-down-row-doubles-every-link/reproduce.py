"""A CSV that lists every link in both directions is directed, whatever the status of one row."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.oracles import run_plan
from harness.workspace import IS_CONTROL, run_checks


def check_capacity(workspace):
    """One row per interface. One end of the link C-D reports "down"."""
    rows = [
        (
            source,
            target,
            100,
            1,
            "down" if (source, target) == ("D", "C") and not IS_CONTROL else "up",
        )
        for ends in ("AB", "BC", "CD")
        for source, target in (ends, ends[::-1])
    ]
    workspace.write_csv("links.csv", "source,target,capacity_gbps,latency_ms,status", rows)
    workspace.write_csv("traffic.csv", "source,target,rate_gbps", [("A", "B", 180)])
    plan, stderr = run_plan(workspace, "links.csv", "--traffic", "traffic.csv")
    if plan is None:
        return True, f"expected 100 Gbps from A to B, or a refusal; observed {stderr!r}"
    capacity_gbps = next(link["capacity_gbps"] for link in plan["links"] if link["source"] == "A")
    return capacity_gbps == 100, (
        f"expected a capacity of 100 Gbps from A to B, and 100 carried; observed {capacity_gbps:g} "
        f"and {plan['summary']['carried_gbps']:g}, stderr {stderr!r}"
    )


run_checks(check_capacity)
