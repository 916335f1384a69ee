"""Lets routers on safe plans use the allowance of a sibling that is out of service. No I/O.

A controller would move that allowance. Without one, each remaining sibling is an *heir*, and floods
a *claim* that names the absent routers. While a router knows the claim and can reach its heir, it
holds at most its safe allowance, and only ``RESIDUAL_FRACTION`` of that if the claim names it.

The heir uses its part only while the claim is *confirmed*: each router of the slice has accepted
it, or lies behind bundles that a router which echoes the claim advertises as down. A router with a
plan in force accepts none. So the safe allowances bound the slice, whatever a controller has sent.
No named router is an heir, so the heirs' equal parts of an allowance sum to at most all of it.

Flooding preserves order. After a heal, a router therefore learns of the claim before it learns of
the bundle, and the heir learns that the router has not accepted it. The states of an heir::

    idle --a sibling has been out of service for the delay--> request --confirmed--> claim
    claim --unconfirmed for the timeout--> request
    request, claim --other absent routers, a plan, a migration or a resynchronization--> idle

A *request* names no router and limits none, so a slice whose controller works is not disturbed.
See journal/sibling-inheritance.md.
"""

import math
from collections.abc import Callable
from dataclasses import replace
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np

from geltrun.model.codec import decode_value, encode_value
from geltrun.model.deployment import RouterConfig
from geltrun.model.ingress import find_routers_with_exit
from geltrun.model.link_state import LinkState, LinkStateDatabase
from geltrun.model.messages import ShareRecord
from geltrun.model.plan import Allowance, ForwardingKind
from geltrun.model.topology import Topology
from geltrun.router.shares.flooded import RecordKind
from geltrun.router.shares.timing import FLOODING_BOUND_S

# An absent router keeps this part of its allowance, for traffic that returns before the claim ends.
RESIDUAL_FRACTION = 0.01
# The traffic has moved by then, and the routers behind a cut have heard of it.
REQUEST_DELAY_S = FLOODING_BOUND_S
CONFIRMATION_TIMEOUT_S = 3 * FLOODING_BOUND_S
# A router withdraws its acceptance this long before it ignores an heir that it cannot reach.
RELEASE_DELAY_S = 2 * FLOODING_BOUND_S


class Inheritance(NamedTuple):
    is_limited: bool = False  # to the safe allowance
    is_claimed: bool = False  # the router itself is absent
    absent_routers: tuple[int, ...] = ()  # those from which it inherits

    def compute_allowance(self, safe_allowance: Allowance, config: RouterConfig) -> Allowance:
        """Return what replaces ``safe_allowance``."""
        if self.is_claimed:
            return Allowance(safe_allowance.arc, RESIDUAL_FRACTION * safe_allowance.fraction)
        if not self.absent_routers:
            return safe_allowance
        rows = [config.sibling_fractions[router] for router in self.absent_routers]
        heir_count = 1 + len(config.sibling_fractions) - len(rows)
        fraction = np.sum(rows, axis=0, dtype=float) * (1 - RESIDUAL_FRACTION) / heir_count
        return Allowance(safe_allowance.arc, safe_allowance.fraction + fraction)


NO_INHERITANCE = Inheritance()


def find_absent_routers(
    config: RouterConfig, topology: Topology, link_state: LinkState
) -> tuple[int, ...]:
    """Return the siblings to inherit from: none in a migration, or if the router has no traffic."""
    if config.other or not config.sibling_fractions:
        return ()
    site = topology.router_site.item(config.router)
    routers = find_routers_with_exit(
        topology, site, link_state.down_links, link_state.withdrawn_routers
    )
    is_in_service = config.router in routers
    return tuple(sorted(config.sibling_fractions.keys() - routers)) if is_in_service else ()


class SiblingClaims:
    """Call ``advance`` after each change of the database, and at ``next_deadline_s``."""

    def __init__(
        self, router: int, database: LinkStateDatabase, flood: Callable[[list[ShareRecord]], None]
    ) -> None:
        self._router, self._database, self._flood = router, database, flood
        self.inheritance = NO_INHERITANCE
        self.next_deadline_s = math.inf
        self._unreachable_since_s: dict[int, float] = {}  # by heir
        self._absent_routers: tuple[int, ...] = ()
        self._claim: ShareRecord | None = None  # the request or claim for those
        self._waiting_since_s = math.inf  # for the request, or for the claim's confirmation

    def advance(
        self, config: RouterConfig, kind: ForwardingKind, admits_traffic: bool, now_s: float
    ) -> None:
        self.next_deadline_s = math.inf
        claimed_routers, claim_ids = self._follow_claims(config, now_s)
        claim_ids = () if kind is ForwardingKind.PLAN else claim_ids
        if claim_ids != self._get_accepted_ids(self._router):
            self._flood_record(RecordKind.ACCEPTANCE, encode_value(claim_ids), now_s)
        is_claimed = self._router in claimed_routers
        is_heir = kind is ForwardingKind.SAFE and admits_traffic and not is_claimed
        topology, link_state = self._database.topology, self._database.link_state
        absent_routers = find_absent_routers(config, topology, link_state) if is_heir else ()
        is_confirmed = self._advance_own_claim(config, absent_routers, now_s)
        self.inheritance = Inheritance(
            bool(claimed_routers), is_claimed, absent_routers if is_confirmed else ()
        )

    def _follow_claims(
        self, config: RouterConfig, now_s: float
    ) -> tuple[set[int], tuple[int, ...]]:
        """Return the routers that other heirs of the slice name, and the IDs to accept."""
        claimed_routers, claim_ids = set[int](), list[int]()
        previous, self._unreachable_since_s = self._unreachable_since_s, {}
        for heir, claim in self._database.claims.items():
            if heir == self._router or heir not in _list_members(config):
                continue
            if self._database.find_reachable_routers(self._router)[heir]:
                claim_ids.append(claim.claim_id)
            else:  # The minimum bounds the delay after a backward step of the clock.
                self._unreachable_since_s[heir] = since_s = min(previous.get(heir, now_s), now_s)
                if self._has_elapsed(since_s + RELEASE_DELAY_S, now_s):
                    continue
            claimed_routers.update(_decode_integers(claim.payload))
        return claimed_routers, tuple(sorted(claim_ids))

    def _advance_own_claim(
        self, config: RouterConfig, absent_routers: tuple[int, ...], now_s: float
    ) -> bool:
        """Return whether a claim of ``absent_routers`` is confirmed."""
        claim = self._database.claims.get(self._router)
        if absent_routers != self._absent_routers or claim != self._claim:
            self._absent_routers, self._claim, self._waiting_since_s = absent_routers, None, now_s
            if claim:
                self._flood_record(RecordKind.CLAIM, b"", now_s)
        if not absent_routers:
            return False
        self._waiting_since_s = since_s = min(self._waiting_since_s, now_s)
        if self._claim is None:
            if self._has_elapsed(since_s + REQUEST_DELAY_S, now_s):
                self._flood_claim((), now_s)
        elif not _decode_integers(self._claim.payload):
            if self._is_confirmed(config, self._claim):
                self._flood_claim(absent_routers, now_s)
        elif self._is_confirmed(config, self._claim):
            self._waiting_since_s = math.inf
            return True
        elif self._has_elapsed(since_s + CONFIRMATION_TIMEOUT_S, now_s):
            self._flood_claim((), now_s)
        return False

    def _is_confirmed(self, config: RouterConfig, claim: ShareRecord) -> bool:
        database, claim_id = self._database, claim.claim_id
        routers = [
            router
            for router in _list_members(config)
            if router != self._router and claim_id not in self._get_accepted_ids(router)
        ]
        if not routers or database.find_reachable_routers(self._router)[routers].any():
            return not routers
        # A router without the echo may lack the claim, and its heal may be in flight.
        ignored_origins = [
            router
            for router in range(database.topology.router_count)
            if claim_id not in database.get_link_advertisement(router).generation_ids
        ]
        down_links = database.get_links_reported_down(ignored_origins)
        is_live = database.topology.find_connecting_arcs(down_links)
        return not database.topology.find_reachable_routers([self._router], is_live)[routers].any()

    def _has_elapsed(self, deadline_s: float, now_s: float) -> bool:
        """If not, also set a timer."""
        if now_s < deadline_s:
            self.next_deadline_s = min(self.next_deadline_s, deadline_s)
        return now_s >= deadline_s

    def _get_accepted_ids(self, router: int) -> tuple[int, ...]:
        return _decode_integers(self._get_record(router, RecordKind.ACCEPTANCE).payload)

    def _get_record(self, router: int, kind: RecordKind) -> ShareRecord:
        default = ShareRecord(router, int(kind), 0, b"")
        return self._database.share_records.get(default.key, default)

    def _flood_claim(self, routers: tuple[int, ...], now_s: float) -> None:
        """The next step echoes and checks it."""
        self._claim = self._flood_record(RecordKind.CLAIM, encode_value(routers), now_s)
        self._waiting_since_s = self.next_deadline_s = now_s

    def _flood_record(self, kind: RecordKind, payload: bytes, now_s: float) -> ShareRecord:
        """With the clock in it, the sequence also exceeds those that only others remember."""
        known = self._get_record(self._router, kind)
        sequence = max(known.sequence + 1, int(1000 * now_s))
        self._flood([record := replace(known, sequence=sequence, payload=payload)])
        return record


@lru_cache(maxsize=1)
def _list_members(config: RouterConfig) -> list[int]:
    return config.network.find_slice_routers(config.slice_index)


@lru_cache(maxsize=1024)
def _decode_integers(payload: bytes) -> tuple[int, ...]:
    """An empty or malformed payload has none."""
    try:
        return decode_value(payload, tuple[int, ...])
    except msgspec.DecodeError:
        return ()
