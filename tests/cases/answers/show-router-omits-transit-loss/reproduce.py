"""Links drop traffic (mode lp above capacity). `show router` is compared with `status`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.machine_cluster import SITES, MachineCluster
from harness.workspace import IS_CONTROL, run_reproduction


def get_drops(view):
    return {
        (row["source"], row["target"]): row["dropped_gbps"] for row in view["most_limited_demands"]
    }


def test_transit_loss(cluster):
    cluster.configure(row_gbps=[20, 20 if IS_CONTROL else 130], options=["--mode", "lp"])
    cluster.start_machines()
    cluster.sleep_until_cycle(2.3)
    for index in 0, 1:  # This keeps the figures constant from one command to the next.
        cluster.run_operator_command("freeze", "--slice", index)
    cluster.sleep_until_cycle(cluster.get_cycle() + 3)
    expected = get_drops(cluster.read_json("status", "--top", 50))
    observed = {}
    for site in SITES:
        observed |= get_drops(cluster.read_json("show", "router", site, "--top", 50))
    repeated = get_drops(cluster.read_json("status", "--top", 50))
    assert abs(sum(repeated.values()) - sum(expected.values())) < 1, "the figures are not constant"
    omitted_count = len(expected.keys() - observed.keys())
    return abs(sum(expected.values()) - sum(observed.values())) > 1, (
        f"expected {sum(expected.values()):.1f} Gbps dropped of {len(expected)} demands, as "
        "`status` says;"
        f" observed {sum(observed.values()):.1f} Gbps over all `show router`, {omitted_count} "
        "demands omitted"
    )


run_reproduction(test_transit_loss, MachineCluster)
