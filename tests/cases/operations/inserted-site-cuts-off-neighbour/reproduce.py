"""An unforced migration that inserts a site into a span cuts off no site."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from harness.circuit_cluster import LINKS, SITES, CircuitCluster
from harness.workspace import IS_CONTROL, print_log, run_reproduction

OLD_LINKS = [each for each in LINKS if each[0] != "OSL-LON"]  # osl has only OSL-AMS.
ADDED_LINKS = [("OSL-CPH", "osl", "cph", 400), ("CPH-AMS", "cph", "ams", 400)]


def run_test(cluster):
    cluster.start_cluster(cycle_s=30, links=OLD_LINKS)
    kept_links = [each for each in OLD_LINKS if IS_CONTROL or each[0] != "OSL-AMS"]
    cluster.provision_next("new", sites=[*SITES, "cph"], links=kept_links + ADDED_LINKS)
    inventory = cluster.write_inventory([*cluster.nodes, "router-6"], "new.csv")
    other_slice = 1 - cluster.read_active_network().site_slice[0]  # cph joins the slice of ams.
    options = [] if "--all-slices" in sys.argv else [f"--slice={other_slice}"]
    expected = "a step is refused, or at least 99% of the traffic is delivered"
    for step, *arguments in ("prepare", f"--inventory={inventory}"), ("commit", *options):
        result = cluster.run_command("migrate", step, "cluster", "--to=new", *arguments)
        if result.returncode == 2 and "--force" in result.stdout:
            return False, expected, f"{step} is refused"
        result.check_returncode()
    print_log(f"{cluster.measure_delivered_fraction():.1%} is delivered when the commit returns")
    if not options:
        fraction = cluster.measure_settled_fraction(5, 5)
        return fraction < 0.99, expected, f"{fraction:.1%} is delivered after the commit"
    cluster.copy_directory("router-6")
    cluster.start_node("router-6")
    fraction = cluster.measure_settled_fraction(30)
    return (
        fraction < 0.99,
        expected,
        f"{fraction:.1%} is delivered 40 s after the commit; exited: {cluster.list_exited_nodes()}",
    )


run_reproduction(run_test, CircuitCluster)
