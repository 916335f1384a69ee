"""When each fault was in effect: scheduled, logged by a supervisor, or inferred from a log."""

import dataclasses
import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Literal

from geltrun.model.deployment import Network
from geltrun.model.events import (
    ClockStepped,
    ControllerIdle,
    ControllerStarted,
    Event,
    FaultChanged,
    Heartbeat,
    LinkStatusChanged,
    LogGap,
    MigrationStepApplied,
    NeighbourLost,
    NodesStarted,
    NodesStopped,
    PlanAcknowledged,
    PlanSent,
    RouterStarted,
    TimerDelayed,
)
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import ROUTER_CRASHES, SHARE_FAULTS, Fault, FaultKind
from geltrun.model.settings import TIME_TOLERANCE_S, ClusterSettings
from geltrun.model.topology import Topology
from geltrun.ops.history.applied_conditions import list_applied_periods, list_driver_periods
from geltrun.ops.history.controller_activity import MAX_RECORD_INTERVAL_S, ControllerActivity
from geltrun.ops.history.intent import list_drain_periods
from geltrun.ops.history.interruptions import (
    NO_RESTART,
    Interruption,
    is_in_gaps,
    merge_gaps,
    subtract_gaps,
)
from geltrun.ops.history.node_logs import DrainUse, ForwardingState, NodeLog, NodeLogs
from geltrun.ops.history.signal_losses import SignalLosses, list_all_signal_losses, list_neighbours
from geltrun.ops.history.supervisor_clocks import correct_supervisor_times
from geltrun.storage.event_log import HEARTBEAT_INTERVAL_S
from geltrun.storage.run_directory import RUN_SUPERVISOR_NAME, RunManifest

ROUTER_FAULTS = ROUTER_CRASHES | {FaultKind.ROUTER_PAUSE}  # the router forwards nothing
CONTROLLER_FAULTS = frozenset(kind for kind in FaultKind if kind.role is Role.CONTROLLER)
# These last until a process has started or resumed, so their times come from the logs.
PROCESS_FAULTS = ROUTER_FAULTS | CONTROLLER_FAULTS
_EXITS = ROUTER_CRASHES | {FaultKind.CONTROLLER_KILL}
INFERRED_STEPS_PER_CYCLE = 50
MAX_INFERRED_STEP_S = 1.0
PAUSE_DETECTION_DELAY_S = 0.5  # a supervisor finds a stopped router by polling
MIN_UNOBSERVED_PAUSE_S = 3.0  # the longest hold time of a neighbour that is not short of CPU time
MAX_WITHDRAWAL_DELAY_S = 0.25  # from a resumed router's first record to its zero rate limits
# A neighbour's reconnection backoff of up to 1.2 s, the router's wait of 1 s, and an exchange.
MAX_RECONNECTION_S = 3.0
# The sender into a one-way cut times out too, after a keepalive of up to 20 s and its hold time.
MAX_CUT_DETECTION_S = 25.0


@dataclass(frozen=True)
class FaultInterval:
    kind: FaultKind
    target: int  # a slice, link or router index, according to kind
    start_s: float  # node clock
    end_s: float  # exclusive; inf if the fault never ended
    origin: Literal["scenario", "external", "inferred", "migration"]
    instance: int | None = None  # of a controller; None for all of the slice's
    is_confirmed: bool = True  # False for a link that one end alone timed out, perhaps wrongly

    def covers_time(self, time_s: float) -> bool:
        return self.start_s <= time_s < self.end_s

    def compute_overlap(self, start_s: float, end_s: float) -> float:
        """Return the seconds in common with ``start_s`` to ``end_s``; negative if disjoint."""
        return min(self.end_s, end_s) - max(self.start_s, start_s)

    def compute_possible_overlap(self, start_s: float, end_s: float) -> float:
        """Like ``compute_overlap``, but at least 0, and with the time that detection can take."""
        delay_s = PAUSE_DETECTION_DELAY_S if self.kind is FaultKind.ROUTER_PAUSE else 0.0
        return max(min(self.end_s, end_s) - max(self.start_s - delay_s, start_s), 0.0)


def find_faults(
    network: Network,
    manifest: RunManifest,
    scheduled_faults: Sequence[Fault],
    logs: NodeLogs,
    interruptions: Sequence[Interruption],
    end_s: float,
) -> list[FaultInterval]:
    """Return the faults that overlap the run, ascending in start time."""
    settings = manifest.settings
    faults = []
    skew_s = 2 * settings.clock_error_s
    for fault in _pair_fault_changes(logs):
        if fault.kind is FaultKind.CONTROLLER_ROGUE and not manifest.is_simulated:
            fault = _end_rogue_period(fault, scheduled_faults, settings, end_s)
        faults.append(_correct_end(fault, logs, manifest))
    timeouts = _group_timeouts(logs)
    faults = _merge_failed_starts(_correct_pause_start(f, logs, timeouts, faults) for f in faults)
    interruptions = [_add_witnesses(e, network.topology, logs, faults) for e in interruptions]
    faults += list(_infer_router_outages(interruptions, faults, settings.epoch_s))
    faults[:0] = [
        applied
        for fault in scheduled_faults
        if fault.kind not in PROCESS_FAULTS
        for applied in _list_applied_intervals(fault, network, manifest, logs, faults)
    ]
    if not manifest.is_simulated:
        topology = network.topology
        losses = list_all_signal_losses(topology, logs)
        faults += list(_infer_link_failures(topology, settings, logs, losses, faults))
        faults += list(_infer_pauses(topology, logs, losses, timeouts, faults))
        all_outages = _list_all_outages(topology, faults)
        faults = [_extend_pause(fault, topology, logs, losses, all_outages) for fault in faults]
        faults += list(_infer_one_way_cuts(topology, logs, losses, faults))
    for index in range(network.slice_count):
        known = [f for f in faults if f.kind in CONTROLLER_FAULTS and f.target == index]
        restarts = list(_infer_restarts(logs, network, index, known, settings.clock_error_s))
        if not manifest.is_simulated:
            activity = ControllerActivity(logs, index, network.find_slice_routers(index), settings)
            # A restore of a machine also takes its log back, but not those of its routers.
            restarts = [
                dataclasses.replace(f, start_s=activity.find_last_unlogged_plan(f.start_s, f.end_s))
                for f in restarts
            ]
            nodes = logs.list_controllers(index)
            stops = list(_infer_stops(activity, nodes, known + restarts, end_s))
            outages = find_slice_outages(known + restarts + stops, nodes)
            router_outages = [
                list_outages(faults, router) for router in network.find_slice_routers(index)
            ]
            faults += stops
            faults += _infer_inactivity(activity, index, outages, router_outages, settings, end_s)
        faults += restarts
    faults = [f for f in faults if f.start_s < end_s and f.end_s >= settings.epoch_s - skew_s]
    return sorted(faults, key=lambda fault: fault.start_s)


def find_slice_outages(
    faults: Sequence[FaultInterval], controllers: Sequence[NodeId]
) -> list[tuple[float, float]]:
    """Return when each of a slice's ``controllers`` has one of ``faults``, or one is rogue."""

    def is_down(time_s: float) -> bool:
        active = [fault for fault in faults if fault.covers_time(time_s)]
        return any(fault.kind is FaultKind.CONTROLLER_ROGUE for fault in active) or all(
            any(fault.instance in (node.instance, None) for fault in active) for node in controllers
        )

    times_s = sorted({time_s for fault in faults for time_s in (fault.start_s, fault.end_s)})
    return [period_s for period_s in itertools.pairwise(times_s) if is_down(period_s[0])]


def list_outages(faults: Iterable[FaultInterval], router: int) -> list[LogGap]:
    """Return when the router of ``router`` forwards nothing."""
    own_faults = (f for f in faults if f.kind in ROUTER_FAULTS and f.target == router)
    return [LogGap(fault.end_s, fault.start_s) for fault in own_faults]


def _list_all_outages(topology: Topology, faults: Sequence[FaultInterval]) -> list[list[LogGap]]:
    return [list_outages(faults, router) for router in range(topology.router_count)]


def _list_applied_intervals(
    fault: Fault,
    network: Network,
    manifest: RunManifest,
    logs: NodeLogs,
    known_faults: Sequence[FaultInterval],
) -> Iterator[FaultInterval]:
    """A fault that a replayer imposes is in effect only while some router has it.

    A drain and a clock step need a supervisor, and a drain also the operator's certificate.
    """
    settings = manifest.settings
    start_s = settings.get_time(fault.start_cycle, fault.offset_s)
    end_s = (
        math.inf if fault.end_cycle is None else settings.get_time(fault.end_cycle, fault.end[1])
    )
    topology, periods = network.topology, [LogGap(end_s, start_s)]
    if fault.kind is FaultKind.ROUTER_DRAIN and not manifest.is_simulated:
        drains = merge_gaps(list_drain_periods(logs, fault.target), start_s, math.inf)
        periods = [period for period in drains[:1] if period.since_s < end_s]
    if fault.kind is FaultKind.CLOCK_STEP and not manifest.is_simulated:
        periods *= _is_supervised(logs, NodeId(Role.ROUTER, fault.target), start_s)
    routers = network.find_slice_routers(fault.target) if fault.kind in SHARE_FAULTS else []
    if fault.kind is FaultKind.LINK_DOWN:
        routers = [int(topology.link_source[fault.target]), int(topology.link_target[fault.target])]
    if (router_logs := list(map(logs.get_router_log, routers))) and start_s < end_s:
        applied = (
            period
            for router, log in zip(routers, router_logs, strict=True)
            for period in list_applied_periods(log, periods[0], list_outages(known_faults, router))
        )
        periods = merge_gaps(applied, -math.inf, math.inf)
    for period in periods:
        # A machine whose clock is ahead restores the link early, and routers then use it.
        earliest_end_s = max(period.since_s, period.time_s - settings.clock_error_s)
        restored_at_s = [
            event.time_s
            for log in (router_logs if fault.kind is FaultKind.LINK_DOWN else ())
            for event in log.select_events(LinkStatusChanged)
            if event.link == fault.target and event.is_up and event.time_s > earliest_end_s
        ]
        end_s = min([period.time_s, *restored_at_s])
        yield FaultInterval(fault.kind, fault.target, period.since_s, end_s, "scenario")


def _is_supervised(logs: NodeLogs, node: NodeId, time_s: float) -> bool:
    """Return whether a supervisor may run ``node`` at ``time_s``. Older ones log no start."""
    for writer, log in logs.by_writer.items():
        is_running = writer.startswith(RUN_SUPERVISOR_NAME) and not log.event_counts[NodesStarted]
        for event in correct_supervisor_times(log, logs) if log.event_counts[NodesStarted] else ():
            if isinstance(event, NodesStarted | NodesStopped) and event.time_s <= time_s:
                is_running = isinstance(event, NodesStarted) and str(node) in event.nodes
        if is_running:
            return True
    return False


def _list_common_losses(
    topology: Topology, settings: ClusterSettings, logs: NodeLogs, losses: Sequence[SignalLosses]
) -> Iterator[FaultInterval]:
    """Yield the times when both ends had lost a link.

    A partition takes hundreds of links. Moving close times inward makes them fail together.
    """
    step_s = min(settings.cycle_s / INFERRED_STEPS_PER_CYCLE, MAX_INFERRED_STEP_S)
    drivers = [list_driver_periods(logs.get_router_log(router)) for router in range(len(losses))]
    timeouts = [_find_timeouts(logs.get_router_log(router)) for router in range(len(losses))]
    periods_s = []
    for link, ends in enumerate(zip(topology.link_source, topology.link_target, strict=True)):
        for first, second in itertools.product(*(losses[router][link] for router in ends)):
            start_s, end_s = max(first[0], second[0]), min(first[1], second[1])
            has_driver = any(is_in_gaps(start_s, drivers[router]) for router in ends)
            is_cut = (ends[1], first[0]) in timeouts[ends[0]]
            is_cut &= (ends[0], second[0]) in timeouts[ends[1]]
            # Emulated routers also lack their links for an instant whenever they reconnect.
            if end_s > start_s + (0.0 if has_driver or is_cut else step_s):
                periods_s.append((link, start_s, end_s))
    starts_s = _group_times(sorted((start_s for _, start_s, _ in periods_s), reverse=True), step_s)
    ends_s = _group_times(sorted(end_s for *_, end_s in periods_s), step_s)
    for link, start_s, end_s in periods_s:
        if starts_s[start_s] < ends_s[end_s]:
            start_s, end_s = starts_s[start_s], ends_s[end_s]
        yield FaultInterval(FaultKind.LINK_DOWN, link, start_s, end_s, "inferred")


def _find_timeouts(log: NodeLog) -> dict[tuple[int, float], float]:
    """Return when each hold time expired, by its neighbour and the time that was last heard."""
    return {(e.neighbour, e.heard_at_s): e.time_s for e in log.select_events(NeighbourLost)}


def _group_times(times_s: Iterable[float], max_distance_s: float) -> dict[float, float]:
    """Map each of the sorted ``times_s`` to the first of its group."""
    groups, first_s = {}, math.nan
    for time_s in times_s:
        groups[time_s] = first_s = first_s if abs(time_s - first_s) <= max_distance_s else time_s
    return groups


def _infer_link_failures(
    topology: Topology,
    settings: ClusterSettings,
    logs: NodeLogs,
    losses: Sequence[SignalLosses],
    known_faults: list[FaultInterval],
) -> Iterator[FaultInterval]:
    """Yield the unscheduled failures, as with a driver or across a network partition."""
    unscheduled, scheduled = defaultdict(list), []  # the first by bundle
    outages = _list_all_outages(topology, known_faults)
    for failure in _list_common_losses(topology, settings, logs, losses):
        is_known = any(
            (fault.kind, fault.target) == (FaultKind.LINK_DOWN, failure.target)
            and fault.compute_overlap(failure.start_s, failure.end_s) > 0
            for fault in known_faults
        )
        if is_known:
            scheduled.append(failure)
        # A router that has stopped keeps its last losses, although their cause may have ended.
        elif all(
            subtract_gaps(LogGap(failure.end_s, failure.start_s), outages[router])
            for router in (
                topology.link_source[failure.target],
                topology.link_target[failure.target],
            )
        ):
            unscheduled[topology.link_bundle[failure.target]].append(failure)
            yield failure
    # A partition also takes the members whose scheduled failures cover only a part of it.
    for failure in scheduled:
        intervals = {
            (max(failure.start_s, each.start_s), min(failure.end_s, each.end_s))
            for each in unscheduled[topology.link_bundle[failure.target]]
        }
        for start_s, end_s in sorted(intervals):
            if start_s < end_s:
                yield dataclasses.replace(failure, start_s=start_s, end_s=end_s)


def _infer_one_way_cuts(
    topology: Topology,
    logs: NodeLogs,
    losses: Sequence[SignalLosses],
    known_faults: list[FaultInterval],
) -> Iterator[FaultInterval]:
    """Yield the links that one end timed out, or its driver reported, while the other end ran."""
    down_periods = _list_down_periods(known_faults)
    outages = [list_outages(known_faults, router) for router in range(topology.router_count)]
    for router in range(topology.router_count):
        expired_at_s = _find_timeouts(logs.get_router_log(router))
        drivers = list_driver_periods(logs.get_router_log(router))
        for link, peer in list_neighbours(topology, router) if expired_at_s or drivers else ():
            for start_s, end_s in losses[router][link]:
                time_s = expired_at_s.get((peer, start_s))
                is_reported = time_s is None and is_in_gaps(start_s, drivers)
                if is_reported and not merge_gaps(down_periods[link], start_s, end_s):
                    for period in subtract_gaps(LogGap(end_s, start_s), outages[peer]):
                        yield _build_link_failure(link, period)
                own_outages = outages[peer] + outages[router]
                # A neighbour can detect a stopped process before a supervisor does.
                if time_s is None or merge_gaps(
                    own_outages, start_s, time_s + PAUSE_DETECTION_DELAY_S
                ):
                    continue
                for period in subtract_gaps(LogGap(end_s, start_s), down_periods[link]):
                    if period.time_s - period.since_s > MAX_RECONNECTION_S:
                        down_periods[link].append(period)
                        until_s = min(end_s, start_s + MAX_CUT_DETECTION_S)
                        is_confirmed = any(
                            period.since_s <= s < until_s for s, _ in losses[peer][link]
                        )
                        yield _build_link_failure(link, period, is_confirmed)


def _build_link_failure(link: int, period: LogGap, is_confirmed: bool = True) -> FaultInterval:
    times_s = period.since_s, period.time_s
    return FaultInterval(FaultKind.LINK_DOWN, link, *times_s, "inferred", None, is_confirmed)


def find_outage(
    interruption: Interruption, faults: Iterable[FaultInterval]
) -> FaultInterval | None:
    """Return the first of the router's ``faults`` that lasts until the interruption's restart."""
    outages = (
        fault
        for fault in faults
        if (fault.target, fault.end_s) == (interruption.site, interruption.restart.time_s)
        and fault.kind in ROUTER_FAULTS
    )
    return min(outages, key=lambda fault: fault.start_s, default=None)


def _add_witnesses(
    interruption: Interruption,
    topology: Topology,
    logs: NodeLogs,
    known_faults: Sequence[FaultInterval],
) -> Interruption:
    """A full disk ends a log long before a restart, which may be too quick for any timeout.

    The router then ran for as long as a neighbour that could notice its stop kept their link.
    """
    router, since_s, until_s = (
        interruption.site,
        interruption.last_alive_s,
        interruption.restart.time_s,
    )
    min_alive_s = since_s + 2 * HEARTBEAT_INTERVAL_S
    if interruption.timeouts or interruption.has_exit_record:
        return interruption
    if not -math.inf < min_alive_s < until_s < math.inf:
        return interruption
    lost_at_s = []
    for link, neighbour in list_neighbours(topology, router):
        log = logs.get_router_log(neighbour)
        delays = (LogGap(e.time_s, e.due_at_s) for e in log.select_events(TimerDelayed))
        gaps = [*log.select_events(LogGap), *list_outages(known_faults, neighbour)]
        gaps += [e for e in delays if e.time_s - e.since_s > MIN_UNOBSERVED_PAUSE_S]
        has_run = any(a.time_s < since_s and until_s <= b.time_s for a, b in log.list_processes())
        changes = [e for e in log.select_events(LinkStatusChanged) if e.link == link]
        was_up = [True, *(e.is_up for e in changes if e.time_s <= since_s)][-1]
        was_up &= link not in topology.retired_links
        if has_run and was_up and not merge_gaps(gaps, since_s, until_s):
            lost_at_s.append(min([until_s, *(e.time_s for e in changes if e.time_s > since_s)]))
    alive_s = max(lost_at_s, default=since_s) - MIN_UNOBSERVED_PAUSE_S
    return interruption._replace(witnessed_at_s=alive_s) if alive_s > min_alive_s else interruption


def _infer_router_outages(
    interruptions: Iterable[Interruption], known_faults: list[FaultInterval], epoch_s: float
) -> Iterator[FaultInterval]:
    """Yield the starts that no supervisor saw, and the routers that neighbours lost for good."""
    # A pause explains the end of a log, but not a restart.
    known_faults = [f for f in known_faults if f.kind in ROUTER_CRASHES or f.end_s == math.inf]
    for each in interruptions:
        start = each.restart
        if (each.timeouts or start is not NO_RESTART) and not find_outage(each, known_faults):
            has_lost_store = not (start.has_store or each.is_late_start)
            kind = FaultKind.ROUTER_DISK_LOSS if has_lost_store else FaultKind.ROUTER_RESTART
            alive_s = each.last_alive_s if each.last_alive_s > -math.inf else epoch_s
            start_s = min(alive_s, start.time_s)
            yield FaultInterval(kind, each.site, start_s, start.time_s, "inferred")


def _infer_pauses(
    topology: Topology,
    logs: NodeLogs,
    losses: Sequence[SignalLosses],
    timeouts: dict[int, list[NeighbourLost]],
    known_faults: list[FaultInterval],
) -> Iterator[FaultInterval]:
    """Yield the pauses that no supervisor saw, as when a whole machine is suspended.

    The router ran a timer late and logged nothing. Meanwhile a neighbour's hold time expired, or
    it would have, but every neighbour was stopped or disconnected itself.
    """
    routers = range(topology.router_count)
    delays = [logs.get_router_log(router).select_events(TimerDelayed) for router in routers]
    stops_s = [[(delay.due_at_s, delay.time_s) for delay in delays[router]] for router in routers]
    known: list[list[FaultInterval]] = [[] for _ in routers]
    for fault in known_faults:
        if fault.kind in ROUTER_FAULTS and fault.target in routers:
            known[fault.target].append(fault)
            stops_s[fault.target].append((fault.start_s, fault.end_s))

    def is_unobserved(router: int, delay: TimerDelayed) -> bool:
        at_s = (delay.due_at_s + delay.time_s) / 2
        return delay.time_s - delay.due_at_s > MIN_UNOBSERVED_PAUSE_S and all(
            any(since_s < at_s < until_s for since_s, until_s in stops_s[peer] + losses[peer][link])
            for link, peer in list_neighbours(topology, router)
        )

    for router in routers:
        # The time of each piece of evidence, and when the router last ran according to it.
        evidence = [
            (timeout.time_s, timeout.heard_at_s)
            for timeout in timeouts[router]
            if any(delay.due_at_s < timeout.time_s < delay.time_s for delay in delays[router])
        ]
        evidence += [
            ((delay.due_at_s + delay.time_s) / 2, delay.due_at_s)
            for delay in delays[router]
            if is_unobserved(router, delay)
        ]
        live_events = _list_live_events(logs.get_router_log(router)) if evidence else []
        for previous, event in itertools.pairwise(live_events):
            heard_at_s = [
                max(ran_at_s, previous.time_s)
                for time_s, ran_at_s in evidence
                if previous.time_s < time_s < event.time_s
            ]
            if heard_at_s and not isinstance(event, RouterStarted | LogGap):
                start_s = statistics.median_high(heard_at_s)
                if all(
                    fault.compute_overlap(start_s, event.time_s) <= 0 for fault in known[router]
                ):
                    yield FaultInterval(
                        FaultKind.ROUTER_PAUSE, router, start_s, event.time_s, "inferred"
                    )


def _list_live_events(log: NodeLog) -> list[Event]:
    """A resumed router dates the expiry of its policies back into the pause."""
    return [
        e
        for e in log.events
        if (e.admits_traffic if isinstance(e, ForwardingState) else not isinstance(e, DrainUse))
    ]


def _group_timeouts(logs: NodeLogs) -> dict[int, list[NeighbourLost]]:
    """Return them by the router that was lost, with a default of none."""
    timeouts = defaultdict(list)
    for log in logs.by_writer.values():
        for timeout in log.select_events(NeighbourLost):
            timeouts[timeout.neighbour].append(timeout)
    return timeouts


def _correct_pause_start(
    fault: FaultInterval,
    logs: NodeLogs,
    timeouts: dict[int, list[NeighbourLost]],
    faults: Sequence[FaultInterval],
) -> FaultInterval:
    """A supervisor that was itself down or paused reports a pause later than the logs show it."""
    is_router = fault.kind is FaultKind.ROUTER_PAUSE
    if fault.origin != "external" or not (is_router or fault.kind is FaultKind.CONTROLLER_PAUSE):
        return fault
    role = Role.ROUTER if is_router else Role.CONTROLLER
    log = logs.get_log(NodeId(role, fault.target, fault.instance or 0))
    events = _list_live_events(log)
    earlier_s = [event.time_s for event in events if event.time_s <= fault.start_s]
    next_event = next((event for event in events if event.time_s > fault.start_s), None)
    if not earlier_s or isinstance(next_event, LogGap):
        return fault
    earlier_s += [
        each.end_s
        for each in faults
        if each.kind in _EXITS | {fault.kind} and each.kind.role is role
        if (each.target, each.instance) == (fault.target, fault.instance)
        if each.start_s < fault.start_s
    ]
    alive_s = max(earlier_s)
    # The time of each piece of evidence, and when the node last ran according to it.
    evidence = [(each.due_at_s, each.due_at_s) for each in log.select_events(TimerDelayed)]
    if is_router:
        evidence += [(timeout.time_s, timeout.heard_at_s) for timeout in timeouts[fault.target]]
    elif log.event_counts[Heartbeat]:
        evidence.append((alive_s + MAX_RECORD_INTERVAL_S, alive_s))
    starts_s = [
        max(ran_at_s, alive_s)
        for time_s, ran_at_s in evidence
        if alive_s <= time_s < fault.start_s - PAUSE_DETECTION_DELAY_S
    ]
    return dataclasses.replace(fault, start_s=statistics.median_high(starts_s or [fault.start_s]))


def _extend_pause(
    fault: FaultInterval,
    topology: Topology,
    logs: NodeLogs,
    losses: Sequence[SignalLosses],
    outages: Sequence[list[LogGap]],
) -> FaultInterval:
    """A resumed router is out until it has withdrawn its old rate limits, and has a link."""
    if fault.kind is not FaultKind.ROUTER_PAUSE:
        return fault
    withdrawn_at_s = (
        state.time_s
        for state in logs.get_router_log(fault.target).select_events(ForwardingState)
        if 0 <= state.time_s - fault.end_s <= MAX_WITHDRAWAL_DELAY_S and not state.admits_traffic
    )
    connected_at_s = _find_reconnection(fault, topology, losses, outages)
    return dataclasses.replace(fault, end_s=max(connected_at_s, next(withdrawn_at_s, fault.end_s)))


def _find_reconnection(
    fault: FaultInterval,
    topology: Topology,
    losses: Sequence[SignalLosses],
    outages: Sequence[list[LogGap]],
) -> float:
    """Return when, after a router's ``fault``, a running neighbour has or is due a link to it."""
    middle_s = (fault.start_s + fault.end_s) / 2
    restored_at_s = []
    for link, neighbour in list_neighbours(topology, fault.target):
        ends_s = [end for start, end in losses[neighbour][link] if start < fault.end_s < end]
        # A neighbour that was stopped too could not take the link down.
        if ends_s or not is_in_gaps(middle_s, outages[neighbour]):
            restored_at_s.append(max(ends_s, default=fault.end_s))
    return min(min(restored_at_s, default=fault.end_s), fault.end_s + MAX_RECONNECTION_S)


def list_disconnections(
    topology: Topology, logs: NodeLogs, faults: Sequence[FaultInterval]
) -> Iterator[FaultInterval]:
    """Yield the time after each restart in which the neighbours still had all its links down."""
    crashes = [f for f in faults if f.kind in ROUTER_CRASHES and f.end_s < math.inf]
    losses = list_all_signal_losses(topology, logs) if crashes else []
    outages = _list_all_outages(topology, faults)
    for fault in crashes:
        if (end_s := _find_reconnection(fault, topology, losses, outages)) > fault.end_s:
            yield FaultInterval(
                FaultKind.ROUTER_PAUSE, fault.target, fault.end_s, end_s, "inferred"
            )


def find_isolated_periods(
    topology: Topology, logs: NodeLogs, faults: Sequence[FaultInterval]
) -> dict[int, list[LogGap]]:
    """Return, by running router, when it had no neighbour that would accept its traffic."""
    losses = list_all_signal_losses(topology, logs, is_backdated=False)
    outages = _list_all_outages(topology, faults)
    down_periods, all_time = _list_down_periods(faults), LogGap(math.inf, -math.inf)
    periods = {}
    for router, own_outages in enumerate(outages):
        excluded = list(own_outages)
        for link, peer in list_neighbours(topology, router):
            if link not in topology.retired_links:
                refused = (LogGap(end_s, start_s) for start_s, end_s in losses[peer][link])
                excluded += subtract_gaps(all_time, [*refused, *outages[peer], *down_periods[link]])
        periods[router] = subtract_gaps(all_time, excluded)
    return periods


def find_refused_periods(
    topology: Topology, logs: NodeLogs, faults: Sequence[FaultInterval]
) -> dict[int, list[LogGap]]:
    """Return, by link, when one end had timed it out too briefly for a fault to cover that."""
    down_periods, periods = _list_down_periods(faults), defaultdict(list)
    outages = _list_all_outages(topology, faults)
    for router, losses in enumerate(list_all_signal_losses(topology, logs)):
        expired_at_s = _find_timeouts(logs.get_router_log(router))
        for link, peer in list_neighbours(topology, router) if expired_at_s else ():
            known = down_periods[link] + outages[peer] + outages[router]
            for start_s, end_s in losses[link]:
                if (peer, start_s) in expired_at_s and not merge_gaps(known, start_s, end_s):
                    periods[link].append(LogGap(end_s, expired_at_s[peer, start_s]))
    return periods


def _list_down_periods(faults: Iterable[FaultInterval]) -> dict[int, list[LogGap]]:
    """Return them by link, with a default of none."""
    periods = defaultdict(list)
    for fault in faults:
        if fault.kind is FaultKind.LINK_DOWN:
            periods[fault.target].append(LogGap(fault.end_s, fault.start_s))
    return periods


def _pair_fault_changes(logs: NodeLogs) -> Iterator[FaultInterval]:
    for log in logs.by_writer.values():
        active: dict[tuple[FaultKind, int, int], FaultInterval] = {}
        for event in correct_supervisor_times(log, logs) if log.event_counts[FaultChanged] else ():
            if isinstance(event, NodesStarted):  # A partition's proxy ended with its supervisor.
                for key in [each for each in active if FaultKind.CONTROLLER_PARTITION in each]:
                    yield dataclasses.replace(active.pop(key), end_s=event.time_s)
            if not isinstance(event, FaultChanged):
                continue
            if event.kind not in PROCESS_FAULTS and not event.is_external:
                continue
            if fault := active.pop(key := (event.kind, event.target, event.instance), None):
                yield dataclasses.replace(fault, end_s=event.time_s)
            if event.is_active:
                active[key] = FaultInterval(
                    event.kind,
                    event.target,
                    event.time_s,
                    math.inf,
                    "external" if event.is_external else "scenario",
                    event.instance,
                )
        yield from active.values()


def _end_rogue_period(
    fault: FaultInterval,
    scheduled_faults: Iterable[Fault],
    settings: ClusterSettings,
    until_s: float,
) -> FaultInterval:
    """A controller ends the period itself, also if no supervisor is left to log that."""
    ends_s = [
        settings.get_time(each.end_cycle, each.end[1])
        for each in scheduled_faults
        if (each.kind, each.target) == (fault.kind, fault.target) and each.end_cycle is not None
    ]
    bound_s = min(fault.end_s, until_s) - 2 * settings.clock_error_s
    ends_s = [end_s for end_s in ends_s if fault.start_s + settings.clock_error_s < end_s < bound_s]
    return dataclasses.replace(fault, end_s=min(ends_s, default=fault.end_s))


def _correct_end(fault: FaultInterval, logs: NodeLogs, manifest: RunManifest) -> FaultInterval:
    """A killed node is down until it logs its start. A node that logs anything is not paused."""
    if fault.kind in ROUTER_FAULTS:
        log = logs.get_router_log(fault.target)
    elif fault.kind in (FaultKind.CONTROLLER_KILL, FaultKind.CONTROLLER_PAUSE):
        log = logs.get_log(NodeId(Role.CONTROLLER, fault.target, fault.instance or 0))
    else:
        return fault
    if fault.kind in _EXITS:
        return _correct_restart(fault, log, manifest)
    events = [e for e in log.events if e.time_s > fault.start_s or e.time_s >= fault.end_s]
    times_s = [fault.end_s]
    if fault.kind is FaultKind.ROUTER_PAUSE:
        times_s += [e.time_s for e in events if e.time_s > fault.end_s - PAUSE_DETECTION_DELAY_S]
    # A supervisor that exits during the pause never logs its end.
    if not manifest.is_simulated:  # A simulated pause continues across a restart.
        since_s = fault.start_s + 2 * manifest.settings.clock_error_s
        times_s += [e.time_s for e in events if isinstance(e, RouterStarted | ControllerStarted)]
        # A resumed router dates the expiry of its policies back into the pause.
        live_events = (e for e in events if not isinstance(e, ForwardingState | DrainUse))
        times_s += [e.time_s for e in live_events if e.time_s > since_s]
    return dataclasses.replace(fault, end_s=min(times_s))


def _correct_restart(fault: FaultInterval, log: NodeLog, manifest: RunManifest) -> FaultInterval:
    # On the node's clock, a fast restart can precede the supervisor's record of the crash.
    skew_s = 2 * manifest.settings.clock_error_s
    starts = [
        event
        for event in log.select_events(ControllerStarted, RouterStarted)
        if not (isinstance(event, RouterStarted) and event.is_erasure)
        if event.time_s > fault.start_s or event.time_s >= fault.end_s - skew_s
    ]
    start = min(starts, key=lambda event: abs(event.time_s - fault.end_s), default=NO_RESTART)
    for gap in log.list_running_gaps():
        if fault.start_s < gap.time_s < start.time_s:  # The record of its restart was deleted.
            return dataclasses.replace(fault, end_s=min(fault.end_s, gap.time_s))
    if start is NO_RESTART and (manifest.is_simulated or not log.event_counts):
        return fault
    # A supervisor sees that a process died, but not what happened to its disk.
    if isinstance(start, RouterStarted) and not start.has_store and fault.origin == "external":
        fault = dataclasses.replace(fault, kind=FaultKind.ROUTER_DISK_LOSS)
    return dataclasses.replace(fault, start_s=min(fault.start_s, start.time_s), end_s=start.time_s)


def _merge_failed_starts(faults: Iterable[FaultInterval]) -> list[FaultInterval]:
    """Keep the first of a node's exits that no start of it separates."""
    merged: dict[object, FaultInterval] = {}
    for index, fault in enumerate(faults):
        is_exit = fault.kind in _EXITS and fault.origin == "external"
        key = fault.kind, fault.target, fault.instance, fault.end_s
        merged.setdefault(key if is_exit else index, fault)
    return list(merged.values())


def _infer_restarts(
    logs: NodeLogs,
    network: Network,
    slice_index: int,
    known_faults: list[FaultInterval],
    clock_error_s: float,
) -> Iterator[FaultInterval]:
    """Yield each controller start that no fault or migration explains, from the last record on."""
    commits_s = [
        step.time_s - 2 * clock_error_s
        for log in map(logs.get_router_log, network.find_slice_routers(slice_index))
        for previous, step in itertools.pairwise(log.select_events(MigrationStepApplied))
        if step.deployment_id != previous.deployment_id
    ]
    for node in logs.list_controllers(slice_index):
        log, known = logs.get_log(node), [f for f in known_faults if f.instance == node.instance]
        starts = log.select_events(ControllerStarted)
        starts_s = [start.time_s for start in starts]
        # A controller starts its core again to follow its routers to a deployment.
        followed_s = {min((s for s in starts_s if s >= at_s), default=None) for at_s in commits_s}
        for last, start in zip(log.last_records, starts, strict=False):
            start_s, is_new_process = start.time_s, start.is_new_process
            if is_new_process is None:
                is_new_process = not (isinstance(last, ClockStepped) or start_s in followed_s)
            if last is None or not is_new_process:
                continue
            if all(fault.compute_overlap(last.time_s, start_s) < 0 for fault in known):
                kind, period_s = FaultKind.CONTROLLER_KILL, (last.time_s, start_s)
                yield FaultInterval(kind, slice_index, *period_s, "inferred", node.instance)


def _infer_stops(
    activity: ControllerActivity,
    nodes: Iterable[NodeId],
    known_faults: list[FaultInterval],
    until_s: float,
) -> Iterator[FaultInterval]:
    """Yield the outages of single instances that no other fault explains."""
    for node in nodes:
        known = [fault for fault in known_faults if fault.instance == node.instance]
        for start_s, end_s in activity.list_outages(node, until_s):
            kind = FaultKind.CONTROLLER_PAUSE if end_s < math.inf else FaultKind.CONTROLLER_KILL
            if all(fault.compute_overlap(start_s, end_s) <= 0 for fault in known):
                yield FaultInterval(kind, node.index, start_s, end_s, "inferred", node.instance)


def _infer_inactivity(
    activity: ControllerActivity,
    slice_index: int,
    known_outages: list[tuple[float, float]],
    router_outages: list[list[LogGap]],
    settings: ClusterSettings,
    until_s: float,
) -> Iterator[FaultInterval]:
    """Yield the complete cycles in which a controller logged nothing, or was cut off."""
    log = activity.merged_log
    gaps = log.select_events(LogGap)
    # Of the cycles in which no router replied.
    probe_times_s = {
        e.cycle: e.time_s for e in log.select_events(ControllerIdle) if not e.has_routers
    }
    logged_types: dict[int, set[type]] = {}
    for event in log.events:
        if not isinstance(event, Heartbeat):
            logged_types.setdefault(settings.get_cycle(event.time_s), set()).add(type(event))

    def classify_cycle(cycle: int) -> FaultKind | None:
        middle_s = settings.get_cycle_start(cycle) + settings.cycle_s / 2
        if any(start_s <= middle_s < end_s for start_s, end_s in known_outages):
            return None
        period_s = settings.get_cycle_start(cycle), settings.get_cycle_start(cycle + 1)
        if merge_gaps(gaps, *period_s):
            return None
        if cycle not in logged_types:
            if activity.has_unlogged_plan(*period_s):
                return None
            has_resumed = cycle < max(logged_types, default=-1)
            return FaultKind.CONTROLLER_PAUSE if has_resumed else FaultKind.CONTROLLER_KILL
        types = logged_types[cycle]
        # Routers refuse the old deployment's plans just before a controller follows a migration.
        if types & {PlanAcknowledged, ControllerStarted}:
            return None
        probed_at_s = probe_times_s.get(cycle, middle_s)
        if all(
            merge_gaps(outages, *period_s)
            or merge_gaps(delays, middle_s - TIME_TOLERANCE_S, probed_at_s)
            for outages, delays in zip(router_outages, activity.router_delays, strict=True)
        ):
            return None
        if activity.has_accepted_plan(*period_s):
            return None
        is_isolated = PlanSent in types or cycle in probe_times_s
        return FaultKind.CONTROLLER_PARTITION if is_isolated else None

    cycle_count = settings.get_cycle(until_s + TIME_TOLERANCE_S)
    for kind, group in itertools.groupby(range(cycle_count), classify_cycle):
        cycles = list(group)
        start_s, end_s = map(settings.get_cycle_start, (cycles[0], cycles[-1] + 1))
        # On a busy machine, a controller that still runs can miss a few compressed cycles.
        is_short = len(cycles) * settings.cycle_s <= MIN_UNOBSERVED_PAUSE_S
        is_running = log.event_counts[Heartbeat] and log.last_record_s >= start_s
        if kind is not None and not (is_short and is_running):
            yield FaultInterval(kind, slice_index, start_s, end_s, "inferred")
