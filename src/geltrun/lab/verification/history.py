"""The merged logs of one run, which is the input of every check."""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace

from geltrun.lab.verification.clocks import align_forwarding_states
from geltrun.lab.verification.faults import (
    CONTROLLER_FAULTS,
    ROUTER_FAULTS,
    FaultInterval,
    find_faults,
)
from geltrun.lab.verification.migrations import find_absences
from geltrun.lab.verification.node_logs import (
    ForwardingState,
    NodeLog,
    NodeLogs,
    summarize_router_log,
)
from geltrun.model.deployment import Deployment, Network
from geltrun.model.errors import InputError
from geltrun.model.events import Event, LogGap, PlanAcknowledged, RouterStarted
from geltrun.model.migration import check_compatible, get_topology_size
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import Fault, FaultKind
from geltrun.storage.run_directory import RunManifest


@dataclass(frozen=True, eq=False)
class History:
    network: Network  # the largest of the run's deployments
    manifest: RunManifest
    logs: NodeLogs  # each on its node's own clock
    states: dict[int, list[ForwardingState]]  # by site, corrected for clock offsets
    faults: list[FaultInterval]
    absences: list[FaultInterval]  # of the links and sites that a migration adds or removes
    skew_s: float  # bounds the error between the time of a state and that of a fault

    @classmethod
    def from_logs(
        cls,
        deployments: Sequence[Deployment],
        manifest: RunManifest,
        logs: NodeLogs,
        scheduled_faults: Iterable[Fault] = (),
    ) -> "History":
        network, error_s = find_largest_network(deployments), manifest.settings.clock_error_s
        manifest = _remove_cycles_after_stop(manifest, logs)
        logs = _mark_truncated_logs(network, manifest, logs)
        states: dict[int, list[ForwardingState]] = {}
        # Only `geltrun run`, which keeps every node on one machine, has a log of this name.
        has_one_clock = manifest.is_simulated or "supervisor" in logs.by_writer
        for index in range(network.slice_count):
            routers = {site: logs.get_router_log(site) for site in network.find_slice_sites(index)}
            alignment = align_forwarding_states(logs.get_controller_log(index), routers, error_s)
            states |= alignment.states
            has_one_clock &= not alignment.has_offsets
        faults = find_faults(network, manifest, scheduled_faults, logs)
        topologies = {each.deployment_id: each.network.topology for each in deployments}
        absences = list(find_absences(topologies, logs))
        skew_s = 0.0 if has_one_clock else 2 * error_s
        return cls(network, manifest, logs, dict(sorted(states.items())), faults, absences, skew_s)

    @classmethod
    def from_events(
        cls, deployment: Deployment, manifest: RunManifest, events: Mapping[str, list[Event]]
    ) -> "History":
        """Build a history from logs in memory, given by writer name."""
        logs = {writer: NodeLog(log) for writer, log in events.items()}
        for site, routing in enumerate(deployment.safe_routings):
            writer = str(NodeId(Role.ROUTER, site))
            logs[writer] = summarize_router_log(
                events.get(writer, []), deployment.network.topology, site, [routing.policies]
            )
        return cls.from_logs([deployment], manifest, NodeLogs(logs))

    @property
    def end_s(self) -> float:
        return self.manifest.settings.get_cycle_start(self.manifest.cycle_count)

    def find_router_faults(self, site: int) -> list[FaultInterval]:
        return [
            f for f in self.faults + self.absences if f.kind in ROUTER_FAULTS and f.target == site
        ]

    def has_lost_disk(self, site: int, start: RouterStarted) -> bool:
        """A loss inferred next to a start with a store is the router's erasure of that store."""
        skew_s = 2 * self.manifest.settings.clock_error_s
        return any(
            fault.kind is FaultKind.ROUTER_DISK_LOSS
            and not (start.has_store and fault.origin == "inferred")
            and fault.compute_overlap(start.time_s - skew_s, start.time_s + skew_s) >= 0
            for fault in self.find_router_faults(site)
        )

    def find_controller_faults(self, slice_index: int) -> list[FaultInterval]:
        return [f for f in self.faults if f.kind in CONTROLLER_FAULTS and f.target == slice_index]

    def describe_router(self, site: int, time_s: float) -> str:
        site_name = self.network.topology.site_names[site]
        return f"router {site_name!r} in cycle {self.manifest.settings.get_cycle(time_s)}"


def find_largest_network(deployments: Sequence[Deployment]) -> Network:
    """Raise ``InputError`` unless it extends the network of every other deployment."""
    largest = max(deployments, key=lambda each: get_topology_size(each.network.topology))
    for each in deployments:
        try:
            check_compatible(each.network, largest.network)
        except InputError as error:
            names = f"{each.deployment_id} and {largest.deployment_id}"
            raise InputError(f"cannot evaluate deployments {names} together: {error}") from error
    return largest.network


def _remove_cycles_after_stop(manifest: RunManifest, logs: NodeLogs) -> RunManifest:
    """Keep the cycles that ended before the last record of any process."""
    if manifest.is_simulated:
        return manifest
    last_times_s = [log.events[-1].time_s for log in logs.by_writer.values() if log.events]
    stop_cycle = max(map(manifest.settings.get_cycle, last_times_s), default=0)
    if stop_cycle < 1:
        raise InputError("the run was stopped before the end of cycle 0")
    return replace(manifest, cycle_count=min(manifest.cycle_count, stop_cycle))


def _mark_truncated_logs(network: Network, manifest: RunManifest, logs: NodeLogs) -> NodeLogs:
    """Append a gap to each router's log that ends before the last plan that it acknowledged."""
    end_s = manifest.settings.get_cycle_start(manifest.cycle_count)
    acknowledged_versions = {
        event.headend: event.version
        for index in range(network.slice_count)
        for event in logs.get_controller_log(index).select_events(PlanAcknowledged)
        if event.time_s < end_s
    }
    by_writer = dict(logs.by_writer)
    for site, version in acknowledged_versions.items():
        log = logs.get_router_log(site)
        if all(state.version < version for state in log.select_events(ForwardingState)):
            gap = LogGap(end_s, log.events[-1].time_s if log.events else -math.inf)
            by_writer[str(NodeId(Role.ROUTER, site))] = NodeLog([*log.events, gap])
    return NodeLogs(by_writer)
