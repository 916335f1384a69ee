"""plan must carry a matrix that fits the network, also if a part of it is interactive."""

import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.oracles import run_plan, solve_lowest_peak, sum_arc_capacity
from harness.workspace import IS_CONTROL, run_checks


def check_carried(workspace, links, rows):
    """The latencies sum to under 5 ms, so every path is within the default latency bound."""
    assert sum(link[3] for link in links) < 5
    peak = solve_lowest_peak(sum_arc_capacity(links), {row[:2]: row[3] for row in rows})
    assert peak < 1
    if IS_CONTROL:
        rows = [(source, target, "default", rate_gbps) for source, target, _, rate_gbps in rows]
    workspace.write_csv("links.csv", "source,target,capacity_gbps,latency_ms", links)
    workspace.write_csv("traffic.csv", "source,target,class,rate_gbps", rows)
    summary = run_plan(workspace, "links.csv", "--traffic", "traffic.csv")[0]["summary"]
    return summary["carried_gbps"] >= 0.999 * summary["offered_gbps"], (
        f"expected {summary['offered_gbps']:.1f} Gbps carried (HiGHS: it fits at {peak:.0%}); "
        f"observed {summary['carried_gbps']:.1f}, with an upper bound of "
        f"{summary['upper_bound_gbps']:.1f}"
    )


def check_ring(workspace):
    links = [("A", "B", 400, 0.8), ("B", "C", 400, 1.0), ("C", "D", 100, 0.3), ("D", "A", 100, 0.8)]
    rows = [
        ("D", "A", "interactive", 60),
        ("A", "C", "interactive", 170),
        ("D", "C", "default", 110),
        ("B", "D", "default", 150),
    ]
    return check_carried(workspace, links, rows)


def check_mesh(workspace):
    links = [
        ("A", "B", 500, 0.34),
        ("B", "C", 100, 0.5),
        ("C", "D", 100, 0.3),
        ("D", "A", 400, 1.0),
        ("D", "B", 100, 0.5),
    ]
    rows = [
        ("B", "D", "interactive", 260),
        ("D", "B", "interactive", 280),
        ("C", "A", "default", 90),
        ("B", "C", "default", 140),
    ]
    return check_carried(workspace, links, rows)


run_checks(check_ring, check_mesh)
