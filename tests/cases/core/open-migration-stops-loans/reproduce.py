"""B5: an open migration must not idle a link whose provisioned shares it changes.

a and b each offer 45 Gbps over one link of 100 Gbps. The new deployment swaps their forecasts.
--control also commits and finishes the migration.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, measure_cycles, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "p", 400, 5), ("b", "p", 400, 5), ("p", "c", 100, 5)]
OFFERED_GBPS = 90
TRAFFIC = {(source, "c"): [OFFERED_GBPS / 2] * 12 for source in "ab"}


def measure_states(states):
    return sum(compute_policy_gbps(state).sum() for state in states)


def reproduce_bug(workspace):
    first, target = workspace.root / "deployment", workspace.root / "target"
    for name, forecast_gbps, arguments in (
        ("scenario", (70, 25), [first]),
        ("next-scenario", (25, 70), [target, "--from", first]),
    ):
        history = dict(zip(TRAFFIC, forecast_gbps, strict=True))
        write_scenario(workspace.root / name, LINKS, TRAFFIC, history, settings="slice_count = 2")
        workspace.run_geltrun("provision", workspace.root / name, *arguments, "--workers", 1)
    with ScenarioCluster(workspace, 20, start_delay_s=20) as cluster:
        cluster.start_nodes()
        cluster.sleep_until_cycle(0.3)
        for step in ["prepare", "commit", "finish"] if IS_CONTROL else ["prepare"]:
            workspace.run_geltrun("migrate", step, cluster.directory, "--to", target)
        cycle = int(cluster.get_cycle()) + 3  # Every earlier share lease has ended by then.
        (admitted_gbps,) = measure_cycles(cluster, cycle, cycle + 1, measure_states)
        cluster.require_enough_cpu()
    return bool(admitted_gbps < 0.95 * OFFERED_GBPS), (
        f"expected: the offered {OFFERED_GBPS} Gbps; observed: {admitted_gbps:.1f} Gbps"
    )


run_reproduction(reproduce_bug)
