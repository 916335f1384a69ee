"""Snapshots of any past instant, from the event logs of a running or stopped cluster.

Link loads are the routers' own measurements. A simulation has none, so there they are the
scenario's traffic along the logged policies, before drops upstream.
"""

import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property, partial

import numpy as np

from geltrun.model import events
from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.errors import InputError
from geltrun.model.messages import ControllerState
from geltrun.model.node import NodeId, Role
from geltrun.model.plan import NO_POLICIES, ForwardingKind, PolicyTable
from geltrun.model.policer import police_load
from geltrun.model.scenario import FaultKind
from geltrun.model.settings import Mode
from geltrun.ops.history.controller_activity import MAX_RECORD_INTERVAL_S, list_terms
from geltrun.ops.history.driver_traffic import add_unmeasured_periods
from geltrun.ops.history.faults import CONTROLLER_FAULTS, ROUTER_FAULTS, FaultInterval
from geltrun.ops.history.history import History
from geltrun.ops.history.intent import find_intent
from geltrun.ops.history.migrations import apply_capacity_changes
from geltrun.ops.history.node_logs import get_lease_state
from geltrun.ops.history.numbering import renumber_networks
from geltrun.ops.history.reading import (
    get_read_time,
    list_used_deployments,
    read_control_logs,
    read_router_events,
)
from geltrun.ops.history.stale_traffic import StaleTraffic, list_stale_traffic
from geltrun.ops.inspection.offered_traffic import OfferedTraffic
from geltrun.ops.inspection.snapshot import (
    NO_RECORDS,
    NOT_DEPLOYED,
    Cluster,
    RouterSnapshot,
    Snapshot,
    omit_self_demand,
)
from geltrun.ops.inspection.times import Calendar
from geltrun.storage.event_log import HEARTBEAT_INTERVAL_S

_SAMPLED_TYPES = (
    events.ForwardingChanged,
    events.SharesChanged,
    events.LinkLoadChanged,
    events.OfferedRatesChanged,
    events.ConditionsApplied,
    events.LeaseStateRetained,
)


@dataclass(frozen=True, eq=False)
class _RouterSample:
    lease_state: ForwardingKind = ForwardingKind.EMPTY
    version: int = 0
    policies: PolicyTable = NO_POLICIES
    share: FloatArray | None = None  # [slice, outgoing arc]; None for the provisioned shares
    measurement: events.LinkLoadChanged | None = None
    offered_gbps: FloatArray | None = None  # only a driver logs it
    admitted_gbps: FloatArray | None = None  # likewise


class Recording:
    """The logs as they were at construction. Times are on the node clock."""

    def __init__(self, cluster: Cluster) -> None:
        directory, self.settings = cluster.directory, cluster.manifest.settings
        self.cluster = cluster
        self.traffic = OfferedTraffic(
            directory, lambda node: self.history.logs.get_log(node).clock_corrections
        )
        self.scenario = self.traffic.scenario
        start_time_s = self.scenario.traffic.start_time_s if self.scenario else 0.0
        self.calendar = Calendar(start_time_s * cluster.manifest.is_simulated)
        later_directories = list_used_deployments(directory)[1:]
        clusters = [cluster, *map(partial(Cluster.from_directory, directory), later_directories)]
        networks = {each.deployment_id: each.network for each in clusters}
        renumbered, numbering = renumber_networks(networks)
        self._clusters = {
            each.deployment_id: replace(
                each, network=renumbered[each.deployment_id], numbering=numbering
            )
            for each in clusters
        }
        self._site_counts = {name: each.topology.router_count for name, each in networks.items()}
        is_simulated = cluster.manifest.is_simulated
        history = History.from_logs(
            networks,
            cluster.manifest,
            read_at_s=get_read_time(directory),
            logs=read_control_logs(directory, cluster.network, is_simulated, numbering),
            scheduled_faults=self.scenario.faults if self.scenario else (),
        )
        self.history: History = add_unmeasured_periods(history, directory)

    @cached_property
    def last_time_s(self) -> float:
        """The settled time of the last complete cycle, or else the end of the logs."""
        cycle = max(self.history.complete_cycle_count - 1, 0)
        return min(self.settings.compute_settled_time(cycle), self.history.end_s)

    def get_cycle_time(self, cycle: int) -> float:
        """Return the settled time of ``cycle``, or the end of the logs if that is earlier."""
        if not 0 <= cycle < self.history.started_cycle_count:
            last_cycle = self.history.started_cycle_count - 1
            raise InputError(f"cycle is {cycle}; expected 0 to {last_cycle}")
        return min(self.settings.compute_settled_time(cycle), self.history.end_s)

    def parse_time(self, text: str) -> float:
        """Raise ``InputError`` unless the logs cover that time."""
        time_s = self.calendar.parse_time(text, self.history.end_s)
        if not self.settings.epoch_s <= time_s <= self.history.end_s:
            raise InputError(f"time is {text}; the logs cover {self.describe_period()}")
        return time_s

    def describe_period(self) -> str:
        times_s = self.settings.epoch_s, self.history.end_s
        return " to ".join(map(self.calendar.format_time, times_s))

    def read_snapshot(self, time_s: float) -> Snapshot:
        [snapshot] = self.read_snapshots([time_s], has_routers=True)
        return self.traffic.complete_snapshot(snapshot)

    def read_snapshots(self, times_s: Sequence[float], has_routers: bool) -> list[Snapshot]:
        """Read each log once for the ascending ``times_s``. Without routers, only links remain."""
        snapshots = list(map(self._start_snapshot, times_s))
        measurements: list[dict[int, events.LinkLoadChanged]] = [{} for _ in times_s]
        for router_index in range(self.history.network.topology.router_count):
            samples = self._sample_router(router_index, times_s)
            for snapshot, measured, sample in zip(snapshots, measurements, samples, strict=True):
                is_present = router_index < snapshot.topology.router_count
                if is_present and NodeId(Role.ROUTER, router_index) not in snapshot.node_errors:
                    router = self._build_router(router_index, sample, snapshot)
                    _add_router_load(snapshot, router_index, router, sample.share)
                    if has_routers:
                        snapshot.routers[router_index] = router
                    if sample.measurement is not None:
                        measured[router_index] = sample.measurement
        return list(map(_finish_snapshot, snapshots, measurements))

    def _start_snapshot(self, time_s: float) -> Snapshot:
        """Return the faults and the intent at ``time_s``, with no load yet."""
        history = self.history
        # An added router is stopped before the commit that removes it, and never logs that step.
        routers = range(min(self._site_counts.values()))
        deployment_ids = [self._find_deployment_id(router, time_s) for router in routers]
        cluster = max(
            (self._clusters[name] for name in sorted(set(deployment_ids))),
            key=lambda c: (c.network.topology.link_count, deployment_ids.count(c.deployment_id)),
        )
        topology = cluster.network.topology
        faults = [fault for fault in history.faults if fault.covers_time(time_s)]
        node_errors = {
            node: fault.kind.value
            for fault in faults
            for node in self._list_stopped_nodes(fault)
            if node.role is not Role.ROUTER or node.index < topology.router_count
        }
        # A renumbered deployment can list the routers of another one.
        for router in range(self._site_counts[cluster.deployment_id], topology.router_count):
            node_errors[NodeId(Role.ROUTER, router)] = NOT_DEPLOYED
        down_routers = [node.index for node in node_errors if node.role is Role.ROUTER]
        is_down = np.isin([topology.link_source, topology.link_target], down_routers).any(axis=0)
        failed_links = [fault.target for fault in faults if fault.kind is FaultKind.LINK_DOWN]
        is_down |= np.isin(np.arange(topology.link_count), failed_links)
        down_links = frozenset(np.flatnonzero(is_down).tolist())
        intent = find_intent(history.intent_changes, time_s)
        for router in range(topology.router_count):
            if any(gap.since_s < time_s < gap.time_s for gap in self._list_gaps(router)):
                node_errors.setdefault(NodeId(Role.ROUTER, router), NO_RECORDS)
        for node, since_s in history.silent_controllers.items():
            if since_s + MAX_RECORD_INTERVAL_S < time_s:
                node_errors.setdefault(node, NO_RECORDS)
        controllers = self._find_controllers(cluster, time_s, node_errors)
        leaders = {node.index: node for node, state in controllers.items() if not state.is_standby}
        merged = apply_capacity_changes(history.network.topology, history.capacity_changes, time_s)
        link_gbps = merged.compute_link_capacity()[: topology.link_count]
        return Snapshot(
            cluster,
            time_s,
            is_live=False,
            routers={},
            link_state=intent.build_link_state(topology, down_links),
            capacity_gbps=topology.replace_capacity(link_gbps).compute_arc_capacity(down_links),
            share=cluster.share.copy(),
            slice_load_gbps=np.zeros_like(cluster.share),
            policer_drop_gbps=np.zeros_like(cluster.share),
            node_errors=node_errors,
            frozen_slices=intent.frozen_slices,
            frozen_at_s={
                index: new.since_s
                for old, new in itertools.pairwise(history.intent_changes)
                for index in (new.frozen_slices - old.frozen_slices) & intent.frozen_slices
                if new.since_s <= time_s
            },
            calendar=self.calendar,
            controllers=controllers,
            read_estimate=lambda index: self.traffic.read_demands(
                leaders.get(index, NodeId(Role.CONTROLLER, index)), time_s
            ),
        )

    def _list_stopped_nodes(self, fault: FaultInterval) -> list[NodeId]:
        if fault.kind in CONTROLLER_FAULTS - {FaultKind.CONTROLLER_ROGUE}:
            controllers = self.history.logs.list_controllers(fault.target)
            if fault.kind is FaultKind.CONTROLLER_PARTITION and fault.origin == "inferred":
                return [node for node in controllers if self._lacks_reads(node, fault)]
            return [node for node in controllers if fault.instance in (node.instance, None)]
        return [NodeId(Role.ROUTER, fault.target)] if fault.kind in ROUTER_FAULTS else []

    def _lacks_reads(self, node: NodeId, fault: FaultInterval) -> bool:
        """A controller that gets reads has lost only its routers, so a poll reaches it."""
        records = self.history.logs.get_log(node).select_events(events.ControllerIdle)
        return any(fault.covers_time(each.time_s) and not each.has_reads for each in records)

    def _find_controllers(
        self, cluster: Cluster, time_s: float, node_errors: dict[NodeId, str]
    ) -> dict[NodeId, ControllerState]:
        """The logs hold no software version."""
        frozen_slices = find_intent(self.history.intent_changes, time_s).frozen_slices
        return {
            node: ControllerState(
                index in frozen_slices, "", cluster.deployment_id, self._is_standby(node, time_s)
            )
            for index in range(cluster.network.slice_count)
            for node in self.history.logs.list_controllers(index)
            if node not in node_errors
        }

    def _is_standby(self, node: NodeId, time_s: float) -> bool:
        """A leader that is cut off from its routers does not log that it was replaced."""
        changes = self.history.logs.get_log(node).select_events(events.LeadershipChanged)
        changes = [change for change in changes if change.time_s <= time_s]
        leaders = [leader for since_s, leader in self._terms[node.index] if since_s <= time_s]
        return any(change.is_standby for change in changes[-1:]) or leaders[-1:] not in ([], [node])

    @cached_property
    def _terms(self) -> list[list[tuple[float, NodeId]]]:
        indexes = range(self.history.network.slice_count)
        return [list_terms(self.history.logs, index) for index in indexes]

    def _list_gaps(self, router: int) -> list[events.LogGap]:
        """The time since a running router's last heartbeat is no gap."""
        history = self.history
        gaps = history.deleted_periods[router] + history.list_traffic_gaps(router)
        return [gap for gap in gaps if gap.since_s < history.end_s - 2 * HEARTBEAT_INTERVAL_S]

    def _find_deployment_id(self, router: int, time_s: float) -> str:
        steps = self.history.logs.get_router_log(router).select_events(events.MigrationStepApplied)
        names = [step.deployment_id for step in steps if step.time_s <= time_s]
        return names[-1] if names else self.cluster.deployment_id

    def _sample_router(self, router: int, times_s: Sequence[float]) -> Iterator[_RouterSample]:
        log = self.history.logs.get_router_log(router)
        # Only a plan or a start leaves the safe plan, and a repair does not name its lease state.
        causes = [*log.select_events(events.PlanAccepted), *log.select_events(events.RouterStarted)]
        since_s = max((e.time_s for e in causes if e.time_s <= times_s[0]), default=-np.inf)
        sample, index = _RouterSample(), 0
        arguments = _SAMPLED_TYPES, since_s, log.clock_corrections, self.history.numbering
        for event in read_router_events(self.cluster.directory, router, *arguments):
            while event.time_s > times_s[index]:
                yield sample
                if (index := index + 1) == len(times_s):
                    return
            if isinstance(event, events.ForwardingChanged):
                lease_state = get_lease_state(event, sample.lease_state)
                sample = replace(
                    sample, lease_state=lease_state, version=event.version, policies=event.policies
                )
            elif isinstance(event, events.LeaseStateRetained):
                sample = replace(sample, lease_state=event.kind)
            elif isinstance(event, events.OfferedRatesChanged):
                offered_gbps = event.offered_gbps.astype(np.float64)
                sample = replace(
                    sample, offered_gbps=offered_gbps, admitted_gbps=event.admitted_gbps
                )
            elif isinstance(event, events.ConditionsApplied):
                sample = replace(sample, offered_gbps=None, admitted_gbps=None)
            elif isinstance(event, events.SharesChanged):
                sample = replace(sample, share=event.share)
            elif isinstance(event, events.LinkLoadChanged):
                sample = replace(sample, measurement=event)
        yield from itertools.repeat(sample, len(times_s) - index)

    def _build_router(
        self, router: int, sample: _RouterSample, snapshot: Snapshot
    ) -> RouterSnapshot:
        topology, time_s = snapshot.topology, snapshot.time_s
        if sample.policies.paths.arc.max(initial=-1) >= topology.arc_count:
            raise InputError(f"router-{router} used links of a deployment that migration/ lacks")
        plans = self.history.logs.get_router_log(router).select_events(events.PlanAccepted)
        if (offered_gbps := sample.offered_gbps) is None:
            offered_gbps = self._find_emulated_rates(router, snapshot)
        grants = self._find_grants(router, time_s)
        is_added = router >= self.cluster.network.topology.router_count
        return RouterSnapshot(
            snapshot.cluster.deployment_id
            if is_added
            else self._find_deployment_id(router, time_s),
            ForwardingKind.EMPTY if self._is_quarantined(router, time_s) else sample.lease_state,
            sample.version,
            next((p.safe_at_s for p in reversed(plans) if p.version == sample.version), np.nan),
            sample.policies,
            None,
            omit_self_demand(
                resize_with_zeros(offered_gbps, topology.site_count), topology, router
            ),
            share_mode=grants.mode,
            ungranted_arc_count=grants.ungranted_arc_count,
            measured_admitted_gbps=sample.admitted_gbps,
        )

    def _find_emulated_rates(self, router: int, snapshot: Snapshot) -> FloatArray:
        for stale in self._stale_traffic.get(router, ()):
            if self.scenario and stale.start_s <= snapshot.time_s < stale.end_s:
                return self.traffic.select_router_rates(router, stale.rate_gbps, stale.start_s)
        return self.traffic.find_rates(router, snapshot)

    @cached_property
    def _stale_traffic(self) -> dict[int, list[StaleTraffic]]:
        if not (scenario := self.scenario):
            return {}
        routers = range(self.history.network.topology.router_count)
        return {
            router: list(list_stale_traffic(scenario, self.history, router)) for router in routers
        }

    def _is_quarantined(self, router: int, time_s: float) -> bool:
        changes = self.history.logs.get_router_log(router).select_events(events.QuarantineChanged)
        return next((e.is_quarantined for e in reversed(changes) if e.time_s <= time_s), False)

    def _find_grants(self, router: int, time_s: float) -> events.GrantsChanged:
        changes = self.history.logs.get_router_log(router).select_events(events.GrantsChanged)
        default = events.GrantsChanged(time_s, self.settings.share_mode, 0)
        return next((each for each in reversed(changes) if each.time_s <= time_s), default)


def _add_router_load(
    snapshot: Snapshot, router_index: int, router: RouterSnapshot, share: FloatArray | None
) -> None:
    network = snapshot.network
    arcs = network.topology.find_outgoing_arcs(router_index)
    load_gbps = router.compute_arc_load(network.topology.arc_count)
    snapshot.slice_load_gbps[network.router_slice[router_index]] += load_gbps
    if share is not None:
        snapshot.share[:, arcs[: share.shape[1]]] = share[:, : len(arcs)]


def _finish_snapshot(snapshot: Snapshot, measured: dict[int, events.LinkLoadChanged]) -> Snapshot:
    """Police the computed loads, and replace them where ``measured[router]`` exists."""
    load_gbps, drop_gbps = snapshot.slice_load_gbps, snapshot.policer_drop_gbps
    if snapshot.settings.mode is Mode.BUDGETED:
        capacity_gbps = snapshot.network.arc_ceilings.hard * snapshot.capacity_gbps
        passed_gbps = police_load(load_gbps, snapshot.share, capacity_gbps)
        drop_gbps[:] = (load_gbps - passed_gbps) * (snapshot.capacity_gbps > 0)
    for router, measurement in measured.items():
        arcs = snapshot.topology.find_outgoing_arcs(router)
        load_gbps[:, arcs] = resize_with_zeros(measurement.slice_load_gbps, len(arcs))
        drop_gbps[:, arcs] = resize_with_zeros(measurement.policer_drop_gbps, len(arcs))
    if not measured or snapshot.unrecorded_routers:
        return snapshot
    gbps = sum(each.delivered_gbps for each in measured.values())
    return replace(
        snapshot, delivered_gbps=gbps if np.isfinite(gbps) else None, has_measured_loads=True
    )
