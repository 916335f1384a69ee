"""A small cluster with named routers, and optionally standbys and a network namespace per node."""

import time
from dataclasses import dataclass

from geltrun.storage.deployment import read_network
from harness.cluster import compute_admitted_gbps, list_routers
from harness.faults import FaultLibrary
from harness.generated_cluster import GeneratedCluster
from harness.scenario_files import write_rates, write_table
from harness.workspace import print_log, require_condition


@dataclass
class NamedScenario:
    """The site of a router is its name without the trailing digits."""

    links: list  # (source, target, capacity_gbps, latency_ms); the circuit ID is "source-target"
    rates_gbps: dict  # by (source site, target site[, class])
    history_gbps: dict | None = None
    slice_count: int = 2
    cycle_s: float = 300.0
    settings: str = ""

    def write_files(self, directory):
        routers = sorted({router for link in self.links for router in link[:2]})
        router_sites = [(router, router.rstrip("0123456789")) for router in routers]
        sites = [(site, "", "") for site in dict.fromkeys(site for _, site in router_sites)]
        write_table(directory / "sites.csv", "site,latitude,longitude", sites)
        write_table(directory / "routers.csv", "router,site", router_sites)
        header = "circuit_id,source,target,capacity_gbps,latency_ms"
        write_table(directory / "links.csv", header, [(f"{e[0]}-{e[1]}", *e) for e in self.links])
        rates, history = self.rates_gbps, self.history_gbps or self.rates_gbps
        write_rates(directory / "traffic", rates, [[*rates.values()]] * 60, 1.7e9, self.cycle_s)
        write_rates(directory / "history", history, [[*history.values()]] * 8, 1.7e9 - 86400, 3600)
        self.write_settings(directory)

    def write_settings(self, directory, events=""):
        text = f"format_version = 4\nslice_count = {self.slice_count}\n{self.settings}{events}"
        (directory / "scenario.toml").write_text(text)


class NamedCluster(GeneratedCluster):
    """Its cycles are not compressed, and each node's wall clock can be set with ``faults``."""

    def __init__(self, workspace, scenario, controllers_per_slice=1, has_namespaces=False):
        scenario.write_files(workspace.root / "scenario")
        workspace.run_geltrun("provision", "scenario", "deployment", "--workers=1")
        network = read_network(workspace.root / "deployment")
        super().__init__(workspace, network, controllers_per_slice, has_namespaces)
        self.topology, self.router_names = network.topology, list(network.topology.router_names)
        self.nodes[: self.topology.site_count] = list_routers(self.topology.router_count)
        self.faults = FaultLibrary(self.root, self.nodes)

    def start_cluster(self, *options):
        """Return once every router has a plan."""
        self.configure(8 + len(self.nodes), *options)
        self.start_nodes()
        self.sleep_until(0)
        self.wait_for_kind("plan", 60)

    def get_node(self, name):
        return f"router-{self.router_names.index(name)}"

    def get_slice_index(self, name):
        return int(self.network.router_slice[self.router_names.index(name)])

    def read_named_states(self):
        """Return the state of each router that responds, by name."""
        states = self.read_router_states(timeout_s=1.0)
        return {self.router_names[router]: state for router, state in states.items()}

    def wait_for_kind(self, kind, timeout_s, names=None):
        def has_kind():
            states = self.read_named_states()
            return all(states[name].status.kind == kind for name in names or self.router_names)

        require_condition(has_kind, timeout_s, f"forwarding kind {kind}", 0.5)

    def send_command(self, name, *arguments):
        """Run ``name`` on the cluster directory, and accept any exit status."""
        result = self.run_command(*name.split(), "cluster", *arguments)
        output = " ".join((result.stdout + result.stderr).split())
        print_log(name, *arguments, f"-> {result.returncode}:", output[:400])
        return result

    def measure_admitted_gbps(self, duration_s, label=""):
        """Return the mean rate that the responding routers admit."""
        samples_gbps, deadline_s = [], time.monotonic() + duration_s
        while not samples_gbps or time.monotonic() < deadline_s:
            states = self.read_named_states()
            samples_gbps.append(sum(map(compute_admitted_gbps, states.values())))
            time.sleep(0.25)
        print_log(label, format_named_states(states))
        return sum(samples_gbps) / len(samples_gbps)

    def cut_off_nodes(self, nodes):
        """Partition ``nodes`` from the operator and all other routers and controllers.

        Return the argument of ``set_blackholes``, which ends the partition.
        """
        others = [e for e in (*self.routers, *self.controllers, "operator") if e not in nodes]
        pairs = [pair for a in nodes for b in others for pair in ((a, b), (b, a))]
        self.set_blackholes(pairs, True)
        return pairs


def format_named_states(states):
    """Return each router's forwarding kind, and its admitted and offered Gbps."""
    return "  ".join(
        f"{name}:{e.status.kind} {compute_admitted_gbps(e):.1f}/{e.offered_gbps.sum():.1f}"
        for name, e in states.items()
    )
