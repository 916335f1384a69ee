"""`events` and past states show a link failure that `status` showed live.

The link is down for 9 s in a cycle of 300 s. --control uses cycles of 10 s.
"""

import json
import sys
from datetime import UTC, datetime
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from clients import device_driver
from harness.monitored_cluster import MonitoredCluster
from harness.workspace import IS_CONTROL, HarnessError, print_log, run_reproduction

LINKS = [("a", "b", 100), ("b", "c", 100), ("a", "c", 100)]
CYCLE_S = 10 if IS_CONTROL else 300
DOWN_S = 9


def check_promise(workspace):
    cluster = MonitoredCluster(
        workspace, LINKS, [{("a", "b"): 50.0}] * 10, cycle_s=CYCLE_S, options=["--gnmi-reads"]
    )
    # The failure starts 1 s after a multiple of 6 s on the node clock.
    start_s = 37 - cluster.epoch_s % 6
    device_driver.start_devices(
        cluster, traffic=[(-1000, 1000, 0, 1, 50.0)], failures=[(start_s, start_s + DOWN_S, 0)]
    )
    cluster.sleep_until(start_s + 1)
    show_link = "show", "cluster", "link", "a", "b", "--json"
    live = json.loads(workspace.run_geltrun(*show_link).stdout)
    cluster.sleep_until(start_s + DOWN_S + 12)
    moment = datetime.fromtimestamp(cluster.epoch_s + start_s + 4, UTC).isoformat()
    past = json.loads(workspace.run_geltrun(*show_link, "--time", moment).stdout)
    events = workspace.run_geltrun("events", "cluster").stdout
    print_log(live, past, events)
    states = [each["members"][0]["state"] for each in (live, past)]
    if states[0] != "down":
        raise HarnessError(f"the live state of the link is {states[0]}; expected down")
    return states[1] != "down" or "link_down" not in events, (
        f"expected a link_down event, and the past state down; observed"
        f" {events.count('link_down')} such events, and the past state {states[1]}"
    )


run_reproduction(check_promise)
