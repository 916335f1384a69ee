"""A cluster on given links and rows of traffic, whose nodes serve metrics."""

import numpy as np

from harness.cluster import Cluster, list_routers, list_slice_nodes
from harness.scenario_files import write_rates, write_settings, write_sites, write_table
from harness.workspace import require_condition


def write_links(path, links):
    """``links`` holds (source, target, capacity_gbps). The circuit ID of row N is cN."""
    rows = [(*link, 5, f"c{index}") for index, link in enumerate(links)]
    write_table(path, "source,target,capacity_gbps,latency_ms,circuit_id", rows)


def write_traffic(path, rows, interval_s):
    """Each of ``rows`` maps (source, target) or (source, target, class) to Gbps."""
    demands = sorted({demand for row in rows for demand in row})
    rate_gbps = [[row.get(demand, 0.0) for demand in demands] for row in rows]
    write_rates(path, demands, rate_gbps, 1.7e9, interval_s)


class MonitoredCluster(Cluster):
    def __init__(
        self,
        workspace,
        links,
        traffic,
        history=None,
        slice_count=1,
        cycle_s=10,
        interval_s=None,
        options=(),
        standbys=(),
        start_delay_s=15,
        has_replayers=True,
        scenario_text="",
    ):
        super().__init__(workspace)
        scenario, sites = self.root / "scenario", sorted({s for link in links for s in link[:2]})
        write_sites(scenario, sites)
        write_links(scenario / "links.csv", links)
        write_traffic(scenario / "traffic.npz", traffic, interval_s or cycle_s)
        write_traffic(scenario / "history.npz", history or traffic[:1] * 4, interval_s or cycle_s)
        write_settings(scenario, slice_count, scenario_text)
        roles = ("controller", "replayer") if has_replayers else ("controller",)
        self.nodes = [*list_slice_nodes(slice_count, roles), *standbys, *list_routers(len(sites))]
        self.write_inventory(self.nodes, data_parent=self.root / "data", has_metrics=True)
        self.run_geltrun(
            "provision", "scenario", "deployment", "--workers=1", "--training-samples=8"
        )
        self.run_configure(start_delay_s, cycle_s, options)

    def wait_for_plans(self, timeout_s=120):
        key = 'geltrun_router_lease_state{state="plan"}'
        require_condition(
            lambda: all(self.fetch_metrics(node)[key] for node in self.routers),
            timeout_s,
            "a plan on every router",
            interval_s=0.25,
        )

    def fetch_byte_counts(self):
        """Return the offered and the admitted bytes of all routers."""
        metrics = [self.fetch_metrics(name) for name in self.routers]
        names = "geltrun_router_offered_bytes_total", "geltrun_router_admitted_bytes_total"
        return np.array([sum(each[name] for each in metrics) for name in names])
