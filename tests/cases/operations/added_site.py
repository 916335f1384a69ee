"""A cluster whose traffic fits only with loans, and a migration that adds the site cph to it."""

import sys
from itertools import permutations

from harness.circuit_cluster import LINKS, SITES, write_scenario
from harness.workspace import HarnessError, print_log

HISTORY_GBPS = dict.fromkeys(permutations(SITES, 2), 10.0)
TRAFFIC_GBPS = HISTORY_GBPS | {("mil", "osl"): 680.0}


def start_borrowing_cluster(cluster, **configuration):
    """The slice of mil and fra borrows from that of ams."""
    directory = write_scenario(cluster.root / "traffic", rates_gbps=TRAFFIC_GBPS)
    write_scenario(cluster.root / "scenario", rates_gbps=HISTORY_GBPS)
    (directory / "traffic.npz").replace(cluster.root / "scenario/traffic.npz")
    cluster.start_cluster(cycle_s=300 if "--real-time" in sys.argv else 30, **configuration)
    site_slice = dict(zip(SITES, cluster.read_active_network().site_slice, strict=True))
    if not site_slice["mil"] == site_slice["fra"] != site_slice["ams"]:
        raise HarnessError(f"site_slice is {site_slice}")


def commit_added_site(cluster, neighbours):
    """cph joins the slice of neighbours[0]. Its router is not started."""
    links = LINKS + [(f"CPH-{site.upper()}", "cph", site, 400) for site in neighbours]
    cluster.provision_next("new", sites=[*SITES, "cph"], links=links, rates_gbps=HISTORY_GBPS)
    inventory = cluster.write_inventory([*cluster.nodes, "router-6"], "new.csv")
    cluster.run_step("prepare", "new", f"--inventory={inventory}")
    cluster.run_step("commit", "new")
    print_log(f"{cluster.measure_settled_fraction(5, 5):.1%} is delivered before router-6 starts")
    cluster.copy_directory("router-6")


def check_throughput(cluster):
    """Return the result for run_reproduction."""
    fractions = [cluster.measure_settled_fraction(0, 5) for _ in range(18)]
    print_log(f"delivered, every 5 s: {' '.join(f'{each:.2f}' for each in fractions)}")
    arc_counts = [each.ungranted_arc_count for each in cluster.read_router_states().values()]
    return (
        max(fractions[-6:]) < 0.95,
        "at least 95% of the traffic is delivered",
        f"at most {max(fractions[-6:]):.1%} from 60 to 90 s; arcs without a grant: {arc_counts}",
    )
