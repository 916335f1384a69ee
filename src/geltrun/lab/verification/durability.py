"""Promise 2: a router forwards by one complete plan of its slice, and keeps what it acknowledged.

A power loss drops the unsynced end of a log, so a missing record proves nothing next to a restart.
Every violation is a contradiction between records that exist.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from enum import StrEnum

from geltrun.lab.verification.verdict import Verdict, build_verdict
from geltrun.model.codec import compute_digest
from geltrun.model.events import (
    Event,
    FenceAccepted,
    LogGap,
    MigrationStepApplied,
    PlanAccepted,
    PlanAcknowledged,
    PlanSent,
    PoliciesSelected,
    ProcessExited,
    RecordSaved,
    RouterStarted,
    StoreOpened,
)
from geltrun.model.plan import NO_POLICIES, ForwardingKind
from geltrun.model.scenario import FaultKind
from geltrun.ops.history.history import History
from geltrun.ops.history.interruptions import NO_RESTART
from geltrun.ops.history.node_logs import ForwardingState, NodeLog
from geltrun.ops.history.supervisor_clocks import MAX_LOAD_TIME_S
from geltrun.storage.event_log import HEARTBEAT_INTERVAL_S

_NO_PATHS_DIGEST = compute_digest(NO_POLICIES.paths)


class _StoreFault(StrEnum):
    RESTORED = "restarted with a copy of its store"
    CORRUPT = "restarted with a corrupt store"
    ERASED = "erased an intact store"


def check_durability(history: History) -> Verdict:
    violations: list[str] = []
    acknowledged_count = restart_count = 0
    for router, controller_log in _split_controller_logs(history):
        log = history.logs.get_router_log(router)
        acknowledgments = controller_log.select_events(PlanAcknowledged)
        acknowledged_count += len(acknowledgments)
        restart_count += len(log.select_events(RouterStarted)[1:])
        findings = [
            *_check_plan_order(history, router),
            *_check_writes(log),
            *_check_installed_paths(log),
            *_check_selected_policies(log),
            *_check_plan_content(log, controller_log, int(history.network.router_slice[router])),
            *_check_acknowledgments(log, acknowledgments),
            *_check_recoveries(history, router, acknowledgments),
        ]
        replaced_periods = history.replaced_periods.get(router, [])
        violations += [
            f"{history.describe_router(router, time_s)} {text}"
            for time_s, text in sorted(findings)
            if not any(gap.since_s <= time_s <= gap.time_s for gap in replaced_periods)
        ]
    disk_loss_count = sum(fault.kind is FaultKind.ROUTER_DISK_LOSS for fault in history.faults)
    evidence = (
        f"{acknowledged_count} plans acknowledged; {restart_count} router restarts, "
        f"{disk_loss_count} of them with a lost disk"
    )
    return build_verdict(violations, evidence, acknowledged_count > 0)


def _split_controller_logs(history: History) -> Iterator[tuple[int, NodeLog]]:
    """Yield each router, with what its controllers logged about its plans."""
    for slice_index in range(history.network.slice_count):
        by_headend = defaultdict(list)
        for event in history.logs.get_controller_log(slice_index).events:
            if isinstance(event, PlanSent | PlanAcknowledged):
                by_headend[event.headend].append(event)
        for router in history.network.find_slice_routers(slice_index):
            yield router, NodeLog(by_headend[router])


def _check_plan_order(history: History, router: int) -> Iterator[tuple[float, str]]:
    """Versions and election IDs never decrease, and forwarding follows the last version."""
    version: int | None = None  # unknown
    election_id = 0
    for event in history.logs.get_router_log(router).events:
        if isinstance(event, LogGap):
            version = None
        elif isinstance(event, RouterStarted):
            is_same_record = event.has_store and event.version == version
            if not is_same_record or history.has_lost_disk(router, event):
                election_id = 0
            version = event.version
        elif isinstance(event, ForwardingState):
            if version is not None and event.version != version:
                yield event.time_s, f"forwarded by version {event.version}, expected {version}"
        elif isinstance(event, PlanAccepted | FenceAccepted):
            if event.election_id < election_id:
                yield event.time_s, f"accepted election ID {event.election_id} after {election_id}"
            election_id = event.election_id
            if isinstance(event, PlanAccepted):
                if version is not None and event.version <= version:
                    yield event.time_s, f"accepted version {event.version} after {version}"
                version = event.version


def _check_writes(log: NodeLog) -> Iterator[tuple[float, str]]:
    """Each acceptance follows a durable write of its own."""
    is_saved = False
    for event in log.events:
        if isinstance(event, RecordSaved | LogGap):
            is_saved = True
        elif isinstance(event, PlanAccepted | FenceAccepted):
            if not is_saved:
                yield event.time_s, "accepted a request that its store had not saved"
            is_saved = False


def _check_installed_paths(log: NodeLog) -> Iterator[tuple[float, str]]:
    """Under a lease the segment lists are all those of the plan. Repairs change only rates."""
    expected_digests: dict[int, str] = {}
    # An older store can hold another plan of the same version, if a lost store allowed a repeat.
    is_older = has_migrated = False
    for event in log.events:
        if isinstance(event, PlanAccepted):
            expected_digests[event.version] = event.paths_digest
            is_older = has_migrated = False
        elif isinstance(event, RouterStarted):
            is_older |= event.version < max(expected_digests, default=0)
        elif isinstance(event, MigrationStepApplied):
            has_migrated = True
        elif isinstance(event, ForwardingState):
            if not event.has_valid_paths:
                yield event.time_s, "forwarded on a path that does not lead to its endpoint"
            expected_digest = expected_digests.get(event.version)
            is_excused = has_migrated and event.paths_digest == _NO_PATHS_DIGEST
            is_excused |= is_older and not event.admits_traffic
            is_other = expected_digest and event.paths_digest != expected_digest
            if event.is_leased and is_other and not is_excused:
                yield event.time_s, f"forwarded on paths other than version {event.version}'s"


def _check_selected_policies(log: NodeLog) -> Iterator[tuple[float, str]]:
    """Each fit under a lease starts from the plan's own weights and rate limits."""
    expected_digests: dict[int, str] = {}
    for event in log.select_events(PlanAccepted, PoliciesSelected):
        if isinstance(event, PlanAccepted):
            expected_digests[event.version] = event.policies_digest
        elif isinstance(event, PoliciesSelected):
            expected_digest = expected_digests.get(event.version)
            if expected_digest and event.digest != expected_digest:
                yield event.time_s, f"used weights or limits other than version {event.version}'s"


def _check_plan_content(
    log: NodeLog, controller_log: NodeLog, slice_index: int
) -> Iterator[tuple[float, str]]:
    """A plan is of the router's slice, unexpired, and equal when sent, accepted and recovered."""
    sent_digests: dict[int, set[str]] = defaultdict(set)
    for sent in controller_log.select_events(PlanSent):
        sent_digests[sent.version].add(sent.digest)
    for event in log.events:
        if not isinstance(event, PlanAccepted | RouterStarted):
            continue
        if event.digest not in sent_digests.get(event.version, {event.digest}):
            yield event.time_s, f"held a version {event.version} that differs from the one sent"
        if isinstance(event, PlanAccepted) and event.slice_index != slice_index:
            yield event.time_s, f"accepted a plan of slice {event.slice_index}, not {slice_index}"
    corrections = log.find_plan_corrections()
    # A slow disk can finish a write after the lease ends; the plan must then not take effect.
    for accepted, state in zip(log.events, log.events[1:], strict=False):
        if (
            isinstance(accepted, PlanAccepted)
            and isinstance(state, ForwardingState)
            and state.kind in (ForwardingKind.PLAN, ForwardingKind.BRIDGE)
            and state.time_s >= accepted.safe_at_s + corrections.get(accepted.version, 0.0)
        ):
            yield state.time_s, f"installed version {state.version} after it expired"


def _check_acknowledgments(
    log: NodeLog, acknowledgments: list[PlanAcknowledged]
) -> Iterator[tuple[float, str]]:
    """A complete log holds every plan that was acknowledged before its last one."""
    starts = log.select_events(RouterStarted)
    if len(starts) != 1 or not starts[0].has_store or log.select_events(LogGap):
        return
    versions = {event.version for event in log.select_events(PlanAccepted)}
    covered_versions = range(min(versions, default=0), max(versions, default=0))
    for event in acknowledgments:
        if event.version in covered_versions and event.version not in versions:
            yield event.time_s, f"acknowledged version {event.version} without accepting it"


def _check_recoveries(
    history: History, router: int, acknowledgments: list[PlanAcknowledged]
) -> Iterator[tuple[float, str]]:
    """A restart with the same disk recovers at least the last version acknowledged before it."""
    skew_s = 2 * history.manifest.settings.clock_error_s
    acknowledged_versions = {event.version for event in acknowledgments}
    expected_version, started_at_s = 0, math.inf
    log = history.logs.get_router_log(router)
    findings = _find_store_faults(history, router)
    for event in log.events:
        if isinstance(event, PlanAccepted) and event.version in acknowledged_versions:
            expected_version = max(expected_version, event.version)
        elif isinstance(event, RouterStarted):
            # The controller's log also covers acceptances that a power loss took from the router's.
            for acknowledged in acknowledgments:
                if started_at_s + skew_s < acknowledged.time_s < event.time_s - skew_s:
                    expected_version = max(expected_version, acknowledged.version)
            has_lost_disk = history.has_lost_disk(router, event)
            if finding := findings.get(event):
                has_lost_disk = finding is _StoreFault.RESTORED
            if event.version < expected_version and not has_lost_disk:
                text = finding or f"restarted with version {event.version}"
                yield event.time_s, f"{text} after acknowledging {expected_version}"
            # A router discards a restored store, and starts again, once it finds that it is old.
            if has_lost_disk or event.version < expected_version:
                expected_version = 0
            started_at_s = event.time_s


def _find_store_faults(history: History, router: int) -> dict[Event, _StoreFault]:
    """Return, by start or erasure, what the log proves about the store."""
    faults: dict[Event, _StoreFault] = {}
    log = history.logs.get_router_log(router)
    last_records = dict(zip(log.select_events(RouterStarted), log.last_records, strict=False))
    power_losses = [
        f for f in history.find_router_faults(router) if f.kind is FaultKind.ROUTER_POWER_LOSS
    ]
    start, store = NO_RESTART, None
    for event in log.select_events(RouterStarted, StoreOpened):
        if isinstance(event, StoreOpened):
            previous, store = store or StoreOpened(-math.inf, "", False, ""), event
            has_lost_power = store.boot_id != previous.boot_id or any(
                fault.end_s == start.time_s for fault in power_losses
            )
            # On a clock before cycle 0, a router takes an empty disk for a first start's store.
            is_recreated = start.has_store and start.version == 0
            is_recreated &= _is_other_file(store, previous) and _is_early_start(history, log, start)
            has_no_store = is_recreated or not start.has_store
            if has_no_store and store.corrupt_name not in ("", previous.corrupt_name):
                faults[start] = _StoreFault.CORRUPT
            elif is_recreated or (
                start.has_store
                and _is_restored(store, previous, last_records.get(start), has_lost_power)
            ):
                faults[start] = _StoreFault.RESTORED
        elif isinstance(event, RouterStarted) and not event.is_erasure:
            start = event
        elif store and store.has_valid_marker and store.time_s >= start.time_s:
            faults[event] = _StoreFault.ERASED
    return faults


def _is_early_start(history: History, log: NodeLog, start: RouterStarted) -> bool:
    """Return whether the router's own clock was before cycle 0 when its process was created."""
    return log.get_logged_time(start) < history.manifest.settings.epoch_s + MAX_LOAD_TIME_S


def _is_other_file(store: StoreOpened, previous: StoreOpened) -> bool:
    return bool(store.file_id and previous.file_id and store.file_id != previous.file_id)


def _is_restored(
    store: StoreOpened, previous: StoreOpened, last_record: Event | None, has_lost_power: bool
) -> bool:
    """Return whether something other than the router replaced or overwrote the store's files.

    An invalid marker does not prove that, since a write that the store lost leaves one too.
    """
    if store.has_valid_marker:
        return False
    if _is_other_file(store, previous) or store.has_copied_marker:
        return True
    # The router logs each write, but a power loss drops the records since the last sync.
    is_complete = isinstance(last_record, ProcessExited) or not has_lost_power
    stopped_at_s = last_record.time_s if last_record else -math.inf
    unlogged_s = 0.0 if is_complete else 2 * HEARTBEAT_INTERVAL_S
    return store.time_s - store.write_age_s > stopped_at_s + unlogged_s
