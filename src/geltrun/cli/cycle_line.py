"""The line that ``geltrun run`` prints after each cycle, from what the nodes have logged."""

from geltrun.model.deployment import Network
from geltrun.model.events import LinkLoadChanged, RolloutFinished
from geltrun.model.formatting import format_number
from geltrun.model.node import Role
from geltrun.model.scenario import Scenario
from geltrun.model.topology import compute_utilization
from geltrun.node.inventory import list_nodes
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory


def print_cycle_line(
    directory: RunDirectory, scenario: Scenario, network: Network, cycle: int
) -> None:
    """Traffic and utilization are the routers' measurements at the end of ``cycle``."""
    settings = directory.read_manifest().settings
    start_s, end_s = settings.get_cycle_start(cycle), settings.get_cycle_start(cycle + 1)
    loads: dict[int, LinkLoadChanged] = {}
    latency_s: dict[int, float] = {}
    for node in list_nodes(network):
        path = directory.get_event_log_path(node)
        if not path.exists():
            continue
        for event in read_events(path, (LinkLoadChanged, RolloutFinished), start_s):
            if isinstance(event, LinkLoadChanged) and event.time_s < end_s:
                loads[node.index] = event
            elif isinstance(event, RolloutFinished) and event.cycle == cycle:
                latency_s.setdefault(node.index, event.time_s - event.triggered_at_s)

    last_row = scenario.get_row(cycle, scenario.list_row_offsets()[-1])
    offered_gbps = float(scenario.traffic.rate_gbps[last_row].sum())
    delivered_gbps = sum(load.delivered_gbps for load in loads.values())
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


def _compute_max_utilization(load: LinkLoadChanged) -> float:
    load_gbps = (load.slice_load_gbps - load.policer_drop_gbps).sum(axis=0)
    return float(compute_utilization(load_gbps, load.capacity_gbps).max(initial=0.0))


def _describe_faults(scenario: Scenario, cycle: int) -> list[str]:
    descriptions = []
    for fault in scenario.faults:
        is_site = fault.kind.role is Role.ROUTER
        target = scenario.topology.site_names[fault.target] if is_site else fault.target
        if cycle in (fault.start_cycle, fault.end_cycle):
            suffix = "" if cycle == fault.start_cycle else " ends"
            descriptions.append(f"[{fault.kind} {target}{suffix}]")
    return descriptions
