"""Without faults or loss, the admitted bytes equal the offered ones.

With --control the same constant traffic has a row every 2 s. --static selects static shares.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.monitored_cluster import MonitoredCluster
from harness.prometheus import Prometheus
from harness.workspace import (
    BYTES_PER_GIGABIT,
    IS_CONTROL,
    HarnessError,
    print_log,
    run_reproduction,
)

SITES = "abcdefgh"
LINKS = [(a, b, 400) for a, b in zip(SITES, SITES[1:] + SITES[0], strict=True)]
RATES = {(a, b, name): 10.0 for a, b, _ in LINKS for name in ("interactive", "default")}
CYCLE_S, END_S = 300, 420
ROW_S = 2 if IS_CONTROL else CYCLE_S


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace,
        LINKS,
        [RATES] * (3 * CYCLE_S // ROW_S),
        slice_count=2,
        cycle_s=CYCLE_S,
        interval_s=ROW_S,
        options=["--shares", "static" if "--static" in sys.argv else "dynamic"],
        start_delay_s=25,
        scenario_text=f"cycle_s = {CYCLE_S}\n",
    )
    cluster.start_nodes()
    cluster.wait_for_plans()
    cluster.sleep_until(15)
    prometheus, alerts = Prometheus.monitor_cluster(workspace, cluster.directory), set()

    def fetch_uncounted_seconds(name):
        state = cluster.fetch_state(name)
        offered_gbps = state.offered_gbps.sum()
        if state.policies.compute_path_flow(state.offered_gbps).sum() < 0.999 * offered_gbps:
            raise HarnessError(f"{name} limits its traffic")
        byte_count = float(state.offered_byte_count.sum()) - float(state.admitted_byte_count.sum())
        return float(byte_count / BYTES_PER_GIGABIT / offered_gbps)

    first_s = {name: fetch_uncounted_seconds(name) for name in cluster.routers}
    for elapsed_s in range(40, END_S + 1, 20):
        cluster.sleep_until(elapsed_s)
        uncounted_s = [round(fetch_uncounted_seconds(n) - first_s[n], 1) for n in cluster.routers]
        alerts |= set(prometheus.list_alerts())
        print_log(f"{elapsed_s} s: uncounted seconds {uncounted_s}, alerts {sorted(alerts)}")
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    return max(uncounted_s) > 1, (
        f"expected equal counters, as status shows {status['limited_gbps']:.2f} Gbps limited; the"
        f" admitted counters lack {uncounted_s} s of traffic, and the alerts are {sorted(alerts)}"
    )


run_reproduction(check_promise)
