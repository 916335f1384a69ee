"""Without faults or loss, the admitted bytes equal the offered ones.

With --control the same constant traffic has a row every 2 s. --static selects static shares.
"""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
import harness
import prometheus_server

SITES = "abcdefgh"
LINKS = [(a, b, 400) for a, b in zip(SITES, SITES[1:] + SITES[0], strict=True)]
RATES = {(a, b, name): 10.0 for a, b, _ in LINKS for name in ("interactive", "default")}
CYCLE_S, END_S = 300, 420
ROW_S = 2 if harness.IS_CONTROL else CYCLE_S


def check_promise(workspace):
    cluster = harness.Cluster(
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
    cluster.start_all()
    cluster.wait_for_plans()
    cluster.sleep_until(15)
    prometheus, alerts = prometheus_server.Prometheus(cluster), set()

    def fetch_uncounted_seconds(name):
        state = cluster.fetch_state(name)
        offered_gbps = state.offered_gbps.sum()
        if state.policies.compute_path_flow(state.offered_gbps).sum() < 0.999 * offered_gbps:
            raise harness.HarnessError(f"{name} limits its traffic")
        byte_count = float(state.offered_byte_count.sum()) - float(state.admitted_byte_count.sum())
        return float(byte_count / harness.BYTES_PER_GIGABIT / offered_gbps)

    first_s = {name: fetch_uncounted_seconds(name) for name in cluster.routers}
    for elapsed_s in range(40, END_S + 1, 20):
        cluster.sleep_until(elapsed_s)
        uncounted_s = [round(fetch_uncounted_seconds(n) - first_s[n], 1) for n in cluster.routers]
        alerts |= prometheus.list_firing_alerts()
        harness.log(f"{elapsed_s} s: uncounted seconds {uncounted_s}, alerts {sorted(alerts)}")
    status = json.loads(workspace.run_geltrun("status", "cluster", "--json").stdout)
    return max(uncounted_s) > 1, (
        f"expected equal counters, as status shows {status['limited_gbps']:.2f} Gbps limited; the"
        f" admitted counters lack {uncounted_s} s of traffic, and the alerts are {sorted(alerts)}"
    )


harness.run_reproduction(check_promise)
