"""An agent replaces every meter of the user's switch. It needs root.

The switch has a meter with two bands before the agent starts. With --control, that has one band.
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.switch_cluster import SwitchCluster
from harness.workspace import IS_CONTROL, run_program, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
BANDS = "type=drop,rate=1000" + ("" if IS_CONTROL else ",type=drop,rate=2000")


def check_promise(workspace):
    cluster = SwitchCluster(workspace, LINKS, {("a", "b"): 60.0}, cycle_s=10)
    address = f"unix:{cluster.get_switch_directory(0)}/br0.mgmt"
    run_program(
        "ovs-ofctl", "-O", "OpenFlow14", "add-meter", address, f"meter=1,kbps,bands={BANDS}"
    )
    stream = cluster.add_stream("a", "b", 60.0)
    cluster.start_nodes()
    cluster.sleep_until(25)
    fraction = stream.compute_delivered_fraction(time.time() - 6, time.time() - 1)
    errors = [
        row["error"] for row in cluster.read_json("status", "cluster")["lagging_devices"] or ()
    ]
    return fraction < 0.5, "a programmed switch", f"{fraction:.0%} of a to b arrives; {errors}"


run_reproduction(check_promise)
