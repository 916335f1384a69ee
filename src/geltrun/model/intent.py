"""Operator intent: versioned records that every router stores and floods with link state.

Each drain and each freeze is its own record, so a region that is cut off can still be operated.
Of two records with the same key the later version wins everywhere, whatever their order of arrival.
A record is never deleted: an undrain is a later record, which a restored copy cannot supersede.
"""

import zlib
from collections.abc import Iterable
from dataclasses import dataclass, replace
from enum import StrEnum
from typing import NamedTuple

from geltrun.model.limits import MAX_LINK_COUNT, MAX_SITE_COUNT
from geltrun.model.migration import LoadedDeployments, find_bounding_id
from geltrun.model.shares import ShareMode

MAX_SEQUENCE = 2**62
MAX_STEP = 2**31 - 1
# A command is confirmed once this many routers, or all if there are fewer, have it on disk.
COPY_COUNT = 3
MAX_ORIGIN_TEXT_LENGTH = 500  # in characters, of each text of a ``CommandOrigin``


class IntentKind(StrEnum):
    LINK_DRAIN = "link_drain"
    SITE_DRAIN = "site_drain"
    ROUTER_DRAIN = "router_drain"  # unlike a site's drain, it also moves the ingress traffic
    # Its target is a checksum of a name: of a drained group, of one drain's hold of a link (see
    # ``ops.operations.drain_names``), or of a circuit, whose record orders the commands for it.
    DRAIN_NAME = "drain_name"
    FREEZE = "freeze"
    # Version 0.5.0 has stored these for any link or site. Only ``TURN_KEY`` is in use.
    LINK_PROPOSAL = "link_proposal"
    SITE_PROPOSAL = "site_proposal"
    BALLOT = "ballot"  # its version names the only command that may write the next kind
    DEPLOYMENT = "deployment"
    SHARE_MODE = "share_mode"


_INDEX_COUNTS = {
    IntentKind.LINK_DRAIN: MAX_LINK_COUNT,
    IntentKind.SITE_DRAIN: MAX_SITE_COUNT,
    IntentKind.ROUTER_DRAIN: MAX_SITE_COUNT,
    IntentKind.DRAIN_NAME: MAX_STEP,
    IntentKind.FREEZE: MAX_SITE_COUNT,
    IntentKind.LINK_PROPOSAL: MAX_LINK_COUNT,
    IntentKind.SITE_PROPOSAL: MAX_SITE_COUNT,
}


class IntentKey(NamedTuple):
    kind: IntentKind
    target: int = 0  # the link, router or slice; a site's drain has a key for each router


BALLOT_KEY = IntentKey(IntentKind.BALLOT)
DEPLOYMENT_KEY = IntentKey(IntentKind.DEPLOYMENT)
SHARE_MODE_KEY = IntentKey(IntentKind.SHARE_MODE)
# Set while a command checks and applies a change. Routers of version 0.5.0 store this key too.
TURN_KEY = IntentKey(IntentKind.SITE_PROPOSAL, MAX_SITE_COUNT - 1)


class Version(NamedTuple):
    sequence: int = 0  # above all that the command read, and at least its clock in ms
    nonce: int = 0  # differs between commands
    # Orders the writes of one ballot, or the renewals of one turn.
    # In a drain, it is a checksum of the link's or site's name, or 0 up to version 0.4.0.
    # The checksum is negated once the drain is complete, if the command has skipped a router, or
    # drains a link whose bundle has other members. An ``undrain`` first sets that one's to 0.
    # A drain that is not set, but has a checksum, awaits the return of its removed link or site.
    # If that is negated, a group's ``undrain`` has written it, and it yields to any other hold.
    # In a hold, it is the checksum of the link.
    # In a freeze, it is the seconds for which the slice had been frozen already.
    # In a repeated selection of dynamic shares, it is ``compute_repeat_step`` of the previous one.
    step: int = 0


@dataclass(frozen=True, order=True)
class IntentRecord:
    key: IntentKey
    version: Version
    # Of a drain, a freeze or a turn. In kind DEPLOYMENT: the last ``prepare`` had ``--force``.
    is_set: bool = False
    selections: tuple[LoadedDeployments, ...] = ()  # of kind DEPLOYMENT, by slice
    share_mode: ShareMode = ShareMode.STATIC  # of kind SHARE_MODE; see also ``policed_id``

    @classmethod
    def from_selections(
        cls,
        version: Version,
        selections: tuple[LoadedDeployments, ...],
        policed_id: str,
        is_forced: bool,
    ) -> "IntentRecord":
        mode = ShareMode.STATIC if policed_id == selections[0].active_id else ShareMode.DYNAMIC
        return cls(DEPLOYMENT_KEY, version, is_forced, selections, mode)

    @property
    def policed_id(self) -> str:
        """Of kind DEPLOYMENT: the deployment whose shares the policers pass.

        Version 0.5.0 drops unknown fields when it floods a record. So the choice between the two
        deployments of slice 0 is stored in ``share_mode``, which this kind does not use otherwise.
        """
        first = self.selections[0]
        chosen_id = first.active_id if self.share_mode is ShareMode.STATIC else first.other_id
        return find_bounding_id(self.selections) or chosen_id

    @property
    def frozen_at_s(self) -> float:
        """Of kind FREEZE: when the freeze began, on the clock of its command."""
        return self.version.sequence / 1000 - self.version.step

    def mark_enforced(self) -> "IntentRecord":
        """Of a drain. The version is the next one, so a later ``undrain`` stays in force."""
        sequence, nonce, step = self.version
        return replace(self, version=Version(sequence, nonce + 1, -abs(step)))

    @property
    def is_valid(self) -> bool:
        return (
            0 <= self.key.target < _INDEX_COUNTS.get(self.key.kind, 1)
            and 0 <= self.version.sequence <= MAX_SEQUENCE
            and bool(self.selections) == (self.key == DEPLOYMENT_KEY)
        )


def compute_name_key(noun: str, name: str) -> IntentKey:
    return IntentKey(IntentKind.DRAIN_NAME, zlib.crc32(f"{noun} {name}".encode()) % MAX_STEP)


def compute_repeat_step(mode_record: IntentRecord | None) -> int:
    """Return a positive checksum of a share mode's record, or of the absence of one."""
    version = tuple(mode_record.version) if mode_record else ()
    return 1 + zlib.crc32(repr(version).encode()) % MAX_STEP


@dataclass(frozen=True)
class Intent:
    """The meaning of a set of records."""

    drained_links: frozenset[int] = frozenset()
    drained_sites: frozenset[int] = frozenset()  # the routers of both kinds of drain
    frozen_slices: frozenset[int] = frozenset()
    selections: tuple[LoadedDeployments, ...] = ()  # by slice; empty before the first migration
    share_mode: ShareMode | None = None  # None for that of the cluster's settings
    # The drains that a router follows at once, even if its plan predates them.
    enforced_links: frozenset[int] = frozenset()
    enforced_routers: frozenset[int] = frozenset()
    policed_id: str = ""  # empty before the first migration
    withdrawn_routers: frozenset[int] = frozenset()  # those of kind ROUTER_DRAIN

    @property
    def stranded_routers(self) -> frozenset[int]:
        """Only link state shows which routers depend on a withdrawn sibling."""
        return frozenset()

    @classmethod
    def from_records(cls, records: Iterable[IntentRecord]) -> "Intent":
        latest = select_latest(records)

        def select_targets(kind: IntentKind) -> frozenset[int]:
            return frozenset(
                key.target for key, record in latest.items() if key.kind is kind and record.is_set
            )

        def select_enforced(kind: IntentKind) -> frozenset[int]:
            targets = select_targets(kind)
            return frozenset(e for e in targets if latest[IntentKey(kind, e)].version.step < 0)

        holds = (e for e in latest.values() if e.key.kind is IntentKind.DRAIN_NAME and e.is_set)
        yielding_steps = {-each.version.step for each in holds if each.version.step > 0}
        held_links = (
            key.target
            for key, record in latest.items()
            if key.kind is IntentKind.LINK_DRAIN and record.version.step in yielding_steps
        )
        return cls(
            select_targets(IntentKind.LINK_DRAIN).union(held_links),
            select_targets(IntentKind.SITE_DRAIN) | select_targets(IntentKind.ROUTER_DRAIN),
            select_targets(IntentKind.FREEZE),
            latest[DEPLOYMENT_KEY].selections if DEPLOYMENT_KEY in latest else (),
            latest[SHARE_MODE_KEY].share_mode if SHARE_MODE_KEY in latest else None,
            select_enforced(IntentKind.LINK_DRAIN),
            select_enforced(IntentKind.SITE_DRAIN) | select_enforced(IntentKind.ROUTER_DRAIN),
            latest[DEPLOYMENT_KEY].policed_id if DEPLOYMENT_KEY in latest else "",
            select_targets(IntentKind.ROUTER_DRAIN),
        )


@dataclass(frozen=True)
class CommandOrigin:
    """Who ran a command and why, as its client states. Routers log it, but do not flood it."""

    command_id: int  # random; equal in all writes of one command
    user: str
    command: str
    reason: str

    @property
    def is_valid(self) -> bool:
        return max(map(len, (self.user, self.command, self.reason))) <= MAX_ORIGIN_TEXT_LENGTH


@dataclass(frozen=True)
class IntentWrite:
    """An operator's request to store ``records``. Without any, it only asks for the state."""

    records: tuple[IntentRecord, ...] = ()
    # A record that needs a ballot must echo the router's nonce, so that a delayed write cannot
    # reach a restored store, which has forgotten later ballots.
    boot_nonce: int = 0
    required_deployment_id: str = ""  # the write is refused unless the router can load this one
    origin: CommandOrigin | None = None  # None from version 0.5.0


@dataclass(frozen=True)
class OperationalState:
    """What an operator's commands read from one router."""

    selection: LoadedDeployments  # in force
    has_foreign_lease: bool  # it forwards by a plan of a deployment that is not its active one
    avoided_links: frozenset[int]  # the drained links that its policies leave out
    transit_sites: frozenset[int]  # the sites that its policies can send traffic through
    records: tuple[IntentRecord, ...] = ()  # on disk
    boot_nonce: int = 0
    live_neighbours: frozenset[int] = frozenset()  # those whose traffic it accepts
    share_mode: ShareMode = ShareMode.STATIC  # in force
    software_version: str = ""
    lacks_plan: bool = False  # no plan is in force
    turn_age_s: float = 0.0  # at least this long, ``records`` has had its record of the turn
    # Those of ``transit_sites`` that get only traffic from or to their own site.
    local_routers: frozenset[int] = frozenset()


def find_turn(records: Iterable[IntentRecord]) -> IntentRecord | None:
    return next((each for each in records if each.key == TURN_KEY), None)


def has_later_turn(records: Iterable[IntentRecord], turn: IntentRecord) -> bool:
    return any(each.key == TURN_KEY and each.version[:2] > turn.version[:2] for each in records)


def keep_enforcement(
    records: Iterable[IntentRecord], stored_records: Iterable[IntentRecord]
) -> list[IntentRecord]:
    """A drain that repeats a stored, enforced one is enforced too."""
    steps = {e.key: -e.version.step for e in stored_records if e.is_set and e.version.step < 0}
    return [
        each.mark_enforced() if each.is_set and each.version.step == steps.get(each.key) else each
        for each in records
    ]


def select_latest(records: Iterable[IntentRecord]) -> dict[IntentKey, IntentRecord]:
    latest: dict[IntentKey, IntentRecord] = {}
    for record in records:
        current = latest.setdefault(record.key, record)
        if current is not record and current < record:
            latest[record.key] = record
    return latest
