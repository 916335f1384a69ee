"""A migration raises a full bundle's capacity, and one slice is committed first."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import MachineCluster, write_scenario
from harness.workspace import IS_CONTROL, run_reproduction


def test_past_utilization(cluster):
    cluster.configure(row_gbps=(110, 110))
    cluster.start_machines()
    scenario, target = cluster.root / "new-scenario", cluster.root / "new-deployment"
    write_scenario(scenario, row_gbps=(110, 110))
    links = scenario / "links.csv"
    links.write_text(links.read_text().replace("ams,ber,100,", "ams,ber,400,"))
    cluster.run_geltrun(
        "provision",
        scenario,
        target,
        "--from",
        cluster.directory,
        "--training-samples",
        8,
        "--workers",
        1,
    )
    cluster.sleep_until_cycle(1.5)
    cluster.run_operator_command("migrate prepare", "--to", target, "--force")
    cluster.run_operator_command(
        "migrate commit", "--to", target, *([] if IS_CONTROL else ["--slice", 0])
    )
    cluster.sleep_until_cycle(int(cluster.get_cycle()) + 4.4)
    live = cluster.read_json("status")
    assert live["max_utilization"] <= 1.000001, live
    cluster.sleep_until_cycle(cluster.get_cycle() + 2)
    cluster.collect_logs()
    past = cluster.read_json("status", "--time", live["time"])
    print(
        past["busiest_links"][0],
        cluster.run_operator_command("verify", expected_statuses=(0, 1)).stdout,
    )
    expected, observed = (
        f"worst link {each['max_utilization']:.1%}, {each['delivered_gbps']:.0f} Gbps delivered"
        for each in (live, past)
    )
    return past[
        "max_utilization"
    ] > 1.05, f"expected as polled: {expected}; observed from the logs: {observed}"


run_reproduction(test_past_utilization, MachineCluster)
