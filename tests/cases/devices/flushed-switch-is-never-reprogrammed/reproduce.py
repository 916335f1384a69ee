"""An agent acknowledges no plan that its Open vSwitch lacks. It needs root.

The switch loses its flows while its daemon runs. With --control, the daemon restarts instead.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.switch_cluster import SwitchCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_program, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
FORECAST = {("a", "b"): 60.0, ("c", "b"): 20.0}


def check_promise(workspace):
    cluster = SwitchCluster(workspace, LINKS, FORECAST, cycle_s=10)
    stream, _ = (cluster.add_stream(*pair, gbps) for pair, gbps in FORECAST.items())
    cluster.start_nodes()
    cluster.wait_for_plans()
    time.sleep(5)
    if stream.compute_delivered_fraction(time.time() - 3, time.time() - 1) < 0.9:
        raise HarnessError("the traffic does not arrive before the fault")
    if IS_CONTROL:
        cluster.network.restart_switch(0)
    else:
        address = f"unix:{cluster.get_switch_directory(0)}/br0.mgmt"
        run_program("ovs-ofctl", "-O", "OpenFlow14", "del-flows", address)
    plan_count = len(cluster.read_log_entries("router-0", "PlanAccepted"))
    time.sleep(45)

    plan_count = len(cluster.read_log_entries("router-0", "PlanAccepted")) - plan_count
    fraction = stream.compute_delivered_fraction(time.time() - 6, time.time() - 1)
    status = cluster.read_json("status", "cluster")
    unacknowledged_count = cluster.fetch_metrics("controller-0")[
        "geltrun_controller_unacknowledged_routers"
    ]
    print_log(status)
    is_reported = status["lagging_devices"] or status["unreadable_routers"]
    return (
        fraction < 0.5 and not is_reported,
        "the switch is programmed again, or status reports it",
        f"{fraction:.0%} of a to b arrives after 45 s and {plan_count} plans;"
        f" {unacknowledged_count:.0f} unacknowledged routers, lagging_devices"
        f" {status['lagging_devices']}, lost_gbps {status['slices'][0]['lost_gbps']:.0f}",
    )


run_reproduction(check_promise)
