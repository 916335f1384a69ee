"""The line that ``geltrun run`` prints after each cycle, from what the nodes have logged."""

import numpy as np

from geltrun.model.deployment import Network
from geltrun.model.events import (
    FaultChanged,
    ForwardingChanged,
    LinkLoadChanged,
    RolloutFinished,
)
from geltrun.model.formatting import format_number
from geltrun.model.node import Role
from geltrun.model.plan import PolicyTable
from geltrun.model.scenario import Scenario
from geltrun.model.topology import compute_utilization
from geltrun.node.inventory import list_nodes
from geltrun.ops.history.faults import ROUTER_FAULTS
from geltrun.ops.history.ingress import read_ingress_timeline
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RUN_SUPERVISOR_NAME, RunDirectory


def print_cycle_line(
    directory: RunDirectory, scenario: Scenario, network: Network, cycle: int
) -> None:
    """Print what the headends admit at the end of ``cycle``, less what the links drop.

    The endpoints' rates at one instant would count a rerouted flow on its old and its new path.
    """
    settings = directory.read_manifest().settings
    start_s, end_s = settings.get_cycle_start(cycle), settings.get_cycle_start(cycle + 1)
    tables: dict[int, PolicyTable] = {}
    loads: dict[int, LinkLoadChanged] = {}
    latency_s: dict[int, float] = {}
    ingress = read_ingress_timeline(directory, scenario)
    stopped_routers = _find_stopped_routers(directory, settings.compute_settled_time(cycle))
    for node in list_nodes(network, scenario.controllers_per_slice):
        if node.role is Role.ROUTER and node.index in stopped_routers:
            continue
        event_types = ForwardingChanged, LinkLoadChanged, RolloutFinished
        for event in read_events(directory.get_event_log_path(node), event_types, start_s):
            if isinstance(event, ForwardingChanged) and event.time_s < end_s:
                tables[node.index] = event.policies
            elif isinstance(event, LinkLoadChanged) and event.time_s < end_s:
                loads[node.index] = event
            elif isinstance(event, RolloutFinished) and event.cycle == cycle:
                latency_s.setdefault(node.index, event.time_s - event.triggered_at_s)

    offset_s = scenario.list_row_offsets()[-1]
    offered_gbps = float(scenario.traffic.rate_gbps[scenario.get_row(cycle, offset_s)].sum())
    fraction, router_site = ingress.get_fractions(end_s), network.topology.router_site
    admitted_gbps = sum(
        table.compute_path_flow(
            scenario.get_offered_rates(router_site[router], cycle, offset_s) * fraction[router]
        ).sum()
        for router, table in tables.items()
    )
    delivered_gbps = max(admitted_gbps - sum(map(_compute_drops, loads.values())), 0.0)
    utilization = max(map(_compute_max_utilization, loads.values()), default=0.0)
    print(
        f"cycle {cycle:3}",
        f"delivered {format_number(delivered_gbps, 0)} of {format_number(offered_gbps, 0)} Gbps",
        f"worst link {utilization:6.1%}",
        f"{len(latency_s)}/{network.slice_count} slices planned"
        f" in {max(latency_s.values(), default=0.0):.2f} s",
        *_describe_faults(scenario, cycle),
        sep="  ",
        flush=True,
    )


def _find_stopped_routers(directory: RunDirectory, time_s: float) -> set[int]:
    is_active = {
        (event.kind, event.target): event.is_active
        for event in read_events(directory.get_event_log_path(RUN_SUPERVISOR_NAME), [FaultChanged])
        if isinstance(event, FaultChanged) and event.time_s <= time_s
    }
    return {
        router for kind, router in is_active if kind in ROUTER_FAULTS and is_active[kind, router]
    }


def _compute_drops(load: LinkLoadChanged) -> float:
    policed_gbps = (load.slice_load_gbps - load.policer_drop_gbps).sum(axis=0)
    return float(load.slice_load_gbps.sum() - np.minimum(policed_gbps, load.capacity_gbps).sum())


def _compute_max_utilization(load: LinkLoadChanged) -> float:
    load_gbps = (load.slice_load_gbps - load.policer_drop_gbps).sum(axis=0)
    load_gbps -= load.replaced_gbps
    return float(compute_utilization(load_gbps, load.capacity_gbps).max(initial=0.0))


def _describe_faults(scenario: Scenario, cycle: int) -> list[str]:
    descriptions = []
    for fault in scenario.faults:
        is_router = fault.kind.target_key == "site"
        target = scenario.topology.router_names[fault.target] if is_router else fault.target
        if cycle in (fault.start_cycle, fault.end_cycle):
            suffix = "" if cycle == fault.start_cycle else " ends"
            descriptions.append(f"[{fault.kind} {target}{suffix}]")
    return descriptions
