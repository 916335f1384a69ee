"""The merged logs of one run, which is the input of every check."""

import math
import statistics
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property

from geltrun.model.clock import MIN_STEP_S
from geltrun.model.deployment import Network
from geltrun.model.events import (
    ClockOffsetMeasured,
    ControllerIdle,
    Heartbeat,
    LogGap,
    NodesStarted,
    NodesStopped,
    PlanAccepted,
    PlanAcknowledged,
    RouterStarted,
)
from geltrun.model.node import NodeId
from geltrun.model.scenario import Fault, FaultKind
from geltrun.model.settings import LEASE_CYCLES, TIME_TOLERANCE_S
from geltrun.ops.history.clocks import AlignedStates, align_forwarding_states
from geltrun.ops.history.controller_activity import MAX_RECORD_INTERVAL_S, ControllerActivity
from geltrun.ops.history.faults import (
    CONTROLLER_FAULTS,
    ROUTER_FAULTS,
    FaultInterval,
    find_faults,
    find_outage,
    find_slice_outages,
)
from geltrun.ops.history.intent import LoggedIntent, list_intent_changes
from geltrun.ops.history.interruptions import (
    NO_RESTART,
    Interruption,
    find_damaged_periods,
    find_interruptions,
    merge_gaps,
)
from geltrun.ops.history.migrations import (
    CapacityChange,
    GroupChange,
    exclude_absences,
    find_absences,
    find_capacity_changes,
    find_group_changes,
    find_replaced_periods,
)
from geltrun.ops.history.node_logs import (
    NodeLog,
    NodeLogs,
)
from geltrun.ops.history.numbering import (
    IDENTITY_NUMBERING,
    Numbering,
    find_largest_network,
    renumber_networks,
)
from geltrun.ops.history.policies import PolicyTimeline
from geltrun.storage.event_log import HEARTBEAT_INTERVAL_S
from geltrun.storage.run_directory import RUN_SUPERVISOR_NAME, RunManifest

MAX_OFFSET_RECORD_INTERVAL_S = 60.0  # twice that of ``ClockOffsetMeasured``


@dataclass(frozen=True, eq=False)
class History:
    network: Network  # the largest of the run's deployments
    manifest: RunManifest  # with the count of consecutive cycles that the logs cover whole
    end_s: float  # of the logs
    logs: NodeLogs  # each on its node's own clock
    states: AlignedStates
    faults: list[FaultInterval]
    absences: list[FaultInterval]  # of the links and routers that a migration adds or removes
    skew_s: float  # bounds the error between the time of a state and that of a fault
    capacity_changes: list[CapacityChange]
    unknown_periods: dict[int, list[LogGap]]  # by router, when no record shows its state
    read_at_s: float = math.inf  # inf if the cluster had stopped
    has_segment_depth_change: bool = False  # between any two of the run's deployments
    # By router, when it could not read its driver's traffic, or in release 0.4 did not log it.
    unmeasured_periods: Mapping[int, list[LogGap]] = field(default_factory=dict)
    numbering: Numbering = IDENTITY_NUMBERING  # of ``network``, ``logs`` and the faults
    # By router, when its index belonged to a router of another slice, which going back removed.
    replaced_periods: Mapping[int, list[LogGap]] = field(default_factory=dict)
    offset_times_s: Sequence[int] = ()  # ascending; a record then shows that two clocks differed
    policies: PolicyTimeline = field(default_factory=PolicyTimeline)
    group_changes: Sequence[GroupChange] = ()

    @classmethod
    def from_logs(
        cls,
        networks: Mapping[str, Network],
        manifest: RunManifest,
        logs: NodeLogs,
        scheduled_faults: Sequence[Fault] = (),
        read_at_s: float = math.inf,
    ) -> "History":
        """``networks`` is by deployment ID, and starts with the run's first deployment.

        ``logs`` have the numbering that ``renumber_networks`` returns for them.
        """
        network, error_s = find_largest_network(networks), manifest.settings.clock_error_s
        end_s = _find_end(manifest, logs, read_at_s)
        gap_starts_s = [
            gap.since_s for gap in _list_deleted_periods(manifest, logs.by_writer.values())
        ]
        cycle_count = manifest.settings.get_cycle(min([end_s, *gap_starts_s]) + TIME_TOLERANCE_S)
        manifest = replace(manifest, cycle_count=cycle_count)
        corrected_s: dict[int, dict[int, float]] = {}
        # Only `geltrun run`, which keeps every node on one machine, has a log of this name.
        has_one_clock = manifest.is_simulated or RUN_SUPERVISOR_NAME in logs.by_writer
        offset_times_s = {
            int(event.time_s)
            for log in logs.by_writer.values()
            for event in log.select_events(ClockOffsetMeasured)
        }
        for index in range(network.slice_count):
            routers = {
                router: logs.get_router_log(router) for router in network.find_slice_routers(index)
            }
            alignment = align_forwarding_states(logs.get_controller_log(index), routers, error_s)
            corrected_s |= alignment.corrected_s
            offset_times_s |= alignment.offset_times_s
        first_routers = range(next(iter(networks.values())).topology.router_count)
        due_at_s = dict.fromkeys(
            () if manifest.is_simulated else first_routers, manifest.settings.epoch_s
        )
        interruptions = list(find_interruptions(network.topology, logs, due_at_s))
        faults = find_faults(network, manifest, scheduled_faults, logs, interruptions, end_s)
        renumbered, numbering = renumber_networks(networks)
        topologies = {name: each.topology for name, each in renumbered.items()}
        sizes = {n: (topologies[n].link_count, networks[n].topology.router_count) for n in networks}
        absences = list(find_absences(sizes, logs))
        faults = exclude_absences(faults, absences, end_s)
        changes = find_capacity_changes(topologies, network.topology, logs)
        skew_s = 0.0 if has_one_clock and not offset_times_s else 2 * error_s
        states = AlignedStates(logs, corrected_s)
        unknown = _find_unknown_periods(
            manifest, logs, interruptions, faults + absences, end_s, read_at_s == math.inf
        )
        replaced = find_replaced_periods(networks, network, logs)
        for router, gaps in replaced.items():
            unknown[router] = merge_gaps(unknown[router] + gaps, manifest.settings.epoch_s, end_s)
        policies, network = PolicyTimeline.from_logs(
            renumbered, network, logs, states, faults + absences, skew_s
        )
        return cls(
            network,
            manifest,
            end_s,
            logs,
            states,
            faults,
            absences,
            skew_s,
            changes,
            unknown,
            read_at_s,
            len({each.max_segment_depth for each in networks.values()}) > 1,
            numbering=numbering,
            replaced_periods=replaced,
            offset_times_s=sorted(offset_times_s),
            policies=policies,
            group_changes=find_group_changes(topologies, logs),
        )

    def find_failure_skew(self, time_s: float) -> float:
        """Return ``skew_s`` near a recorded offset, and else what routers leave uncorrected.

        A lasting offset is recorded in every cycle, or every 30 s.
        """
        margin_s = self.manifest.settings.cycle_s + MAX_OFFSET_RECORD_INTERVAL_S
        start, stop = (bisect_left(self.offset_times_s, time_s + s) for s in (-margin_s, margin_s))
        return self.skew_s if start < stop else min(self.skew_s, MIN_STEP_S)

    @cached_property
    def silent_controllers(self) -> dict[NodeId, float]:
        """Since when each instance may be down, if its log ends early and no record shows why."""
        times_s, settings = {}, self.manifest.settings
        for index in range(0 if self.manifest.is_simulated else self.network.slice_count):
            routers = self.network.find_slice_routers(index)
            activity = ControllerActivity(self.logs, index, routers, settings)
            faults = [f for f in self.find_controller_faults(index) if f.end_s == math.inf]
            for node in self.logs.list_controllers(index):
                since_s = activity.find_last_activity(node)
                is_down = any(fault.instance in (node.instance, None) for fault in faults)
                if since_s < self.end_s - MAX_RECORD_INTERVAL_S and not is_down:
                    times_s[node] = since_s
        return times_s

    def list_silent_slices(self, time_s: float) -> list[int]:
        """Return those whose instances are all down or silent, and at least one silent."""

        def may_be_down(node: NodeId) -> bool:
            return self.silent_controllers.get(node, math.inf) < time_s or any(
                fault.instance in (node.instance, None) and fault.covers_time(time_s)
                for fault in self.find_controller_faults(node.index)
            )

        indexes = {node.index for node, at_s in self.silent_controllers.items() if at_s < time_s}
        return [i for i in sorted(indexes) if all(map(may_be_down, self.logs.list_controllers(i)))]

    @property
    def complete_cycle_count(self) -> int:
        return self.manifest.settings.get_cycle(self.end_s + TIME_TOLERANCE_S)

    @property
    def started_cycle_count(self) -> int:
        return self.manifest.settings.get_cycle(self.end_s - TIME_TOLERANCE_S) + 1

    @cached_property
    def later_cycles(self) -> list[int]:
        """The cycles from the first deleted record on, of which some router has records left.

        Without a deletion, that is at most an incomplete last cycle.
        """
        settings, first_cycle = self.manifest.settings, self.manifest.cycle_count
        cycles: set[int] = set()
        last_s = start_s = settings.get_cycle_start(first_cycle)
        for router, gaps in self.deleted_periods.items():
            end_s = min(self.logs.get_router_log(router).last_record_s, self.end_s)
            gaps, last_s = merge_gaps(gaps, start_s, end_s), max(last_s, end_s)
            starts_s = [start_s, *(gap.time_s for gap in gaps)]
            for since_s, until_s in zip(starts_s, [*(g.since_s for g in gaps), end_s], strict=True):
                if since_s < until_s:
                    first = settings.get_cycle(since_s + TIME_TOLERANCE_S)
                    cycles.update(range(first, settings.get_cycle(until_s - TIME_TOLERANCE_S) + 1))
        last_cycle = settings.get_cycle(last_s + TIME_TOLERANCE_S)
        return sorted(cycles.union(range(last_cycle, self.started_cycle_count)))

    @property
    def unlogged_s(self) -> float:
        """The age of logs that end without a stop; 0 if they are those of running nodes."""
        delay_s = self.read_at_s - self.end_s
        max_delay_s = 2 * (HEARTBEAT_INTERVAL_S + self.manifest.settings.clock_error_s)
        return delay_s if max_delay_s < delay_s < math.inf else 0.0

    @property
    def logged_cycles(self) -> list[int]:
        return [*range(self.manifest.cycle_count), *self.later_cycles]

    @cached_property
    def intent_changes(self) -> list[LoggedIntent]:
        return list_intent_changes(self.logs)

    def find_telemetry_outages(self, slice_index: int) -> list[tuple[float, float]]:
        """Return the start and end of each cycle in which a working controller had no reads."""
        get_start = self.manifest.settings.get_cycle_start
        return [
            (get_start(event.cycle), get_start(event.cycle + 1))
            for event in self.logs.get_controller_log(slice_index).select_events(ControllerIdle)
            if event.has_routers and not event.has_reads
        ]

    @cached_property
    def deleted_periods(self) -> dict[int, list[LogGap]]:
        """By router, of its log."""
        return {
            router: _list_deleted_periods(self.manifest, [self.logs.get_router_log(router)])
            for router in range(self.network.topology.router_count)
        }

    def list_traffic_gaps(self, router: int) -> list[LogGap]:
        """Return when the logs lack the router's policies or its traffic."""
        gaps = [*self.unknown_periods.get(router, ()), *self.unmeasured_periods.get(router, ())]
        return merge_gaps(gaps, self.manifest.settings.epoch_s, self.end_s)

    def find_router_faults(self, router: int) -> list[FaultInterval]:
        return [fault for fault in self._router_faults if fault.target == router]

    @cached_property
    def _router_faults(self) -> list[FaultInterval]:
        return [fault for fault in self.faults + self.absences if fault.kind in ROUTER_FAULTS]

    def is_state_known(self, router: int, time_s: float) -> bool:
        """Return whether the router is up at ``time_s``, and its log has that time's records."""
        is_down = any(fault.covers_time(time_s) for fault in self.find_router_faults(router))
        return not is_down and not any(
            g.since_s < time_s <= g.time_s for g in self.unknown_periods[router]
        )

    def has_lost_disk(self, router: int, start: RouterStarted) -> bool:
        """A loss inferred next to a start with a store is the router's erasure of that store."""
        skew_s = 2 * self.manifest.settings.clock_error_s
        return any(
            fault.kind is FaultKind.ROUTER_DISK_LOSS
            and not (start.has_store and fault.origin == "inferred")
            and fault.compute_overlap(start.time_s - skew_s, start.time_s + skew_s) >= 0
            for fault in self.find_router_faults(router)
        )

    def find_controller_faults(self, slice_index: int) -> list[FaultInterval]:
        return [f for f in self.faults if f.kind in CONTROLLER_FAULTS and f.target == slice_index]

    def find_controller_outages(self, slice_index: int) -> list[tuple[float, float]]:
        """Return the start and end of each time that the slice has no healthy controller."""
        faults = self.find_controller_faults(slice_index)
        return find_slice_outages(faults, self.logs.list_controllers(slice_index))

    def describe_router(self, router: int, time_s: float) -> str:
        site_name = self.network.topology.router_names[router]
        return f"router {site_name!r} in cycle {self.manifest.settings.get_cycle(time_s)}"


def _find_end(manifest: RunManifest, logs: NodeLogs, read_at_s: float) -> float:
    """``geltrun run`` ends with its last cycle. Other clusters go on, with the last traffic row."""
    settings = manifest.settings
    scheduled_s = settings.get_cycle_start(manifest.cycle_count)
    if manifest.is_simulated:
        return scheduled_s
    last_events = [event for log in logs.by_writer.values() if (event := log.last_records[-1])]
    last_events = [event for event in last_events if not isinstance(event, NodesStarted)]
    times_s = [event.time_s for event in last_events] or [settings.epoch_s]
    # The medians keep one machine's wrong clock from adding years of cycles.
    stop_times_s = [event.time_s for event in last_events if isinstance(event, NodesStopped)]
    bound_s = max(
        scheduled_s,
        statistics.median_high(times_s) + (LEASE_CYCLES + 1) * settings.cycle_s,
        statistics.median_low(stop_times_s or [scheduled_s]),
    )
    bound_s = _extend_to_surviving_nodes(bound_s, logs, (LEASE_CYCLES + 1) * settings.cycle_s)
    if RUN_SUPERVISOR_NAME in logs.by_writer:
        bound_s = scheduled_s
    if read_at_s > settings.epoch_s:
        bound_s = min(bound_s, read_at_s - 2 * settings.clock_error_s)
    return max(min(max(times_s), bound_s), settings.epoch_s)


def _extend_to_surviving_nodes(bound_s: float, logs: NodeLogs, max_downtime_s: float) -> float:
    """Return the last record of any process whose clock is credible, or else ``bound_s``.

    A node clock counts elapsed time, so it is credible if its start is, or if a plan confirms it.
    Release 0.3, which logs no heartbeats, follows every step of its wall clock.
    """
    node_logs = [log for log in logs.by_writer.values() if log.event_counts[Heartbeat]]
    node_logs = [log for log in node_logs if log.last_record_s > bound_s]
    for log in node_logs:
        bound_s = max([bound_s, *(plan.time_s for plan in log.select_events(PlanAccepted)[-1:])])
    periods_s = ((a.time_s, b.time_s) for log in node_logs for a, b in log.list_processes())
    for start_s, last_s in sorted(periods_s):
        if start_s <= bound_s + max_downtime_s:
            bound_s = max(bound_s, last_s)
    return bound_s


def _list_deleted_periods(manifest: RunManifest, logs: Iterable[NodeLog]) -> list[LogGap]:
    """Return the gaps of over a cycle past ``manifest.cycle_count``, where retention applies."""
    settings = manifest.settings
    return [
        gap
        for log in logs
        for gap in log.list_running_gaps()
        if gap.time_s > settings.get_cycle_start(manifest.cycle_count)
        and settings.epoch_s <= gap.since_s < gap.time_s - settings.cycle_s
    ]


def _find_unknown_periods(
    manifest: RunManifest,
    logs: NodeLogs,
    interruptions: list[Interruption],
    faults: list[FaultInterval],
    end_s: float,
    has_stopped: bool,
) -> dict[int, list[LogGap]]:
    """A router's state is unknown from its last record until there is evidence that it was down."""
    gaps: dict[int, list[LogGap]] = defaultdict(list)
    versions = {  # by router, the last that it acknowledged
        event.headend: event.version
        for log in logs.by_writer.values()
        for event in log.select_events(PlanAcknowledged)
        if event.time_s < end_s
    }
    for each in interruptions:
        log, outage = logs.get_router_log(each.site), find_outage(each, faults)
        if each.restart is NO_RESTART:
            gaps[each.site] += find_damaged_periods(log)
        if manifest.is_simulated:
            is_complete = not outage or outage.kind is not FaultKind.ROUTER_POWER_LOSS
        else:
            is_complete = has_stopped and each.restart is NO_RESTART
            is_complete = is_complete and not _ends_early(log, versions.get(each.site, 0), end_s)
        if not (is_complete or each.has_exit_record or each.is_late_start):
            is_observed = outage and outage.origin != "inferred"
            until_s = outage.start_s if outage and is_observed else each.detected_at_s
            gaps[each.site].append(LogGap(until_s, each.last_record_s))
    return {router: merge_gaps(gaps[router], manifest.settings.epoch_s, end_s) for router in gaps}


def _ends_early(log: NodeLog, acknowledged_version: int, end_s: float) -> bool:
    """Return whether a router's log lacks its last plan or heartbeats. Release 0.3 logs none."""
    if log.event_counts[Heartbeat] and log.last_record_s < end_s - 2 * HEARTBEAT_INTERVAL_S:
        return True
    versions = [start.version for start in log.select_events(RouterStarted)]
    versions += [plan.version for plan in log.select_events(PlanAccepted)]
    return all(version < acknowledged_version for version in versions)
