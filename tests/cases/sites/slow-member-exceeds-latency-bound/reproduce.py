"""Interactive traffic crosses a circuit of 70 ms under `max_latency_ms = 45`, and `verify` passes.

a and d have two parallel circuits, of 10 and 70 ms, and an idle detour of 42 ms. A bundle spreads
its traffic over all members. --control gives both circuits 70 ms.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.site_cluster import SiteCluster, SiteScenario
from harness.workspace import IS_CONTROL, run_reproduction

MAX_LATENCY_MS = 45
MEMBER_LATENCIES_MS = 70 if IS_CONTROL else 10, 70
LINKS = [("a", "d", 100, latency_ms) for latency_ms in MEMBER_LATENCIES_MS]
LINKS += [("a", "hub", 400, 21), ("hub", "d", 400, 21)]
SCENARIO = SiteScenario(["a", "hub", "d"], LINKS, {("a", "d", "interactive"): 150}, interval_s=15)
POLICY = f'[[latency_bounds]]\nbetween = ["a", "d"]\nmax_latency_ms = {MAX_LATENCY_MS}\n'


def reproduce_bug(workspace):
    with SiteCluster(workspace, SCENARIO, POLICY) as cluster:
        cluster.start_cluster()
        cluster.sleep_until_cycle(3.5)
        loads_gbps = cluster.compute_arc_loads(cluster.read_named_states())
        result = cluster.run_geltrun("verify", "cluster", check=False)
        verdicts = [line for line in result.stdout.splitlines() if line.startswith("latency")]
        cluster.require_running_nodes()
    bundle_gbps = loads_gbps.get(("a", "d"), 0.0)
    slow_gbps = bundle_gbps * sum(e > MAX_LATENCY_MS for e in MEMBER_LATENCIES_MS) / 2
    return (
        slow_gbps > 1,
        f"all 150 Gbps within {MAX_LATENCY_MS} ms, since the detour of 42 ms has 400 Gbps",
        f"{bundle_gbps:.1f} Gbps on the bundle, so {slow_gbps:.1f} Gbps take 70 ms; "
        f"verify: {' '.join(' '.join(verdicts).split())}",
    )


run_reproduction(reproduce_bug)
