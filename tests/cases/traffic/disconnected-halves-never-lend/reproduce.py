"""A network of two equal disconnected parts never lends shares.

In each part two slices have half of a link of 100 Gbps, and offer 90 and 5 Gbps.
--control joins the parts by one link that no traffic uses.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import harness


def reproduce_bug(work_directory):
    links, traffic, history = [], {}, {}
    for part in "12":
        first, second, target = (name + part for name in "abz")
        links += [(first, second, 400, 5), (second, target, 100, 10)]
        traffic |= {(first, target): [90], (second, target): [5]}
        history |= {(first, target): 40 + 2 * int(part), (second, target): 39 + 2 * int(part)}
    if harness.IS_CONTROL:
        links.append(("z1", "z2", 100, 10))
    harness.write_scenario(
        work_directory / "scenario", links, traffic, history, settings="slice_count = 2\n"
    )
    # All 190 Gbps fit the two links of 100 Gbps.
    return harness.check_bottleneck_throughput(work_directory, 200, 2, 4, cycle_s=20)


harness.run_reproduction(reproduce_bug)
