"""A pair whose traffic needs more than 16 paths loses the traffic of the further paths.

24 disjoint routes of 100 Gbps lead from a to z, and a offers 95% of their capacity.
--control has 16 routes.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import check_bottleneck_throughput, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

ROUTE_COUNT = 16 if IS_CONTROL else 24


def reproduce_bug(workspace):
    # Each route is one link between the two inner layers, so that 12 routers suffice.
    routes = [(f"m{index % 4}", f"n{index // 4}") for index in range(ROUTE_COUNT)]
    links = [(first, second, 100, 5) for first, second in routes]
    links += [("a", site, 400, 5) for site in sorted({first for first, _ in routes})] * 2
    links += [(site, "z", 400, 5) for site in sorted({second for _, second in routes})] * 2
    traffic = {("a", "z"): [95 * ROUTE_COUNT]}
    write_scenario(workspace.root / "scenario", links, traffic, settings="slice_count = 1\n")
    return check_bottleneck_throughput(workspace, 100 * ROUTE_COUNT, 1, 3, cycle_s=15)


run_reproduction(reproduce_bug)
