"""A machine with two adjacent routers crashes. The bundle between them has no live end."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import HOST_B, MachineCluster
from harness.workspace import IS_CONTROL, require_condition, run_reproduction


def test_link_state(cluster):
    cluster.configure(
        dict.fromkeys(["router-0"] if IS_CONTROL else ["router-0", "router-1"], HOST_B)
    )
    cluster.start_machines()
    cluster.sleep_until_cycle(2.3)
    cluster.kill_machine(HOST_B)
    require_condition(
        lambda: cluster.read_json("status")["down_links"], 60, "neighbours detect the crash"
    )
    cluster.sleep_until_cycle(cluster.get_cycle() + 10)
    time_text = cluster.read_json("status")["time"]
    live = cluster.read_json("show", "link", "ams", "ber")
    cluster.sleep_until_cycle(cluster.get_cycle() + 1)
    cluster.collect_logs()
    past = cluster.read_json("show", "link", "ams", "ber", "--time", time_text)
    observed, expected = (
        ([member["state"] for member in each["members"]], each["directions"][0]["capacity_gbps"])
        for each in (live, past)
    )
    return "up" in observed[0], (
        f"expected (member states, Gbps) not up, as the logs give: {expected}; observed live: "
        f"{observed}"
    )


run_reproduction(test_link_state, MachineCluster)
