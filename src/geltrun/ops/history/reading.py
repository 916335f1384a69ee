"""Find and read the event logs of a run's directory."""

import itertools
import math
import time
from collections import deque
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path
from typing import Any

from geltrun.model import events
from geltrun.model.deployment import Network
from geltrun.model.errors import InputError
from geltrun.model.node import NodeId, Role
from geltrun.node.inventory import read_inventory
from geltrun.ops.history.clock_steps import CORRECTED_TYPES, ClockCorrections, correct_times
from geltrun.ops.history.node_logs import NodeLog, NodeLogs, PoliciesLogged
from geltrun.ops.history.numbering import IDENTITY_NUMBERING, Numbering
from geltrun.storage.deployment import read_manifest
from geltrun.storage.event_log import HEARTBEAT_INTERVAL_S, read_events
from geltrun.storage.log_checkpoint import Checkpoint
from geltrun.storage.log_segments import get_segment_path, list_segment_indexes
from geltrun.storage.run_directory import RUN_SUPERVISOR_NAME, RunDirectory, read_json
from geltrun.storage.selection import DeploymentCatalog

# These hold large arrays, so they are read for a few cycles at a time.
ARRAY_EVENTS = (
    events.DemandEstimated,
    events.LinkLoadChanged,
    events.OfferedRatesChanged,
    events.SharesChanged,
    events.TrafficPolled,
)
# Release 0.4 logged a process's exit as a heartbeat. One that is this far from the record before it
# is on the wrong clock of a supervisor.
MAX_HEARTBEAT_DISTANCE_S = 600.0


def has_stopped(directory: RunDirectory) -> bool:
    """Return False if some node may be running. A report proves nothing: it needs only logs."""
    if not directory.inventory_path.exists():
        return True
    # The process list covers only this machine. Its supervisor empties it on exit.
    path = directory.process_list_path
    if path.exists() and read_json(path, list[object]):
        return False
    hosts = {entry.host for entry in read_inventory(directory.inventory_path).entries.values()}
    paths = list(directory.log_directory.glob(f"{RUN_SUPERVISOR_NAME}*.events"))
    last_events = [event for log_path in paths for event in list(read_events(log_path))[-1:]]
    if len(last_events) < len(hosts):
        return False
    if not all(isinstance(event, events.NodesStopped) for event in last_events):
        return False
    stopped_at_s = max((event.time_s for event in last_events), default=math.inf)
    modified_at_s = max((each.stat().st_mtime for each in paths), default=math.inf)
    modified_at_s = min(modified_at_s, stopped_at_s)  # The files of a copy can be in any order.
    return not any(
        _has_run_since(log_path, stopped_at_s, modified_at_s)
        for role in (Role.ROUTER, Role.CONTROLLER)
        for log_path in directory.log_directory.glob(f"{role}-*.events")
    )


def _has_run_since(path: Path, stopped_at_s: float, modified_at_s: float) -> bool:
    """Return whether a node ran without a supervisor after the last of them had stopped."""
    if get_segment_path(path, list_segment_indexes(path)[-1]).stat().st_mtime <= modified_at_s:
        return False
    event_types = events.RouterStarted, events.ControllerStarted, events.Heartbeat
    records = read_events(path, [*event_types, events.ProcessExited], stopped_at_s)
    return any(
        isinstance(record, event_types) and record.time_s > stopped_at_s
        for record in deque(records, maxlen=1)
    )


def get_read_time(directory: RunDirectory) -> float:
    """Call this before reading: the logs of a running cluster are all complete only up to then."""
    return math.inf if has_stopped(directory) else time.time()


def list_log_paths(directory: RunDirectory, first_network: Network) -> list[Path]:
    """Raise ``InputError`` unless each router of ``first_network`` has a log."""
    for router in range(first_network.topology.router_count):
        if not (path := directory.get_event_log_path(NodeId(Role.ROUTER, router))).exists():
            raise InputError(
                f"{path} is missing; collect the logs of every machine,"
                " or create it empty if its machine was lost"
            )
    paths = sorted(directory.log_directory.glob("*.events"))
    return [directory.get_event_log_path(path.stem) for path in paths]


def read_history_events(
    path: Path, omitted_types: Collection[type[events.Event]] = (), has_refit_arrays: bool = True
) -> Iterator[events.Event]:
    """Yield only the last of a router's consecutive heartbeats."""
    event_types = set(events.Event.__subclasses__()) - {*ARRAY_EVENTS, *omitted_types}
    records = _read_with_checkpoints(path, event_types, -math.inf, has_refit_arrays)
    history = _date_exits(_find_deletions(records, event_types))
    is_router = path.name.startswith(Role.ROUTER)
    for event, following in itertools.pairwise(itertools.chain(history, [events.Event(0.0)])):
        if not (is_router and type(event) is type(following) is events.Heartbeat):
            yield event


def _read_with_checkpoints(
    path: Path,
    event_types: Collection[type[events.Event]],
    since_s: float,
    has_refit_arrays: bool = True,
) -> Iterator[events.Event | Checkpoint]:
    record_types: list[Any] = [*event_types, Checkpoint]
    return read_events(path, record_types, since_s, has_refit_arrays)


def _find_deletions(
    records: Iterable[events.Event | Checkpoint], event_types: Collection[type[events.Event]]
) -> Iterator[events.Event]:
    """Yield a gap where segments were concatenated that are not consecutive."""
    previous_s, checkpoint_s = -math.inf, None
    for record in records:
        if isinstance(record, Checkpoint):
            is_consecutive = record.previous_s == checkpoint_s
            if record.previous_s is None:
                is_consecutive = record.time_s <= previous_s + 2 * HEARTBEAT_INTERVAL_S
            if not is_consecutive and previous_s < record.time_s:
                yield events.LogGap(record.time_s, previous_s)
                yield from (event for event in record.list_events() if type(event) in event_types)
            checkpoint_s = record.time_s
        else:
            yield record
        previous_s = record.time_s


def _date_exits(records: Iterable[events.Event]) -> Iterator[events.Event]:
    """Date each exit by the record before it, because a supervisor's clock is not its node's."""
    previous_s = math.nan
    for event in records:
        is_exit = isinstance(event, events.ProcessExited)
        if isinstance(event, events.Heartbeat):
            is_exit = abs(event.time_s - previous_s) > MAX_HEARTBEAT_DISTANCE_S
        if not is_exit:
            yield event
        elif not math.isnan(previous_s):
            yield events.ProcessExited(previous_s)
        if not isinstance(event, events.ProcessExited):
            previous_s = event.time_s


def read_corrected_events(
    path: Path,
    event_types: Collection[type[events.Event]],
    since_s: float,
    corrections: ClockCorrections,
) -> Iterator[events.Event]:
    """Like ``read_events`` without gaps, and with the times that ``corrections`` give."""
    if corrections:  # Records of a wrong clock are out of order, so none is skipped by its time.
        event_types, since_s = {*event_types, *CORRECTED_TYPES}, -math.inf
    selected = (
        event
        for record in _read_with_checkpoints(path, event_types, since_s)
        for event in (record.list_events() if isinstance(record, Checkpoint) else [record])
        if type(event) in event_types
    )
    return correct_times(selected, corrections) if corrections else selected


def read_router_events(
    directory: RunDirectory,
    router: int,
    event_types: Collection[type[events.Event]],
    since_s: float,
    corrections: ClockCorrections,
    numbering: Numbering,
) -> Iterator[events.Event]:
    """Like ``read_corrected_events``, with the indexes of ``numbering``."""
    path = directory.get_event_log_path(NodeId(Role.ROUTER, router))
    if numbering.indexes:  # The meaning of an index depends on every earlier step.
        event_types, since_s = {*event_types, events.MigrationStepApplied}, -math.inf
    records = read_corrected_events(path, event_types, since_s, corrections)
    return numbering.renumber_events(router, records)


def list_used_deployments(directory: RunDirectory) -> list[Path]:
    """Return the directory of the first deployment, then each that a router loaded, latest first.

    In that order, the run's numbering keeps the indexes of the deployment in force.
    """
    first, *later = DeploymentCatalog(directory.deployment_directory).list_directories()
    paths = {read_manifest(path).deployment_id: path for path in later}
    loaded_at_s: dict[str, float] = {}
    for path in sorted(directory.log_directory.glob(f"{Role.ROUTER}-*.events")):
        steps = read_corrected_events(path, [events.MigrationStepApplied], -math.inf, {})
        for step in steps if paths.keys() - loaded_at_s.keys() else ():
            if isinstance(step, events.MigrationStepApplied):
                for name in paths.keys() & {step.deployment_id, step.other_id}:
                    loaded_at_s[name] = max(loaded_at_s.get(name, -math.inf), step.time_s)
    return [first, *(paths[n] for n in sorted(loaded_at_s, key=lambda n: (-loaded_at_s[n], n)))]


def read_control_logs(
    directory: RunDirectory,
    first_network: Network,
    is_simulated: bool,
    numbering: Numbering = IDENTITY_NUMBERING,
) -> NodeLogs:
    """Return the logs without their policies, which suffices for faults, intent and leases."""
    omitted_types: list[type[events.Event]] = [events.ForwardingChanged, events.RecordSaved]
    if is_simulated:  # It logs every fault, so none is inferred from these.
        omitted_types += [events.PlanSent, events.PlanAcknowledged]
    logs = {}
    for path in list_log_paths(directory, first_network):
        records = _read_control_events(path, omitted_types)
        role, _, router = path.stem.partition("-")
        if role == Role.ROUTER and router.isdecimal():
            records = numbering.renumber_events(int(router), records)
        logs[path.stem] = NodeLog.from_records(list(records))
    return NodeLogs(logs)


def _read_control_events(
    path: Path, omitted_types: Collection[type[events.Event]]
) -> Iterator[events.Event]:
    """Also yield when a router's policies are known again after each gap."""
    logged_at_s, searched_until_s = math.inf, -math.inf
    for event in read_history_events(path, omitted_types):
        if logged_at_s < event.time_s:
            yield PoliciesLogged(logged_at_s)
            logged_at_s = math.inf
        if isinstance(event, events.LogGap) and event.time_s > searched_until_s:
            changes = read_corrected_events(path, [events.ForwardingChanged], event.time_s, {})
            times_s = (change.time_s for change in changes if change.time_s >= event.time_s)
            logged_at_s = searched_until_s = next(times_s, math.inf)
        yield event
    if logged_at_s < math.inf:
        yield PoliciesLogged(logged_at_s)
