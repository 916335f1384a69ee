"""The logic of an operator's commands, without I/O, so that the fault simulation runs it too.

A command is a generator. It yields a ``Round`` of calls to routers, and receives their states.
"""

from collections.abc import Callable, Collection, Generator, Iterable, Mapping
from dataclasses import dataclass, replace
from itertools import chain
from typing import TypeVar

from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import (
    COPY_COUNT,
    MAX_SEQUENCE,
    SHARE_MODE_KEY,
    Intent,
    IntentKey,
    IntentRecord,
    IntentWrite,
    OperationalState,
    Version,
    compute_repeat_step,
    select_latest,
)
from geltrun.model.shares import ShareMode

MAX_NAMED_ROUTERS = 5
NONCES_PER_MS = 2**20

Result = TypeVar("Result")
States = Mapping[int, OperationalState]  # by router, of those that responded


@dataclass(frozen=True)
class Round:
    """The adapter repeats each call while its router is pending, until its timeout.

    It waits only briefly for the first response of a router that is not pending.
    """

    writes: Mapping[int, IntentWrite]  # by router
    find_pending_routers: Callable[[States], Collection[int]]


Command = Generator[Round, States, Result]


def read_states(
    routers: Collection[int],
    find_pending_routers: Callable[[States], Collection[int]] = lambda _: (),
) -> Command[States]:
    return (yield Round(dict.fromkeys(routers, IntentWrite()), find_pending_routers))


def read_quorum(routers: Collection[int]) -> Command[States]:
    """Return the states of all routers that respond. They are enough to confirm a command."""
    required_count = min(COPY_COUNT, len(routers))

    def find_pending_routers(states: States) -> Collection[int]:
        return set(routers) - states.keys() if len(states) < required_count else ()

    states = yield from read_states(routers, find_pending_routers)
    if unresponsive_routers := find_pending_routers(states):
        raise RunError(
            f"{len(states)} routers respond; expected at least {required_count}. "
            f"No response from {format_routers(unresponsive_routers)}"
        )
    return states


def write_flags(
    states: States,
    keys: Collection[IntentKey],
    is_set: bool,
    version: Version,
    get_step: Callable[[IntentKey], int] = lambda _: 0,
    min_copy_count: int = 0,
) -> Command[tuple[IntentRecord, ...]]:
    """Set or clear ``keys`` on the routers of ``states``, and return the records."""
    records = (IntentRecord(key, version._replace(step=get_step(key)), is_set) for key in keys)
    return supersede_records(states, records, min_copy_count)


def supersede_records(
    states: States, new_records: Iterable[IntentRecord], min_copy_count: int = 0
) -> Command[tuple[IntentRecord, ...]]:
    """Write ``new_records`` with versions above those of ``states``, and return them."""
    latest = collect_records(states)
    records = tuple(
        replace(each, version=_raise_above(latest.get(each.key), each.version))
        for each in new_records
    )
    yield from _write_records(states, records, min_copy_count)
    return records


def change_share_mode(
    routers: Collection[int], mode: ShareMode, version: Version, start_states: States | None = None
) -> Command[None]:
    """Routers that do not respond hear of it by flooding, and may do so in any order."""
    states = start_states or (yield from read_quorum(routers))
    version = raise_version(states, version, [SHARE_MODE_KEY])
    if mode is ShareMode.DYNAMIC:
        states = yield from read_states(routers, lambda replies: set(routers) - replies.keys())
        if missing_routers := set(routers) - states.keys():  # They may have another version.
            raise InputError(
                f"no response from {format_routers(missing_routers)}; all must respond"
            )
        _check_equal_versions(states)
        previous = collect_records(states).get(SHARE_MODE_KEY)
        if previous is None or previous.share_mode is mode:
            version = version._replace(step=compute_repeat_step(previous))
    yield from _write_records(states, (IntentRecord(SHARE_MODE_KEY, version, share_mode=mode),))


def _check_equal_versions(states: States) -> None:
    """The share protocol can differ between versions."""
    versions = sorted({state.software_version for state in states.values()})
    if len(versions) > 1:
        routers = [
            router for router, state in states.items() if state.software_version == versions[0]
        ]
        raise InputError(
            f"upgrade {format_routers(routers)} first: dynamic shares need one version on all "
            f"routers, not {' and '.join(versions)}"
        )


def enforce_drains(states: States, records: tuple[IntentRecord, ...]) -> Command[None]:
    """Make a router that returns with an earlier plan follow the complete drains of ``records``.

    This marks each key's latest drain. A router that has the mark adds it to any later one.
    """
    while records:
        drains = select_latest(e for e in (*records, *collect_records(states).values()) if e.is_set)
        records = tuple(drains[each.key].mark_enforced() for each in records)
        latest = collect_records((yield from _write_records(states, records)))
        records = tuple(latest[e.key] for e in records if latest[e.key].version.step > 0)


def _write_records(
    states: States, records: tuple[IntentRecord, ...], min_copy_count: int = 0
) -> Command[States]:
    replies = yield from store_records(states, records, min_copy_count)
    check_not_reversed(replies, records)
    return replies


def store_records(
    states: States, records: tuple[IntentRecord, ...], min_copy_count: int = 0
) -> Command[States]:
    """Return once enough routers have ``records``, or later ones of their keys, on disk."""
    routers, keys = set(states), {record.key for record in records}
    required_count = max(min(COPY_COUNT, len(routers)), min_copy_count)

    def has_records(state: OperationalState) -> bool:
        stored = select_latest(each for each in state.records if each.key in keys)
        return all(each.key in stored and stored[each.key] >= each for each in records)

    def find_holders(replies: States) -> set[int]:
        return {router for router, state in replies.items() if has_records(state)}

    def find_pending_routers(replies: States) -> Collection[int]:
        holders = find_holders(replies)
        return routers - holders if len(holders) < required_count else ()

    replies = yield Round(dict.fromkeys(routers, IntentWrite(records)), find_pending_routers)
    if len(holders := find_holders(replies)) < required_count:
        raise RunError(
            f"{len(holders)} routers stored the command; expected at least {required_count}. "
            f"It may take effect or be lost: repeat it. "
            f"Not stored by {format_routers(routers - holders)}"
        )
    return replies


def check_not_reversed(states: States, records: tuple[IntentRecord, ...]) -> None:
    latest = select_latest([*collect_records(states).values(), *records])
    for record in records:
        if replace(latest[record.key], version=record.version) != record:
            raise RunError(f"a later command has reversed {record.key.kind} {record.key.target}")


def find_missing_routers(routers: Collection[int], states: States) -> set[int]:
    """Return the routers that do not respond, except for drained ones that are switched off.

    No neighbour accepts such a router's traffic again before LSDB synchronization.
    """
    if not (unresponsive_routers := set(routers) - states.keys()):
        return unresponsive_routers
    live_routers = (state.live_neighbours for state in states.values())
    return unresponsive_routers - collect_intent(states).drained_sites.difference(*live_routers)


def wait_for_routers(
    routers: Collection[int],
    is_done: Callable[[OperationalState], bool],
    failure: str,
    records: tuple[IntentRecord, ...] = (),
    find_missing: Callable[[Collection[int], States], set[int]] = find_missing_routers,
) -> Command[States]:
    """Send each router ``records``, until it ``is_done`` and no router is missing."""

    def find_pending_routers(states: States) -> set[int]:
        missing_routers = find_missing(routers, states)
        return missing_routers | {
            router
            for router, state in states.items()
            # A missing router's neighbour may yet find that it is down.
            if not is_done(state) or state.live_neighbours & missing_routers
        }

    states = yield Round(dict.fromkeys(routers, IntentWrite(records)), find_pending_routers)
    groups = {
        "no response from": find_missing(routers, states),
        failure: {router for router, state in states.items() if not is_done(state)},
    }
    if any(groups.values()):
        raise RunError(
            "; ".join(f"{text} {format_routers(group)}" for text, group in groups.items() if group)
        )
    return states


def raise_version(states: States, version: Version, keys: Collection[IntentKey]) -> Version:
    """Return ``version``, or a later one if a record of ``keys`` is from a clock that was ahead.

    ``states`` must be from the command's start, or the result would supersede later commands.
    """
    records = [record for key, record in collect_records(states).items() if key in keys]
    return _raise_above(max(records, key=lambda each: each.version, default=None), version)


def _raise_above(record: IntentRecord | None, version: Version) -> Version:
    """The clock moves into the nonce, so it still orders the commands that follow ``record``."""
    if record is None or record.version.sequence < version.sequence:
        return version
    nonce = (version.sequence * NONCES_PER_MS + version.nonce % NONCES_PER_MS) % MAX_SEQUENCE
    sequence = record.version.sequence + (nonce <= record.version.nonce)
    return Version(sequence, nonce, version.step)


def omit_later_records(
    state: OperationalState, start: Version, read_at_ms: int
) -> OperationalState:
    """Omit the records of commands that started between ``start`` and the read of ``state``.

    A record dated after ``read_at_ms`` is from a clock that is ahead, and counts as earlier.
    """
    records = [e for e in state.records if not start.sequence < e.version.sequence <= read_at_ms]
    return state if len(records) == len(state.records) else replace(state, records=tuple(records))


def collect_records(states: States) -> dict[IntentKey, IntentRecord]:
    """Routers with equal records share one decoded tuple, which is merged only once."""
    distinct = {id(state.records): state.records for state in states.values()}
    return select_latest(chain.from_iterable(distinct.values()))


def collect_intent(states: States) -> Intent:
    return Intent.from_records(collect_records(states).values())


def format_routers(routers: Collection[int]) -> str:
    names = ", ".join(f"router-{router}" for router in sorted(routers)[:MAX_NAMED_ROUTERS])
    omitted_count = len(routers) - MAX_NAMED_ROUTERS
    return f"{names} and {omitted_count} more" if omitted_count > 0 else names
