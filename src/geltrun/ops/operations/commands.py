"""The logic of an operator's commands, without I/O, so that the fault simulation runs it too.

A command is a generator. It yields a ``Round`` of calls to routers, and receives their states.
"""

from collections.abc import Callable, Collection, Generator, Mapping
from dataclasses import dataclass, replace
from typing import TypeVar

from geltrun.model.errors import InputError, RunError
from geltrun.model.intent import (
    SHARE_MODE_KEY,
    Intent,
    IntentKey,
    IntentRecord,
    IntentWrite,
    OperationalState,
    Version,
    select_latest,
)
from geltrun.model.shares import ShareMode

# A command is confirmed once this many routers, or all if there are fewer, have it on disk.
COPY_COUNT = 3
MAX_NAMED_ROUTERS = 5

Result = TypeVar("Result")
States = Mapping[int, OperationalState]  # by site, of the routers that responded


@dataclass(frozen=True)
class Round:
    """The adapter repeats each call while its site is pending, until its timeout.

    It waits only briefly for the first response of a site that is not pending.
    """

    writes: Mapping[int, IntentWrite]  # by site
    find_pending_sites: Callable[[States], Collection[int]]


Command = Generator[Round, States, Result]


def read_states(
    sites: Collection[int], find_pending_sites: Callable[[States], Collection[int]] = lambda _: ()
) -> Command[States]:
    return (yield Round(dict.fromkeys(sites, IntentWrite()), find_pending_sites))


def read_quorum(sites: Collection[int]) -> Command[States]:
    """Return the states of all routers that respond. They are enough to confirm a command."""
    required_count = min(COPY_COUNT, len(sites))

    def find_pending_sites(states: States) -> Collection[int]:
        return set(sites) - states.keys() if len(states) < required_count else ()

    states = yield from read_states(sites, find_pending_sites)
    if unresponsive_sites := find_pending_sites(states):
        raise RunError(
            f"{len(states)} routers respond; expected at least {required_count}. "
            f"No response from {format_routers(unresponsive_sites)}"
        )
    return states


def write_flags(
    states: States, keys: Collection[IntentKey], is_set: bool, version: Version
) -> Command[None]:
    """Set or clear ``keys`` on the routers of ``states``, from ``read_quorum``."""
    version = raise_version(states, version)
    yield from _write_records(states, tuple(IntentRecord(key, version, is_set) for key in keys))


def change_share_mode(sites: Collection[int], mode: ShareMode, version: Version) -> Command[None]:
    """Routers that do not respond hear of it by flooding, and may do so in any order."""
    states = yield from read_quorum(sites)
    if mode is ShareMode.DYNAMIC:
        states = yield from read_states(sites, lambda replies: set(sites) - replies.keys())
        if missing_sites := set(sites) - states.keys():  # They could return with version 0.3.0.
            raise RunError(f"no response from {format_routers(missing_sites)}; all must respond")
        old_sites = [site for site, state in states.items() if state.software_version == "0.3.0"]
        if old_sites:
            raise InputError(f"upgrade {format_routers(old_sites)} first: 0.3.0 makes no loans")
    record = IntentRecord(SHARE_MODE_KEY, raise_version(states, version), share_mode=mode)
    yield from _write_records(states, (record,))


def _write_records(states: States, records: tuple[IntentRecord, ...]) -> Command[None]:
    sites = set(states)
    required_count = min(COPY_COUNT, len(sites))

    def has_records(state: OperationalState) -> bool:
        stored = select_latest(state.records)
        return all(each.key in stored and stored[each.key] >= each for each in records)

    def find_pending_sites(replies: States) -> Collection[int]:
        holders = {site for site, state in replies.items() if has_records(state)}
        return sites - holders if len(holders) < required_count else ()

    replies = yield Round(dict.fromkeys(sites, IntentWrite(records)), find_pending_sites)
    if pending_sites := find_pending_sites(replies):
        raise RunError(
            f"{len(sites) - len(pending_sites)} routers stored the command; expected at least "
            f"{required_count}. It may take effect or be lost: repeat it. "
            f"Not stored by {format_routers(pending_sites)}"
        )
    latest = collect_records(replies)
    for record in records:
        if replace(latest.get(record.key, record), version=record.version) != record:
            raise RunError(f"a later command has reversed {record.key.kind} {record.key.target}")


def write_proposals(
    states: States, keys: Collection[IntentKey], version: Version
) -> Command[States]:
    """Set the proposals ``keys``, and return the states afterwards.

    Each command writes before it reads. So of two concurrent commands that reach a common router,
    at least one reads the other's proposal, or the drain that has replaced it.
    """
    yield from write_flags(states, keys, True, version)
    return (yield from read_quorum(states.keys()))


def wait_for_routers(
    sites: Collection[int], is_done: Callable[[OperationalState], bool], failure: str
) -> Command[None]:
    """Wait until every router ``is_done``, except for drained ones that do not respond."""

    def find_pending_sites(states: States) -> set[int]:
        unresponsive_sites = set(sites) - states.keys() - collect_intent(states).drained_sites
        return unresponsive_sites | {site for site, state in states.items() if not is_done(state)}

    states = yield from read_states(sites, find_pending_sites)
    pending_sites = find_pending_sites(states)
    groups = {
        "no response from": pending_sites - states.keys(),
        failure: pending_sites & set(states),
    }
    if pending_sites:
        raise RunError(
            "; ".join(f"{text} {format_routers(group)}" for text, group in groups.items() if group)
        )


def raise_version(states: States, version: Version) -> Version:
    """Return ``version``, or a later one if ``states`` holds a record of a clock that was ahead."""
    sequences = (record.version.sequence + 1 for record in collect_records(states).values())
    return version._replace(sequence=max([version.sequence, *sequences]))


def collect_records(states: States) -> dict[IntentKey, IntentRecord]:
    return select_latest(record for state in states.values() for record in state.records)


def collect_intent(states: States) -> Intent:
    return Intent.from_records(collect_records(states).values())


def format_routers(sites: Collection[int]) -> str:
    names = ", ".join(f"router-{site}" for site in sorted(sites)[:MAX_NAMED_ROUTERS])
    omitted_count = len(sites) - MAX_NAMED_ROUTERS
    return f"{names} and {omitted_count} more" if omitted_count > 0 else names
