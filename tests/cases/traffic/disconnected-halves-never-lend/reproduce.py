"""A network of two equal disconnected parts never lends shares.

In each part two slices have half of a link of 100 Gbps, and offer 90 and 5 Gbps.
--control joins the parts by one link that no traffic uses.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import check_bottleneck_throughput, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction


def reproduce_bug(workspace):
    links, traffic, history = [], {}, {}
    for part in "12":
        first, second, target = (name + part for name in "abz")
        links += [(first, second, 400, 5), (second, target, 100, 10)]
        traffic |= {(first, target): [90], (second, target): [5]}
        history |= {(first, target): 40 + 2 * int(part), (second, target): 39 + 2 * int(part)}
    if IS_CONTROL:
        links.append(("z1", "z2", 100, 10))
    write_scenario(
        workspace.root / "scenario", links, traffic, history, settings="slice_count = 2\n"
    )
    # All 190 Gbps fit the two links of 100 Gbps.
    return check_bottleneck_throughput(workspace, 200, 2, 4, cycle_s=20)


run_reproduction(reproduce_bug)
