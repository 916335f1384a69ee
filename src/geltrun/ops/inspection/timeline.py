"""What happened in a period: faults, commands, drains, freezes, fallbacks, migrations and refusals.

Field names are the keys of ``geltrun events --json``.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Literal, NamedTuple

from geltrun.model import events
from geltrun.model.node import NodeId, Role
from geltrun.model.scenario import FaultKind
from geltrun.ops.history.controller_activity import list_terms
from geltrun.ops.history.driver_traffic import list_unreadable_periods
from geltrun.ops.history.faults import CONTROLLER_FAULTS, FaultInterval, list_outages
from geltrun.ops.history.history import History
from geltrun.ops.history.intent import LoggedIntent
from geltrun.ops.history.interruptions import subtract_gaps
from geltrun.ops.history.rollouts import list_overdue_series
from geltrun.ops.inspection.recording import Recording

# A router gets its first grants within this time of its start or of a change of share mode.
FIRST_GRANT_TIMEOUT_S = 30.0
# From the first router that learns of a command, which may run 0.5.0, to the first that logs it.
MAX_COMMAND_DELAY_S = 5.0
# Between the routers' records of one incident, and between the retries of a refused plan.
MAX_MERGED_GAP_S = 2.0

OPERATOR_KINDS = "command", "drain", "freeze", "migration"

Subject = Literal["slice", "site", "link", "group", "log"]
FAULT_ORIGINS = {
    "scenario": "scheduled by the scenario",
    "external": "seen by a supervisor",
    "inferred": "inferred from the logs",
}


@dataclass(frozen=True)
class TimelineEntry:
    start: str
    end: str | None  # None if it had not ended when the logs did
    start_cycle: float
    end_cycle: float | None
    kind: str
    slice: int | None
    sites: tuple[str, ...] | None  # a router's site, or the two of a link
    link: str | None  # a circuit ID or a row of links.csv
    detail: str
    group: str | None = None  # a shared-risk group
    # Of a command, and of the drains and freezes that it began.
    user: str | None = None
    reason: str | None = None


class _Interval(NamedTuple):
    start_s: float
    end_s: float
    kind: str
    subject: Subject
    target: int
    detail: str = ""
    user: str = ""
    reason: str = ""
    group: str = ""


def list_timeline(
    recording: Recording, since_s: float = -math.inf, until_s: float = math.inf
) -> list[TimelineEntry]:
    """Return the entries that overlap the period, ascending in start time."""
    history = recording.history
    intervals = [
        _Interval(
            f.start_s, f.end_s, f.kind, f.kind.target_key, f.target, _describe_fault(f, history)
        )
        for f in history.faults
    ]
    commands = _list_commands(history)
    intervals += _list_group_failures(history)
    intervals += [
        _Interval(
            e.time_s,
            e.time_s,
            "command",
            "log",
            0,
            e.origin.command,
            e.origin.user,
            e.origin.reason,
        )
        for e in commands
    ]
    intervals += [_add_origin(each, commands) for each in _list_intent(history)]
    intervals += _merge_intervals(_list_migration_steps(history), recording)
    for index in range(history.network.slice_count):
        intervals += _merge_intervals(_list_slice_intervals(history, index), recording)
        intervals += _list_takeovers(history, index)
    intervals += [
        _Interval(gap.since_s, gap.time_s, "log_gap", "log", 0, f"{writer} lost records")
        for writer, log in history.logs.by_writer.items()
        for gap in log.select_events(events.LogGap)
    ]
    intervals += [
        _Interval(
            gap.since_s,
            gap.time_s,
            "log_gap",
            "log",
            0,
            f"router-{router} could not read or program its device",
        )
        for router in range(history.network.topology.router_count)
        for gap in list_unreadable_periods(history.logs.get_router_log(router))
    ]
    entries = []
    for each in sorted(intervals):
        # Nodes start before cycle 0. What they lack until then is no event, but a command is.
        first_s = -math.inf if each.kind in OPERATOR_KINDS else recording.settings.epoch_s
        start_s = max(since_s, first_s)
        has_started = each.start_s < min(until_s, history.end_s)
        if has_started and (each.end_s > start_s or each.start_s >= start_s):
            entries.append(each._replace(start_s=max(each.start_s, first_s)))
    entries.sort(key=lambda each: each.start_s)
    return [_build_entry(recording, each) for each in entries]


def find_first_time(recording: Recording) -> float:
    """Return the start of cycle 0, or that of an earlier entry."""
    history, epoch_s = recording.history, recording.settings.epoch_s
    times_s = [each.time_s for each in _list_commands(history)]
    times_s += [each.start_s for each in _list_intent(history)]
    times_s += [each.start_s for each, _ in _list_migration_steps(history)]
    return min([epoch_s, *times_s])


def _describe_fault(fault: FaultInterval, history: History) -> str:
    is_instance = fault.kind in CONTROLLER_FAULTS and fault.instance is not None
    if is_instance and len(history.logs.list_controllers(fault.target)) > 1:
        node = NodeId(Role.CONTROLLER, fault.target, fault.instance or 0)
        return f"{FAULT_ORIGINS[fault.origin]}: {node}"
    return FAULT_ORIGINS[fault.origin]


def _list_takeovers(history: History, slice_index: int) -> list[_Interval]:
    """The first leader of a slice is no takeover."""
    return [
        _Interval(time_s, time_s, "takeover", "slice", slice_index, f"{node} leads")
        for time_s, node in list_terms(history.logs, slice_index)[1:]
    ]


def _list_group_failures(history: History) -> Iterator[_Interval]:
    """A shared-risk group has failed while all of its links have."""
    topology, periods_s = history.network.topology, defaultdict(list)
    for fault in history.faults + history.absences:
        if fault.kind is FaultKind.LINK_DOWN:
            periods_s[fault.target].append((fault.start_s, fault.end_s))
    failed_links = {each.target for each in history.faults if each.kind is FaultKind.LINK_DOWN}
    changes = history.group_changes
    for group in sorted({name for each in changes for name in each.group_links}):
        members = {link for each in changes for link in each.group_links.get(group, ())}
        if members.isdisjoint(failed_links):
            continue
        times_s = {time_s for link in members for period in periods_s[link] for time_s in period}
        start_s, detail = None, ""
        for time_s in sorted(times_s.union(each.since_s for each in changes)):
            group_links = next(e for e in reversed(changes) if e.since_s <= time_s).group_links
            links = set(group_links.get(group, ())) - topology.retired_links
            is_down = bool(links) and all(
                any(a <= time_s < b for a, b in periods_s[link]) for link in links
            )
            if is_down and start_s is None and not links.isdisjoint(failed_links):
                start_s, detail = time_s, f"{len(links)} of {len(links)} links down"
            elif not is_down and start_s is not None:
                if start_s > -math.inf:  # Otherwise a migration has yet to add the links.
                    yield _Interval(start_s, time_s, "group_down", "group", 0, detail, group=group)
                start_s = None


def _list_commands(history: History) -> list[events.CommandReceived]:
    """Return each command's first record in any router's log, ascending in time."""
    records = (
        record
        for router in range(history.network.topology.router_count)
        for record in history.logs.get_router_log(router).select_events(events.CommandReceived)
    )
    commands: dict[int, events.CommandReceived] = {}
    for record in sorted(records, key=lambda each: each.time_s):
        commands.setdefault(record.origin.command_id, record)
    return list(commands.values())


def _add_origin(interval: _Interval, commands: list[events.CommandReceived]) -> _Interval:
    """Name the command for this drain or freeze that is nearest to its start."""
    field = {"link": "drained_links", "site": "drained_sites", "slice": "frozen_slices"}
    candidates = [
        (delay_s, each.origin.user, each.origin.reason)
        for each in commands
        if (delay_s := abs(each.time_s - interval.start_s)) < MAX_COMMAND_DELAY_S
        and interval.target in getattr(each, field[interval.subject])
    ]
    _, user, reason = min(candidates, default=(0.0, "", ""))
    return interval._replace(user=user, reason=reason)


def _list_migration_steps(history: History) -> Iterator[tuple[_Interval, int]]:
    """Yield each step with its router. Its kind follows from the deployments before and after it.

    An added router starts in the others' state, so a log's first step has their description.
    """
    steps = [
        (step, router)
        for router in range(history.network.topology.router_count)
        for step in history.logs.get_router_log(router).select_events(events.MigrationStepApplied)
    ]
    active_ids: dict[int, str] = {}  # by router
    details: dict[tuple[str, str], str] = {}  # the last one, by the deployments after the step
    for step, router in sorted(steps, key=lambda each: each[0].time_s):
        key, detail = (step.deployment_id, step.other_id), f"prepare deployment {step.other_id}"
        if not step.other_id:
            detail = f"finish deployment {step.deployment_id}"
        elif router not in active_ids:
            detail = details.get(key, detail)
        elif step.deployment_id != active_ids[router]:
            detail = f"commit deployment {step.deployment_id}"
        active_ids[router] = step.deployment_id
        # A checkpoint repeats the last step.
        if not any(gap.time_s == step.time_s for gap in history.deleted_periods[router]):
            details[key], slice_index = detail, int(history.network.router_slice[router])
            times_s = step.time_s, step.time_s
            yield _Interval(*times_s, "migration", "slice", slice_index, detail), router


def _list_intent(history: History) -> Iterator[_Interval]:
    started_at_s: dict[tuple[str, Subject, int], float] = {}
    for intent in [*history.intent_changes, LoggedIntent(math.inf)]:
        keys: set[tuple[str, Subject, int]] = {("drain", "link", each) for each in intent.links}
        keys.update(("drain", "site", each) for each in intent.sites)
        keys.update(("freeze", "slice", each) for each in intent.frozen_slices)
        for key in started_at_s.keys() - keys:
            yield _Interval(started_at_s.pop(key), intent.since_s, *key)
        started_at_s = dict.fromkeys(keys, intent.since_s) | started_at_s


def _list_slice_intervals(history: History, slice_index: int) -> Iterator[tuple[_Interval, int]]:
    """Yield each interval with the site of the router that it concerns."""

    def build_interval(kind: str, detail: str, start_s: float, end_s: float) -> _Interval:
        return _Interval(start_s, end_s, kind, "slice", slice_index, detail)

    def build_instant(kind: str, detail: str, event: events.Event) -> _Interval:
        return build_interval(kind, detail, event.time_s, event.time_s)

    outages = history.find_telemetry_outages(slice_index)
    controller_log = history.logs.get_controller_log(slice_index)
    rollouts = controller_log.select_events(events.RolloutFinished)
    for router in history.network.find_slice_routers(slice_index):
        log = history.logs.get_router_log(router)
        plans = log.select_events(events.PlanAccepted)
        renewed_at_s = [*(plan.time_s for plan in plans[1:]), math.inf]
        gaps = history.deleted_periods[router]
        router_outages = list_outages(history.faults + history.absences, router)
        for plan, next_at_s in zip(plans, renewed_at_s, strict=False):
            end_s = min([next_at_s, *(gap.since_s for gap in gaps if gap.time_s > plan.time_s)])
            for each in subtract_gaps(events.LogGap(end_s, plan.safe_at_s), router_outages):
                yield build_interval("fallback", "lease expired", each.since_s, each.time_s), router
        for start_s, end_s in outages:
            yield build_interval("telemetry_outage", "no counter reads", start_s, end_s), router
        for revocation in controller_log.select_events(events.RoutersRevoked):
            if router in revocation.sites:
                yield build_instant("revocation", "allowance released", revocation), router
        for refusal in log.select_events(events.PlanRefused):
            yield build_instant("plan_refused", refusal.refusal, refusal), router
        for delay in log.select_events(events.TimerDelayed):
            yield (
                build_interval("timer_delay", "timer ran late", delay.due_at_s, delay.time_s),
                router,
            )
        for start_s, end_s in _list_grant_lapses(history, router):
            yield build_interval("grants_lapsed", "no current grant", start_s, end_s), router
        for series in list_overdue_series(rollouts, router, history.manifest.settings.cycle_s):
            times_s = series[0].planned_at_s, series[-1].time_s
            yield build_interval("rollout_incomplete", "plan not acknowledged", *times_s), router


def _list_grant_lapses(history: History, router: int) -> Iterator[tuple[float, float]]:
    log = history.logs.get_router_log(router)
    changes = log.select_events(events.GrantsChanged)
    epoch_s = history.manifest.settings.epoch_s
    reset_times_s = [start.time_s for start in log.select_events(events.RouterStarted)]
    reset_times_s += [
        new.time_s for old, new in itertools.pairwise(changes) if old.mode != new.mode
    ]
    end_times_s = [*(change.time_s for change in changes[1:]), math.inf]
    for change, end_s in zip(changes, end_times_s, strict=False):
        reset_s = max([epoch_s, *(each for each in reset_times_s if each <= change.time_s)])
        is_overdue = min(end_s, history.end_s) > reset_s + FIRST_GRANT_TIMEOUT_S
        if change.ungranted_arc_count and is_overdue:
            yield change.time_s, end_s


def _merge_intervals(
    intervals: Iterable[tuple[_Interval, int]], recording: Recording
) -> Iterator[_Interval]:
    """Join a slice's intervals of one kind that are at most ``MAX_MERGED_GAP_S`` apart."""
    groups: dict[tuple[str, int, str], list[tuple[_Interval, set[int]]]] = defaultdict(list)
    for interval, router in sorted(intervals):
        group, router_indexes = groups[interval.kind, interval.target, interval.detail], {router}
        if group and interval.start_s <= group[-1][0].end_s + MAX_MERGED_GAP_S:
            previous, router_indexes = group.pop()
            interval = previous._replace(end_s=max(previous.end_s, interval.end_s))
            router_indexes.add(router)
        group.append((interval, router_indexes))
    names = recording.history.network.topology.router_names
    for interval, router_indexes in itertools.chain(*groups.values()):
        routers = (
            f"{len(router_indexes)} routers"
            if len(router_indexes) > 1
            else names[min(router_indexes)]
        )
        yield interval._replace(detail=f"{interval.detail}: {routers}")


def _build_entry(recording: Recording, interval: _Interval) -> TimelineEntry:
    network, settings, target = recording.history.network, recording.settings, interval.target
    slice_index = target if interval.subject == "slice" else None
    routers: tuple[str, ...] | None = None
    if interval.subject == "site":
        slice_index, routers = (
            int(network.router_slice[target]),
            (network.topology.router_names[target],),
        )
    elif interval.subject == "link":
        routers = network.topology.get_link_routers(target)
    has_ended = interval.end_s <= recording.history.end_s
    return TimelineEntry(
        recording.calendar.format_time(interval.start_s),
        recording.calendar.format_time(interval.end_s) if has_ended else None,
        settings.to_cycles(interval.start_s),
        settings.to_cycles(interval.end_s) if has_ended else None,
        str(interval.kind),
        slice_index,
        routers,
        network.topology.get_link_name(target) if interval.subject == "link" else None,
        interval.detail,
        interval.group or None,
        interval.user or None,
        interval.reason or None,
    )
