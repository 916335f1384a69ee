"""The scenario of ``CircuitCluster`` with shared-risk groups, and the load of one bundle."""

from harness.circuit_cluster import LINKS, write_scenario
from harness.scenario_files import write_table


def write_group_scenario(directory, groups, links=LINKS):
    """``groups`` has the shared-risk group by circuit ID."""
    write_scenario(directory, links=links)
    header = "circuit_id,source,target,capacity_gbps,latency_ms,srlg"
    rows = [(*link, 2, groups.get(link[0], "")) for link in links]
    write_table(directory / "links.csv", header, rows)


def measure_bundle_load(cluster, source, target):
    """Return the Gbps of both directions."""
    detail = cluster.read_json("show", "cluster", "link", source, target)
    return sum(direction["load_gbps"] for direction in detail["directions"])
