"""A soft ceiling moves interactive traffic above its `max_latency_ms`, although it fits.

The direct link has 100 Gbps and 10 ms, and the detour 80 ms. 45 Gbps have a bound of 45 ms, and the
direct link has a soft ceiling of 25%. --control leaves the ceiling out.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "d", 100, 10, "leased"), ("a", "hub", 400, 40), ("hub", "d", 400, 40)]
SCENARIO = SiteScenario(["a", "hub", "d"], LINKS, {("a", "d", "interactive"): 45}, interval_s=15)
POLICY = '[[latency_bounds]]\nbetween = ["a", "d"]\nmax_latency_ms = 45\n'
POLICY += "" if IS_CONTROL else '[[ceilings]]\nmax_utilization = 0.25\ntags = ["leased"]\n'


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO, POLICY) as cluster:
        cluster.start_cluster()
        cluster.sleep_until_cycle(3.5)
        slow_gbps = cluster.compute_arc_loads(cluster.read_named_states()).get(("a", "hub"), 0.0)
        result = cluster.run_geltrun("verify", "cluster", check=False)
        verdicts = [line for line in result.stdout.splitlines() if line.startswith("latency")]
        cluster.require_running_nodes()
    return (
        slow_gbps > 1,
        "all 45 Gbps within 45 ms",
        f"{slow_gbps:.1f} Gbps take 80 ms; verify exits with {result.returncode}: "
        f"{' '.join(' '.join(verdicts).split())}",
    )


run_reproduction(reproduce_bug)
