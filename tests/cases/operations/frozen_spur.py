"""A frozen slice whose plans lack a wide circuit that its safe plans use."""

from harness.circuit_cluster import LINKS, SITES

# Site osl sends 100 Gbps, so it needs OSL-AMS or OSL-FRA.
SPUR_LINKS = [*LINKS[:-1], ("OSL-LON", "osl", "lon", 20), ("OSL-FRA", "osl", "fra", 400)]
OSL_SITE = 5
RATES_GBPS = {
    (source, target): 1.0 if target == "osl" else 20.0
    for source in SITES
    for target in SITES
    if source != target
}


def start_frozen_cluster(cluster, cycle_s):
    """Freeze the slice of osl while OSL-FRA is drained, and undrain that. Return the slice."""
    cluster.start_cluster(cycle_s=cycle_s, links=SPUR_LINKS, rates_gbps=RATES_GBPS)
    slice_index = int(cluster.read_active_network().site_slice[OSL_SITE])
    cluster.require_success("drain", "cluster", "--link=OSL-FRA")
    cluster.require_success("freeze", "cluster", f"--slice={slice_index}")
    cluster.require_success("undrain", "cluster", "--link=OSL-FRA")
    return slice_index
