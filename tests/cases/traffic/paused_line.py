"""On the line a-b-c-d-e-f, the sources a and d share the link e-f, and some routers are paused."""

import itertools
import signal
import time

from harness.scenario_cluster import ScenarioCluster, write_scenario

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


def check_overload_verdict(workspace, paused_routers, extra_links=()):
    links = [
        (first, second, 100 if second == "f" else 400, 5)
        for first, second in itertools.pairwise("abcdef")
    ]
    links += extra_links
    traffic = {("a", "f"): [80], ("d", "f"): [100]}
    write_scenario(workspace.root / "scenario", links, traffic, settings="slice_count = 1\n")
    with ScenarioCluster(workspace, start_delay_s=15) as cluster:
        owner = cluster.topology.get_site_index("e")
        cluster.start_nodes()
        cluster.sleep_until_cycle(8 / cluster.cycle_s)
        peak_gbps = 0.0
        for signal_number, duration_s in (signal.SIGSTOP, PAUSE_S), (signal.SIGCONT, 10):
            for router in paused_routers:
                cluster.processes[router].send_signal(signal_number)
            load_gbps, dropped_byte_count = measure_peak_load(cluster, owner, duration_s)
            peak_gbps = max(peak_gbps, load_gbps)
        cluster.require_enough_cpu()
        for process in cluster.processes.values():
            process.terminate()
        for process in cluster.processes.values():
            process.wait(30)
    result = workspace.run_geltrun("verify", cluster.directory, check=False)
    [verdict] = [line.split() for line in result.stdout.splitlines() if line.startswith("overload")]
    return verdict[1] == "violated", (
        f"expected: overload held, since e measured at most {peak_gbps:.1f} of 100 Gbps and "
        "dropped "
        f"{dropped_byte_count} bytes; observed: {' '.join(verdict)}"
    )
