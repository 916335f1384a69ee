"""Snapshots of a finished run: the true traffic of one cycle, sent along the logged policies."""

from dataclasses import dataclass
from itertools import takewhile

import numpy as np

from geltrun.lab.dataplane.links import police_load
from geltrun.model import events
from geltrun.model.arrays import FloatArray
from geltrun.model.errors import InputError
from geltrun.model.link_state import LinkState
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import NO_POLICIES, ForwardingKind
from geltrun.model.scenario import FaultKind, Scenario
from geltrun.model.settings import LEASE_CYCLES, Mode
from geltrun.node.inventory import read_inventory
from geltrun.ops.formats.scenario import read_scenario
from geltrun.ops.inspection.snapshot import Cluster, RouterSnapshot, Snapshot
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import read_json


def find_last_cycle(cluster: Cluster) -> int | None:
    """Return the last complete cycle of a finished run, or None if the cluster may be running."""
    directory, last_cycle = cluster.directory, cluster.manifest.cycle_count - 1
    if cluster.manifest.is_simulated or directory.report_path.exists():
        return last_cycle
    # The process list covers only this machine. Its supervisor empties it on exit.
    path = directory.process_list_path
    hosts = {entry.host for entry in read_inventory(directory.inventory_path).entries.values()}
    if len(hosts) > 1 or not path.exists() or read_json(path, list[object]):
        return None
    return min(cluster.manifest.settings.get_cycle(path.stat().st_mtime) - 1, last_cycle)


def read_snapshot(cluster: Cluster, cycle: int) -> Snapshot:
    """Return the state at the end of ``cycle``. Loads do not account for drops upstream."""
    network, settings = cluster.network, cluster.manifest.settings
    if not 0 <= cycle < cluster.manifest.cycle_count:
        raise InputError(f"cycle is {cycle}; expected 0 to {cluster.manifest.cycle_count - 1}")
    # The margin precedes the bridges and the faults that belong to the next cycle.
    margin_s = max(2.5 * settings.clock_error_s, 0.03 * settings.cycle_s)
    reader = _LogReader(cluster, settings.get_cycle_start(cycle + 1) - margin_s)
    scenario = read_scenario(cluster.directory.scenario_directory)
    node_errors = reader.read_node_faults()
    routers = {
        site: reader.read_router(site, scenario.get_offered_rates(site, cycle))
        for site in range(network.topology.site_count)
        if NodeId(Role.ROUTER, site) not in node_errors
    }
    link_state = LinkState(_find_down_links(scenario, cycle, list(routers)))
    capacity_gbps = network.topology.compute_arc_capacity(link_state.down_links)
    load_gbps: FloatArray = np.zeros((network.slice_count, len(capacity_gbps)))
    for site, router in routers.items():
        load_gbps[network.site_slice[site]] += router.compute_arc_load(len(capacity_gbps))
    passed_gbps = load_gbps
    if settings.mode is Mode.BUDGETED:
        passed_gbps = police_load(load_gbps, cluster.share, capacity_gbps)
    return Snapshot(
        cluster,
        reader.time_s,
        is_live=False,
        routers=routers,
        link_state=link_state,
        capacity_gbps=capacity_gbps,
        slice_load_gbps=load_gbps,
        policer_drop_gbps=(load_gbps - passed_gbps) * (capacity_gbps > 0),
        node_errors=node_errors,
    )


@dataclass(frozen=True)
class _LogReader:
    cluster: Cluster
    time_s: float

    def read_node_faults(self) -> dict[NodeId, str]:
        """Return the fault of each node that would not have answered."""
        is_active = {}
        for path in self.cluster.directory.log_directory.glob("supervisor*.events"):
            for event in read_events(path, [events.FaultChanged]):
                if isinstance(event, events.FaultChanged) and event.time_s <= self.time_s:
                    is_active[event.kind, event.target] = event.is_active
        return {
            NodeId(kind.role, target): kind.value
            for kind, target in filter(is_active.get, is_active)
            if kind.role and kind is not FaultKind.CONTROLLER_ROGUE
        }

    def read_router(self, site: int, offered_gbps: FloatArray) -> RouterSnapshot:
        path = self.cluster.directory.get_event_log_path(NodeId(Role.ROUTER, site))
        if not path.exists():
            raise InputError(f"{path} is missing; collect the logs of every machine first")
        since_s = self.time_s - (LEASE_CYCLES + 2) * self.cluster.manifest.settings.cycle_s
        records = read_events(path, [events.ForwardingChanged, events.PlanAccepted], since_s)
        # Every other state ends within a lease, and so was logged after since_s.
        lease_state, version, policies, safe_at_s = ForwardingKind.SAFE, 0, NO_POLICIES, 0.0
        for event in takewhile(lambda event: event.time_s <= self.time_s, records):
            if isinstance(event, events.PlanAccepted):
                safe_at_s = event.safe_at_s
            elif isinstance(event, events.ForwardingChanged):
                version, policies = event.version, event.policies
                if event.kind is not ForwardingKind.REPAIR:
                    lease_state = event.kind
        topology = self.cluster.network.topology
        if policies.paths.arc.max(initial=-1) >= topology.arc_count:
            raise InputError(f"{path} has links that a migration added; choose an earlier --cycle")
        if policies is NO_POLICIES:
            lease_state = ForwardingKind.EMPTY
        deployment_id = self.cluster.deployment_id
        return RouterSnapshot(
            deployment_id, lease_state, version, safe_at_s, policies, None, offered_gbps
        )


def _find_down_links(scenario: Scenario, cycle: int, live_sites: list[int]) -> frozenset[int]:
    topology = scenario.topology
    is_up = np.isin(topology.link_source, live_sites) & np.isin(topology.link_target, live_sites)
    is_up[scenario.find_failed_links(cycle)] = False
    return frozenset(np.flatnonzero(~is_up).tolist())
