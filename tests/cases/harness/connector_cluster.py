"""A cluster with several routers per site, its own identifiers, and optionally a policy and BGP."""

import json
import shutil
from pathlib import Path

from harness.bgp import Gobgp
from harness.cluster import Cluster, list_routers, list_slice_nodes
from harness.scenario_files import write_rates, write_sites, write_table
from harness.workspace import require_condition

CLASS_NAMES = "interactive", "default", "bulk"
COLORS = 200, 100, 50


def get_site(router):
    """Router a2 is at site a."""
    return router[0]


class ConnectorCluster(Cluster):
    """``links`` holds (source, target, capacity_gbps, latency_ms, tags), with the ID SOURCE-TARGET.

    ``traffic`` maps (source, target[, class]) to Gbps. Each instance index has its own GoBGP.
    """

    def __init__(
        self,
        workspace,
        links,
        traffic,
        cycle_s=10,
        slice_count=1,
        policy="",
        options=(),
        instance_count=1,
        has_bgp=True,
        has_replayers=True,
        history=None,
    ):
        super().__init__(workspace)
        self.router_names = sorted({router for link in links for router in link[:2]})
        self.sites = sorted(set(map(get_site, self.router_names)))
        self._write_scenario(links, traffic, history or traffic, slice_count, cycle_s)
        self._write_identifiers(self.root / "identifiers")
        policy_options = ["--policy", workspace.write_file("policy.toml", policy)] if policy else []
        provision_options = "--workers=1", "--training-samples=8", *policy_options
        self.run_geltrun("provision", "scenario", "deployment", *provision_options)
        standbys = {
            f"controller-{index}-{instance}": instance
            for index in range(slice_count)
            for instance in range(1, instance_count)
        }
        roles = ("controller", "replayer") if has_replayers else ("controller",)
        routers = list_routers(len(self.router_names))
        self.nodes = [*list_slice_nodes(slice_count, roles), *standbys, *routers]
        self.write_inventory(self.nodes, data_parent=self.root / "data", has_metrics=True)
        self.daemons = [Gobgp(workspace, 1 + each) for each in range(instance_count * has_bgp)]
        bgp_options = ["--gobgp-port", self.daemons[0].api_port] if has_bgp else []
        self.run_configure(12, cycle_s, ["--identifiers=identifiers", *bgp_options, *options])
        for node, instance in standbys.items() if has_bgp else ():
            # All instances share one loopback, so a standby's copy names its own daemon's port.
            directory = shutil.copytree(self.directory, self.root / f"{node}-directory")
            manifest = json.loads((directory / "run.json").read_text())
            manifest["settings"]["gobgp_port"] = self.daemons[instance].api_port
            (directory / "run.json").write_text(json.dumps(manifest))
            self.node_directories[node] = directory

    @property
    def has_routers(self):
        return self.router_names != self.sites

    def _write_scenario(self, links, traffic, history, slice_count, interval_s):
        directory = self.root / "scenario"
        write_sites(directory, self.sites)
        if self.has_routers:
            rows = [(router, get_site(router)) for router in self.router_names]
            write_table(directory / "routers.csv", "router,site", rows)
        header = "circuit_id,source,target,capacity_gbps,latency_ms,tags"
        write_table(directory / "links.csv", header, [(f"{e[0]}-{e[1]}", *e) for e in links])
        for name, rates, row_count in ("traffic", traffic, 200), ("history", history, 4):
            rows = [list(rates.values())] * row_count
            write_rates(directory / name, rates, rows, 1.7e9, interval_s)
        (directory / "scenario.toml").write_text(
            f"format_version = 4\nslice_count = {slice_count}\n"
        )

    def _write_identifiers(self, directory):
        """An adjacency SID is 100000 + 100 * tail + head, for every pair of routers."""
        sites, routers = list(enumerate(self.sites)), list(enumerate(self.router_names))
        rows = [(site, f"10.0.0.{1 + index}") for index, site in sites]
        write_table(directory / "addresses.csv", "site,address", rows)
        rows = [(router, f"10.128.0.{1 + index}") for index, router in routers]
        write_table(directory / "router_addresses.csv", "router,address", rows)
        rows = [(a, b, 100000 + 100 * i + j) for i, a in routers for j, b in routers if i != j]
        write_table(directory / "adjacency_sids.csv", "source,target,sid", rows)
        rows = [
            (router, site, 200000 + 10 * site_index + class_index, class_name)
            for router in self.router_names
            for site_index, site in sites
            for class_index, class_name in enumerate(CLASS_NAMES)
            if site != get_site(router)
        ]
        write_table(directory / "binding_sids.csv", "source,target,sid,class", rows)

    def get_node(self, router):
        return f"router-{self.router_names.index(router)}"

    def start_drivers(self, traffic, **device):
        """Start every node, and the routers with ``counter_driver``, whose settings are ``device``.

        ``traffic`` maps (router, site) to Gbps.
        """
        rows = [
            (self.router_names.index(router), self.sites.index(site), rate_gbps)
            for (router, site), rate_gbps in traffic.items()
        ]
        self.workspace.write_file("device.json", json.dumps({"traffic": rows, **device}))
        environment = {"PYTHONPATH": str(Path(__file__).parents[1]), "PYTHONDONTWRITEBYTECODE": "1"}
        for node in self.routers:
            option = "--data-plane=harness.counter_driver:CounterDriver"
            self.start_node(node, option, environment=environment)
        self.start_nodes()

    def wait_for_plans(self, timeout_s=90):
        def has_plans():
            return all(state and state.status.kind == "plan" for state in self.get_states())

        require_condition(has_plans, timeout_s, "a plan on every router", 0.5)

    def list_announced_paths(self):
        """Return the preferred route's (weight, router names) by (router, site, class)."""
        routes = [each for daemon in self.daemons for each in daemon.peer.routes.items()]
        paths = {}
        for (headend, color, address), route in sorted(routes, key=lambda e: e[1]["local_pref"]):
            router, site = self.router_names[headend], self.sites[int(address.split(".")[3]) - 1]
            paths[router, site, CLASS_NAMES[COLORS.index(color)]] = [
                (weight, (router, *(self.router_names[label % 100] for label in labels)))
                for weight, labels in route["paths"]
            ]
        return paths
