"""Lets routers use the allowance of a sibling that is out of service. No I/O.

A controller would move that allowance. Without one, each remaining sibling is an *heir*, and floods
a *claim* that names the absent routers. While a router knows the claim and can reach its heir, it
holds at most its safe allowance, and only ``RESIDUAL_FRACTION`` of that if the claim names it.

The heir uses its part only while the claim is *confirmed*: each router of the slice has accepted
it, or lies behind bundles that a router which echoes the claim advertises as down. A router with a
plan in force accepts none. So the safe allowances bound the slice, whatever a controller has sent.
No named router is an heir, so the heirs' equal parts of an allowance sum to at most all of it.

Flooding preserves order. After a heal, a router therefore learns of the claim before it learns of
the bundle, and the heir learns that the router has not accepted it. A device whose agent has
stopped learns nothing, so a heal also awaits the named routers' echoes. The states of an heir::

    idle --a sibling has been out of service for the delay--> request --confirmed--> claim
    claim --refused by a reachable router for the timeout--> request
    request, claim --other absent routers, a plan, a migration or a resynchronization--> idle

A *request* names no router and limits none, so a slice whose controller works is not disturbed.

An heir with a plan in force does not know what its failed sibling held. Its *plan claim* names all
routers of the slice that it cannot reach, and limits those as above. Every other one accepts it
with a *declaration* of its plan's allowance, and holds at most that, whatever plan it gets, while
it knows a plan claim. So the remainder of the share is free, whatever a controller has sent. Heirs
have accepted each other's claims, so each divides its remainder by at least their number. No router
takes part once a controller has fenced it or sent it a plan since the failure.

A plan claim also follows traffic that has moved between two reachable siblings: after a drain, or
in a handover that its controller has not finished. The router that the traffic has left then
declares less than its plan's allowance. No declaration changes while a plan claim relies on it. A
router that needs another one accepts nothing, until the heirs have withdrawn their claims.

See journal/sibling-inheritance.md.
"""

import math
from collections.abc import Callable, Collection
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
from geltrun.model.plan import Allowance, ForwardingKind, Plan, Routing
from geltrun.model.topology import Topology
from geltrun.router.declarations import (
    Declaration,
    declare_allowance,
    decode_declaration,
    divide_remainder,
)
from geltrun.router.lease import RouterRecord
from geltrun.router.liveness import MAX_HOLD_TIME_S
from geltrun.router.shares.flooded import RecordKind
from geltrun.router.shares.timing import FLOODING_BOUND_S

# An absent router keeps this part of its allowance, for traffic that returns before the claim ends.
RESIDUAL_FRACTION = 0.01
# The traffic has moved by then, and the routers behind a cut have heard of it.
REQUEST_DELAY_S = FLOODING_BOUND_S
CONFIRMATION_TIMEOUT_S = 3 * FLOODING_BOUND_S
# A router withdraws its acceptance this long before it ignores an heir that it cannot reach.
RELEASE_DELAY_S = 2 * FLOODING_BOUND_S
# An heir that is paused or has a slow device can miss a whole cut, and still use its part at the
# heal. By this time its device has followed the cut, or its neighbours have blocked its links.
CUT_RELEASE_DELAY_S = MAX_HOLD_TIME_S
# A working controller has fenced the routers by then, to revoke the failed one.
PLAN_REQUEST_DELAY_S = 4 * FLOODING_BOUND_S
# By then it has ended a handover, or sent the plan for a drain, which waits up to 5 s for loans.
MOVE_REQUEST_DELAY_S = 2 * PLAN_REQUEST_DELAY_S

# Version 0.6.0 reads these as a request and as a claim. It declares nothing, so it confirms no plan
# request, and a plan claim limits it only if the claim names it.
_PLAN_REQUEST, _PLAN_CLAIM_MARK = encode_value("plan"), -1


class Inheritance(NamedTuple):
    is_limited: bool = False  # to the safe allowance
    is_claimed: bool = False  # the router itself is absent
    absent_routers: tuple[int, ...] = ()  # those whose safe allowances it inherits
    declaration: Declaration = ()  # it limits every allowance
    inherited_part: bytes = b""  # float64[arc], of the share; under a confirmed plan claim

    def apply_declaration(self, routing: Routing, config: RouterConfig) -> Routing:
        """Return what replaces ``routing``, in any lease state."""
        if not self.declaration:
            return routing
        share = config.share
        fraction = share * decode_declaration(self.declaration, len(share))
        fraction = np.minimum(fraction, routing.allowance.to_dense(len(share)))
        if self.inherited_part:
            fraction += share * np.frombuffer(self.inherited_part)
        return Routing(routing.policies, Allowance.from_dense(fraction))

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
    config: RouterConfig,
    topology: Topology,
    link_state: LinkState,
    unreachable_routers: Collection[int] = (),
) -> tuple[int, ...]:
    """Return the siblings to inherit from: none in a migration, or if the router has no traffic.

    Link state still shows the link between two routers that have failed together as up.
    """
    if config.other or not config.sibling_fractions:
        return ()
    site = topology.router_site.item(config.router)
    closed_routers = link_state.withdrawn_routers.union(unreachable_routers)
    routers = find_routers_with_exit(topology, site, link_state.down_links, closed_routers)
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
        self._reached_claim_ids: set[int] = set()  # known while their heirs were reachable
        self._named: tuple[int, ...] = ()  # the payload of its claim
        self._request_delay_s = REQUEST_DELAY_S  # for that
        self._claim: ShareRecord | None = None  # the request or claim for that
        self._request_id = 0  # of the request before that claim
        self._waiting_since_s = math.inf  # for the request, or for a refusal of the claim to end
        self._progress: tuple[int, int] | None = None  # the record's election ID and version
        self._controlled_at_s = -math.inf  # when those last changed
        self._failed_siblings: set[int] = set()
        self._failed_at_s: dict[int, float] = {}  # by heir with a plan; when its sibling failed
        self._drained_routers: frozenset[int] | None = None  # until the first step
        self._unplanned_drains: set[int] = set()  # siblings drained since the last fence or plan

    def advance(
        self,
        config: RouterConfig,
        record: RouterRecord,
        admits_traffic: bool,
        is_starting: bool,
        now_s: float,
    ) -> None:
        self.next_deadline_s, kind = math.inf, record.get_lease_state(now_s)[0]
        if (progress := (record.election_id, record.version)) != (self._progress or progress):
            self._controlled_at_s, self._unplanned_drains = now_s, set()
            if self._named[:1] == (_PLAN_CLAIM_MARK,):
                self._advance_own_claim(config, (), now_s)
        self._progress, claims = progress, self._follow_claims(config, is_starting, now_s)
        names = [_decode_integers(claim.payload) for claim in claims]
        is_claimed = any(self._router in each for each in names)
        is_limited = is_claimed or any(each and each[0] != _PLAN_CLAIM_MARK for each in names)
        plan = record.plan if kind is ForwardingKind.PLAN and not config.other else None
        plan = plan if plan and plan.deployment_id == config.deployment_id else None
        self._follow_failures(config, claims, now_s)
        self._follow_drains(config, now_s)
        needed = self._compute_declaration(config, plan, claims) if plan and claims else ()
        declared = self._get_acceptance(self._router).declaration
        if is_outdated := bool(needed and declared and needed != declared):
            plan = None
        named: tuple[int, ...] = ()
        if kind is ForwardingKind.SAFE and admits_traffic and not is_claimed:
            named, self._request_delay_s = self._find_absent_routers(config), REQUEST_DELAY_S
        elif plan and admits_traffic and not is_limited:
            has_failure = self._is_uncontrolled(self._router)
            self._request_delay_s = PLAN_REQUEST_DELAY_S if has_failure else MOVE_REQUEST_DELAY_S
            if has_failure or self._has_gained_traffic(config, plan):
                named = self._build_plan_claim(config)
        is_confirmed = self._advance_own_claim(config, named, now_s)
        declaration = self._accept_claims(config, claims, kind, plan, now_s)
        if is_outdated and not declaration:  # The next step accepts the requests.
            self.next_deadline_s = now_s
        self.inheritance = Inheritance(is_limited, is_claimed, declaration=declaration)
        if is_confirmed and named[0] == _PLAN_CLAIM_MARK:
            part = self._compute_inherited_part(config, claims)
            self.inheritance = self.inheritance._replace(inherited_part=part)
        elif is_confirmed:
            self.inheritance = self.inheritance._replace(absent_routers=named)

    def _follow_failures(
        self, config: RouterConfig, claims: list[ShareRecord], now_s: float
    ) -> None:
        """Date the failure behind each plan claim or request, and that of its own siblings."""
        previous, siblings = self._failed_at_s, self._find_unreachable_siblings(config)
        # The request's delay is rounded down, for the time that flooding has taken.
        failed_at_s = now_s - PLAN_REQUEST_DELAY_S + FLOODING_BOUND_S
        heirs = [claim.origin for claim in claims if _is_for_plans(claim)]
        self._failed_at_s = {heir: previous.get(heir, failed_at_s) for heir in heirs}
        if siblings and not self._find_absent_routers(config):
            siblings = set()
        if siblings:
            is_new = not siblings <= self._failed_siblings
            self._failed_at_s[self._router] = now_s if is_new else previous[self._router]
        self._failed_siblings = siblings

    def _follow_drains(self, config: RouterConfig, now_s: float) -> None:
        """A stored drain counts only if the router's previous process has left a plan claim."""
        routers = self._database.link_state.withdrawn_routers
        previous = routers if self._drained_routers is None else self._drained_routers
        self._drained_routers, claim = routers, self._database.claims.get(self._router)
        if claim and claim != self._claim and _is_for_plans(claim):
            previous = frozenset()
        if routers == previous:
            return
        self._unplanned_drains |= config.sibling_fractions.keys() & routers - previous
        self._unplanned_drains &= routers
        has_undrain = not (previous - routers).isdisjoint(_list_members(config))
        if has_undrain and self._claim and _is_plan_claim(self._claim):
            self._flood_claim(_PLAN_REQUEST, now_s)  # That router needs a new declaration.

    def _has_gained_traffic(self, config: RouterConfig, plan: Plan) -> bool:
        """Return whether traffic has moved here from a sibling, and ``plan`` predates that.

        The controller of a frozen slice sends no plan for a drain, although it runs.
        """
        if _is_growing(plan):
            return self._router not in self._database.link_state.withdrawn_routers
        is_frozen = config.slice_index in self._database.intent.frozen_slices
        return bool(self._unplanned_drains and not is_frozen and self._find_absent_routers(config))

    def _compute_declaration(
        self, config: RouterConfig, plan: Plan, claims: list[ShareRecord]
    ) -> Declaration:
        heirs = {claim.origin for claim in claims if _is_for_plans(claim)}
        has_heir = not heirs.isdisjoint(config.sibling_fractions)
        is_drained = self._router in self._database.link_state.withdrawn_routers
        return _declare_plan(plan, config, has_heir, is_drained)

    def _find_unreachable_siblings(self, config: RouterConfig) -> set[int]:
        if config.other or not (config.sibling_fractions and self._database.link_state.down_links):
            return set()
        is_reachable = self._database.find_reachable_routers(self._router)
        return {router for router in config.sibling_fractions if not is_reachable[router]}

    def _find_absent_routers(self, config: RouterConfig) -> tuple[int, ...]:
        database, routers = self._database, self._find_unreachable_siblings(config)
        return find_absent_routers(config, database.topology, database.link_state, routers)

    def _build_plan_claim(self, config: RouterConfig) -> tuple[int, ...]:
        """A minority makes none. It would stop most of its slice for a round trip at the heal."""
        is_reachable = self._database.find_reachable_routers(self._router)
        members = _list_members(config)
        routers = [router for router in members if not is_reachable[router]]
        return (_PLAN_CLAIM_MARK, *routers) if 2 * len(routers) <= len(members) else ()

    def _is_uncontrolled(self, heir: int) -> bool:
        """Return whether this router has had no fence or plan since ``heir`` lost a sibling."""
        return self._controlled_at_s < self._failed_at_s.get(heir, -math.inf)

    def _accept_claims(
        self,
        config: RouterConfig,
        claims: list[ShareRecord],
        kind: ForwardingKind,
        plan: Plan | None,
        now_s: float,
    ) -> Declaration:
        """Return its declaration. That is read from the database, and so outlasts a restart."""
        accepted_claims = [
            claim
            for claim in claims
            if claim.origin not in self._unreachable_since_s
            and (
                plan and self._is_uncontrolled(claim.origin)
                if _is_for_plans(claim)
                else kind is not ForwardingKind.PLAN
            )
        ]
        own_claims = [self._claim] if self._claim else []
        previous = self._get_acceptance(self._router)
        declaration = previous.declaration
        if not any(map(_is_plan_claim, claims + own_claims)):
            declaration = ()
        elif plan and not declaration and any(map(_is_plan_claim, accepted_claims + own_claims)):
            declaration = self._compute_declaration(config, plan, claims)
        claim_ids = sorted(claim.claim_id for claim in accepted_claims)
        if any(claim.payload == _PLAN_REQUEST for claim in accepted_claims):
            claim_ids.append(_PLAN_CLAIM_MARK)
        if (tuple(claim_ids), declaration) != previous:
            payload = encode_value((*claim_ids, *declaration))
            self._flood_record(RecordKind.ACCEPTANCE, payload, now_s)
        return declaration

    def _compute_inherited_part(self, config: RouterConfig, claims: list[ShareRecord]) -> bytes:
        payloads = {
            router: self._get_record(router, RecordKind.ACCEPTANCE).payload
            for router in _list_members(config)
            if router not in self._named
        }
        heirs = (e.origin for e in claims if _is_plan_claim(e) and e.origin in payloads)
        return _divide_remainder(
            payloads[self._router],
            tuple(payloads[heir] for heir in heirs),
            tuple(payloads.values()),
            len(config.share),
        )

    def _follow_claims(
        self, config: RouterConfig, is_starting: bool, now_s: float
    ) -> list[ShareRecord]:
        """Return the requests and claims of the slice's other heirs that bind this router."""
        claims = []
        previous, self._unreachable_since_s = self._unreachable_since_s, {}
        self._reached_claim_ids &= {claim.claim_id for claim in self._database.claims.values()}
        for heir, claim in self._database.claims.items():
            if heir == self._router or heir not in _list_members(config):
                continue
            if not self._database.find_reachable_routers(self._router)[heir]:
                # The minimum bounds the delay after a backward step of the clock.
                self._unreachable_since_s[heir] = since_s = min(previous.get(heir, now_s), now_s)
                if self._has_elapsed(since_s + self._compute_release_delay(claim), now_s):
                    continue
            elif not is_starting:  # It has yet to find its own links down.
                self._reached_claim_ids.add(claim.claim_id)
            claims.append(claim)
        return claims

    def _compute_release_delay(self, claim: ShareRecord) -> float:
        """No link of an isolated heir comes up before its device is current."""
        links = self._database.topology.find_router_links(claim.origin)
        is_isolated = self._database.link_state.down_links.issuperset(links)
        may_be_used = claim.claim_id in self._reached_claim_ids and not is_isolated
        return CUT_RELEASE_DELAY_S if may_be_used else RELEASE_DELAY_S

    def _advance_own_claim(
        self, config: RouterConfig, named: tuple[int, ...], now_s: float
    ) -> bool:
        """Return whether a claim with the payload ``named`` is confirmed."""
        claim = self._database.claims.get(self._router)
        if named != self._named or claim != self._claim:
            self._named, self._claim, self._waiting_since_s = named, None, now_s
            if claim:
                self._flood_record(RecordKind.CLAIM, b"", now_s)
        if not named:
            return False
        request = _PLAN_REQUEST if named[0] == _PLAN_CLAIM_MARK else encode_value(())
        self._waiting_since_s = since_s = min(self._waiting_since_s, now_s)
        if self._claim is None:
            if self._has_elapsed(since_s + self._request_delay_s, now_s):
                self._flood_claim(request, now_s)
        elif not _decode_integers(self._claim.payload):
            if self._is_confirmed(config, self._claim):
                self._request_id = self._claim.claim_id
                self._flood_claim(encode_value(named), now_s)
        elif self._is_confirmed(config, self._claim):
            self._waiting_since_s = math.inf
            return True
        elif not self._is_refused(config, self._claim):
            self._waiting_since_s = math.inf
        elif self._has_elapsed(since_s + CONFIRMATION_TIMEOUT_S, now_s):
            self._flood_claim(request, now_s)
        return False

    def _is_refused(self, config: RouterConfig, claim: ShareRecord) -> bool:
        """A router that still accepts the request has yet to answer. Its device may be slow."""
        is_reachable = self._database.find_reachable_routers(self._router)
        acceptances = (
            self._get_acceptance(router)
            for router in _list_members(config)
            if router != self._router and is_reachable[router]
        )
        return not all(e.confirms(claim) or self._request_id in e.claim_ids for e in acceptances)

    def _is_confirmed(self, config: RouterConfig, claim: ShareRecord) -> bool:
        database, claim_id = self._database, claim.claim_id
        routers = [
            router
            for router in _list_members(config)
            if router != self._router and not self._get_acceptance(router).confirms(claim)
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

    def _get_acceptance(self, router: int) -> "_Acceptance":
        return _decode_acceptance(self._get_record(router, RecordKind.ACCEPTANCE).payload)

    def _get_record(self, router: int, kind: RecordKind) -> ShareRecord:
        default = ShareRecord(router, int(kind), 0, b"")
        return self._database.share_records.get(default.key, default)

    def _flood_claim(self, payload: bytes, now_s: float) -> None:
        """The next step echoes and checks it."""
        self._claim = self._flood_record(RecordKind.CLAIM, payload, now_s)
        self._waiting_since_s = self.next_deadline_s = now_s

    def _flood_record(self, kind: RecordKind, payload: bytes, now_s: float) -> ShareRecord:
        """With the clock in it, the sequence also exceeds those that only others remember."""
        known = self._get_record(self._router, kind)
        sequence = max(known.sequence + 1, int(1000 * now_s))
        self._flood([record := replace(known, sequence=sequence, payload=payload)])
        return record


class _Acceptance(NamedTuple):
    claim_ids: tuple[int, ...]  # with _PLAN_CLAIM_MARK if one is of a plan request
    declaration: Declaration

    def confirms(self, claim: ShareRecord) -> bool:
        if claim.payload == _PLAN_REQUEST and _PLAN_CLAIM_MARK not in self.claim_ids:
            return False
        has_declaration = bool(self.declaration) or not _is_plan_claim(claim)
        return has_declaration and claim.claim_id in self.claim_ids


def list_claimed_routers(claim: ShareRecord) -> list[int]:
    return [router for router in _decode_integers(claim.payload) if router >= 0]


def _is_growing(plan: Plan) -> bool:
    """Return whether ``plan`` is that of a handover, for a router that gains allowance after it."""
    settled, held = plan.settled_allowance, plan.routing.allowance
    return bool(settled and settled.fraction.sum() > held.fraction.sum())


@lru_cache(maxsize=16)
def _declare_plan(
    plan: Plan, config: RouterConfig, has_heir: bool, is_drained: bool
) -> Declaration:
    """``has_heir`` means that a sibling has a plan claim or a request for one."""
    allowance = plan.routing.allowance
    if has_heir and is_drained:
        allowance = Allowance(allowance.arc, RESIDUAL_FRACTION * allowance.fraction)
    elif has_heir and plan.settled_allowance and not _is_growing(plan):
        allowance = allowance.compute_minimum(plan.settled_allowance)
    return declare_allowance(allowance, config.share)


def _is_plan_claim(claim: ShareRecord) -> bool:
    return _decode_integers(claim.payload)[:1] == (_PLAN_CLAIM_MARK,)


def _is_for_plans(claim: ShareRecord) -> bool:
    return claim.payload == _PLAN_REQUEST or _is_plan_claim(claim)


@lru_cache(maxsize=256)
def _decode_acceptance(payload: bytes) -> _Acceptance:
    values = _decode_integers(payload)
    return _Acceptance(tuple(e for e in values if e < 0), tuple(e for e in values if e >= 0))


@lru_cache(maxsize=16)
def _divide_remainder(
    own: bytes, other_heirs: tuple[bytes, ...], members: tuple[bytes, ...], arc_count: int
) -> bytes:
    """The arguments are payloads of acceptances. The named routers keep a residual allowance."""
    (declaration,), heirs, declarations = (
        [_decode_acceptance(payload).declaration for payload in payloads]
        for payloads in ((own,), other_heirs, members)
    )
    return divide_remainder(
        declaration, heirs, declarations, RESIDUAL_FRACTION, arc_count
    ).tobytes()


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
