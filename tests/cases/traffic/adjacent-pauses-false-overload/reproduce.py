"""`verify` reports an overload that did not happen, after adjacent routers were paused together.

The sources a and d share the link e-f. The routers a, b and c are paused for 45 s, and d gets a's
allowance. Each of them also has a link to d, which keeps running. --control pauses only a.
"""

import itertools
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.scenario_cluster import ScenarioCluster, write_scenario
from harness.workspace import GELTRUN, IS_CONTROL, run_reproduction

PAUSED_ROUTERS = ["router-0"] if IS_CONTROL else ["router-0", "router-1", "router-2"]
PAUSE_S = 45


def measure_peak_load(cluster, site, duration_s):
    """Return the highest Gbps that ``site`` measures on an arc, and the bytes that it has
    dropped.
    """
    end_s, peak_gbps = time.monotonic() + duration_s, 0.0
    while time.monotonic() < end_s:
        state = cluster.get_state(site, 2.0)
        peak_gbps = max(peak_gbps, state.slice_load_gbps.sum(axis=0).max())
        time.sleep(0.02)
    return peak_gbps, int(state.dropped_byte_count.sum())


def reproduce_bug(workspace):
    links = [
        (first, second, 100 if second == "f" else 400, 5)
        for first, second in itertools.pairwise("abcdef")
    ]
    links += [("a", "d", 400, 5), ("b", "d", 400, 5)]
    traffic = {("a", "f"): [80], ("d", "f"): [100]}
    write_scenario(workspace.root / "scenario", links, traffic, settings="slice_count = 1\n")
    with ScenarioCluster(workspace, start_delay_s=15) as cluster:
        owner = cluster.topology.get_site_index("e")
        cluster.start_nodes()
        cluster.sleep_until_cycle(8 / cluster.cycle_s)
        peak_gbps = 0.0
        for signal_number, duration_s in (signal.SIGSTOP, PAUSE_S), (signal.SIGCONT, 10):
            for router in PAUSED_ROUTERS:
                cluster.processes[router].send_signal(signal_number)
            load_gbps, dropped_byte_count = measure_peak_load(cluster, owner, duration_s)
            peak_gbps = max(peak_gbps, load_gbps)
        cluster.require_enough_cpu()
        for process in cluster.processes.values():
            process.terminate()
        for process in cluster.processes.values():
            process.wait(30)
    result = subprocess.run([GELTRUN, "verify", cluster.directory], capture_output=True, text=True)
    [verdict] = [line.split() for line in result.stdout.splitlines() if line.startswith("overload")]
    return verdict[1] == "violated", (
        f"expected: overload held, since e measured at most {peak_gbps:.1f} of 100 Gbps and "
        "dropped "
        f"{dropped_byte_count} bytes; observed: {' '.join(verdict)}"
    )


run_reproduction(reproduce_bug)
