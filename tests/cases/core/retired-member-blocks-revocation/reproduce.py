"""B5, C76: the connected routers must get the allowance of a router that is cut off.

The only bundle of site 4 has one live member, which fails, and one retired member.
--control omits the retired member.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.ring_cluster import build_cluster
from harness.scenario_files import format_link_failure
from harness.workspace import IS_CONTROL, HarnessError, run_reproduction

LINKS = [(4, 1, 100, 100), (0, 1, 400, 400), (0, 2, 400, 400), (1, 2, 400, 400), (2, 3, 100, 100)]
RETIRED_LINK = 4, 1, 0, 0
HISTORY_GBPS = {(0, 2): 110, (1, 3): 70, (4, 3): 40}
TRAFFIC_GBPS = {(0, 2): 10, (1, 3): 100, (4, 3): 100}
OPTIMUM_GBPS = 110


def run_test(workspace):
    links, events = LINKS + [RETIRED_LINK] * (not IS_CONTROL), format_link_failure(0, 1, 99)
    with build_cluster(
        workspace, links, HISTORY_GBPS, TRAFFIC_GBPS, cycle_s=30, events=events
    ) as cluster:
        site_slice = cluster.network.site_slice
        if not site_slice[0] != site_slice[1] == site_slice[4]:
            raise HarnessError(f"site_slice is {site_slice}; expected sites 1 and 4 in one slice")
        cluster.start_cluster()
        ratios = [cluster.measure_admitted_gbps(cycle) / OPTIMUM_GBPS for cycle in (2, 3)]
        return max(ratios) < 0.95, (
            f"expected: 95% of {OPTIMUM_GBPS} Gbps in each cycle; observed: {max(ratios):.1%}"
        )


run_reproduction(run_test)
