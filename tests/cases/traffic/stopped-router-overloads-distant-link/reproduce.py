"""After one router stops, a distant emulated link exceeds 105% and drops traffic.

On the line a-b-c-d-e-f-g-h, the sources a and g share the link g-h of 100 Gbps. Router a is killed.
With --pause it is paused instead, and resumed 20 s later. With --control it keeps running.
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


def measure_loads(cluster, site, duration_s):
    """Return (seconds since cycle 0, highest Gbps on an arc, dropped bytes) of each read of
    ``site``.
    """
    end_s, samples = time.monotonic() + duration_s, []
    while time.monotonic() < end_s:
        state = cluster.get_state(site, 2.0)
        load_gbps = state.slice_load_gbps.sum(axis=0).max()
        samples.append(
            (time.time() - cluster.epoch_s, load_gbps, int(state.dropped_byte_count.sum()))
        )
        time.sleep(0.02)
    return samples


def reproduce_bug(workspace):
    links = [
        (first, second, 100 if second == "h" else 400, 5)
        for first, second in itertools.pairwise("abcdefgh")
    ]
    traffic = {("a", "h"): [80], ("g", "h"): [100]}
    write_scenario(workspace.root / "scenario", links, traffic, settings="slice_count = 1\n")
    with ScenarioCluster(workspace, start_delay_s=15) as cluster:
        owner = cluster.topology.get_site_index("g")
        cluster.start_nodes()
        cluster.sleep_until_cycle(12.5 / cluster.cycle_s)
        if "--pause" in sys.argv:
            cluster.processes["router-0"].send_signal(signal.SIGSTOP)
        elif not IS_CONTROL:
            cluster.kill_node("router-0")
        samples = measure_loads(cluster, owner, 20)
        if "--pause" in sys.argv:
            cluster.processes["router-0"].send_signal(signal.SIGCONT)
            samples += measure_loads(cluster, owner, 10)
        cluster.require_enough_cpu()
        for process in cluster.processes.values():
            process.terminate()
        for process in cluster.processes.values():
            process.wait(30)
    result = subprocess.run([GELTRUN, "verify", cluster.directory], capture_output=True, text=True)
    print(
        *[
            " ".join(line.split())
            for line in result.stdout.splitlines()
            if line.startswith("overload")
        ]
    )
    overloaded_s = [time_s for time_s, load_gbps, _ in samples if load_gbps > 105]
    period = f" from {overloaded_s[0]:.1f} to {overloaded_s[-1]:.1f} s" if overloaded_s else ""
    return bool(overloaded_s), (
        f"expected: at most 105 Gbps on g-h; observed: {max(sample[1] for sample in samples):.1f} "
        f"Gbps{period}, "
        f"{samples[-1][2] * 8e-9:.1f} Gbit dropped"
    )


run_reproduction(reproduce_bug)
