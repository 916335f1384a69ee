"""A cluster in which each node has its own loopback address, and so the timers of a machine.

The default network is a ring of 8 sites with 4 chords, in 2 slices. Each bundle has two members of
100 Gbps.
"""

import random
import shutil

import numpy as np

from geltrun.storage.deployment import read_network
from geltrun.storage.run_directory import RunDirectory
from harness.cluster import Cluster, list_routers, list_slice_nodes, sum_rate_limits
from harness.faults import FaultLibrary, build_clock_variables
from harness.scenario_files import (
    list_ring_bundles,
    list_site_pairs,
    write_rates,
    write_settings,
    write_sites,
    write_table,
)
from harness.workspace import require_condition, run_program

START_TIMES = {"history": 1.7e9, "traffic": 1.7e9 + 86400}


def write_ring(directory, site_count, cycle_s, pair_gbps, log_deviation):
    sites = [f"site{index}" for index in range(site_count)]
    write_sites(directory, sites)
    rows = [
        (sites[source], sites[target], 100, 2 + (source + target) % 5)
        for source, target in list_ring_bundles(site_count)
        for _ in range(2)
    ]
    write_table(directory / "links.csv", "source,target,capacity_gbps,latency_ms", rows)
    pairs, generator = list_site_pairs(sites), np.random.default_rng(1)
    for name, row_count in ("history", 24), ("traffic", 200):
        rate_gbps = pair_gbps * generator.lognormal(0, log_deviation, (row_count, len(pairs)))
        write_rates(directory / name, pairs, rate_gbps, START_TIMES[name], cycle_s)


def write_constant_scenario(
    directory, links, history_gbps, traffic_gbps, cycle_s, slice_count, events
):
    """``links`` has (source, target, capacity_gbps, reverse_capacity_gbps), with site indexes.

    The rates are keyed by (source, target) or by (source, target, traffic_class).
    """
    write_sites(directory, [f"site{site}" for site in range(count_sites(links))])
    rows = [(f"site{source}", f"site{target}", *gbps, 3) for source, target, *gbps in links]
    header = "source,target,capacity_gbps,reverse_capacity_gbps,latency_ms"
    write_table(directory / "links.csv", header, rows)
    for name, rates in ("history", history_gbps), ("traffic", traffic_gbps):
        demands = [(f"site{source}", f"site{target}", *rest) for source, target, *rest in rates]
        rate_gbps = [list(rates.values())] * 100
        write_rates(directory / name, demands, rate_gbps, START_TIMES[name], cycle_s)
    write_settings(directory, slice_count, events)


def count_sites(links):
    return 1 + max(max(link[:2]) for link in links)


def build_cluster(
    workspace, links, history_gbps, traffic_gbps, cycle_s=10, slice_count=2, events="", **options
):
    """Return a RingCluster on the scenario of ``write_constant_scenario`` instead of the ring."""
    arguments = links, history_gbps, traffic_gbps, cycle_s, slice_count, events
    write_constant_scenario(workspace.root / "scenario", *arguments)
    return RingCluster(workspace, **options)


class RingCluster(Cluster):
    """If the workspace already has a scenario, the options that describe the ring are unused."""

    def __init__(
        self,
        workspace,
        cycle_s=10,
        standbys=(),
        has_tls=False,
        preloaded_nodes=(),
        events="",
        site_count=8,
        slice_count=2,
        pair_gbps=35.0,
        log_deviation=0.3,
        configure_options=(),
        start_delay_s=12,
    ):
        super().__init__(workspace)
        if not (scenario := self.root / "scenario").exists():
            write_ring(scenario, site_count, cycle_s, pair_gbps, log_deviation)
            write_settings(scenario, slice_count, events)
        self.run_geltrun(
            "provision", "scenario", "deployment", "--training-samples=20", "--workers=1"
        )
        self.network = read_network(self.root / "deployment")
        self.site_count, self.slice_count = (
            self.network.topology.site_count,
            self.network.slice_count,
        )
        self.nodes = list_slice_nodes(self.slice_count)
        self.nodes += standbys
        self.nodes += list_routers(self.site_count)
        subnet = f"127.{random.randrange(64, 250)}.{random.randrange(250)}"
        self.hosts = {node: f"{subnet}.{index + 1}" for index, node in enumerate(self.nodes)}
        self.write_inventory(self.nodes)
        self.faults = FaultLibrary(self.root, preloaded_nodes)
        self.run_configure(start_delay_s, options=configure_options, has_tls=has_tls)
        self.settings = RunDirectory(self.directory).read_manifest().settings
        self._mount_points = []

    def __exit__(self, *_):
        for mount_point in self._mount_points:  # A process that writes to it could not exit.
            run_program("fsfreeze", "--unfreeze", mount_point, expected_statuses=None)
        super().__exit__()
        for mount_point in self._mount_points:
            run_program("umount", mount_point, expected_statuses=None)

    def mount_disk(self, node, file_system="ext4", size_mib=32, mkfs_options=()):
        """Give ``node`` its own copy of the cluster directory on a loop mount. This needs root."""
        image_path, mount_point = self.root / f"{node}.img", self.root / f"disk-{node}"
        mount_point.mkdir()
        run_program("truncate", f"--size={size_mib}M", image_path)
        run_program(f"mkfs.{file_system}", "-q", *mkfs_options, image_path)
        run_program("mount", "-o", "loop", image_path, mount_point)
        self._mount_points.append(mount_point)
        self.node_directories[node] = shutil.copytree(self.directory, mount_point / "cluster")
        return mount_point

    def get_data_directory(self, node):
        return self.get_node_directory(node) / "data" / node

    def start_node(self, node, environment=None):
        variables = self.faults.list_variables(node, self.get_node_directory(node))
        return super().start_node(node, environment=variables | (environment or {}))

    def start_cluster(self, clock_offsets_s=None, timeout_s=90):
        """Start every node, and return once every router admits traffic by a plan.

        ``clock_offsets_s`` has the seconds by which the wall clocks of some nodes are ahead.
        """
        for node in self.nodes:
            offset_s = (clock_offsets_s or {}).get(node)
            self.start_node(node, build_clock_variables(offset_s) if offset_s else None)
        sites = range(self.site_count)
        require_condition(
            lambda: all(map(self.has_plan, sites)), timeout_s, "a plan on every router"
        )

    def has_plan(self, site):
        state = self.get_state(site)
        return bool(state and state.status.kind == "plan" and sum_rate_limits(state) > 0)

    def measure_admitted_gbps(self, cycle):
        """Return the mean rate that all routers admit during ``cycle``, by their byte counters."""
        byte_counts = []
        for boundary in cycle, cycle + 1:
            self.sleep_until_cycle(boundary)
            byte_counts.append(sum(int(s.admitted_byte_count.sum()) for s in self.get_states(5)))
        return 8e-9 * (byte_counts[1] - byte_counts[0]) / self.cycle_s
