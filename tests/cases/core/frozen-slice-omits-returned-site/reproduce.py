"""B5: a router that was paused when its slice was frozen must receive traffic after it resumes.

With --control it resumes before the freeze.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.cluster import compute_policy_gbps
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction

LINKS = [("a", "b", 400, 5), ("b", "c", 400, 5), ("c", "d", 400, 5), ("d", "a", 400, 5)]
TRAFFIC = {(source, target): [20] * 8 for source in "abcd" for target in "abcd" if source != target}
OFFERED_GBPS = 20 * len(TRAFFIC)


def reproduce_bug(workspace):
    write_scenario(workspace.root / "scenario", LINKS, TRAFFIC, settings="slice_count = 1")
    with ScenarioCluster(workspace, 30, start_delay_s=20) as cluster:
        cluster.start_nodes()
        cluster.sleep_until_cycle(0.3)
        cluster.processes["router-3"].send_signal(signal.SIGSTOP)
        time.sleep(15)
        if IS_CONTROL:
            cluster.processes["router-3"].send_signal(signal.SIGCONT)
            time.sleep(15)
        workspace.run_geltrun("freeze", cluster.directory, "--slice", 0)
        cluster.processes["router-3"].send_signal(signal.SIGCONT)
        time.sleep(20)
        states = cluster.get_states(2.0)
    admitted_gbps = sum(compute_policy_gbps(state).sum() for state in states)
    return admitted_gbps < 0.95 * OFFERED_GBPS, (
        f"expected: {OFFERED_GBPS} Gbps are admitted 20 s after the router resumed; "
        f"observed: {admitted_gbps:.0f}"
    )


run_reproduction(reproduce_bug)
