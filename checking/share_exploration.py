"""Exhaustive check of loans: one arc, its real owner, three real headends and both slices' relays.

The network is arbitrary: any grant ever issued can reach any headend at any time. The owner's relay
may also misdirect or alter the records of the other slice. Each node's clock is at one end of the
tolerated error, and moves to the other end when the node restarts. A restarted headend gets a copy
of its slice's grants, or as a relay challenges the owner.
"""

import copy
import math
import pickle
import re
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np
from msgspec import structs

from checking.relay_bugs import RELAY_BUGS, RelayBug
from geltrun.model.deployment import Network
from geltrun.model.link_state import LinkState
from geltrun.model.shares import (
    SHARE_UNIT_COUNT,
    GrantRequest,
    MemberReport,
    PackedArray,
    Records,
    RelayUpdate,
)
from geltrun.model.topology import Topology
from geltrun.router.shares.grants import HeldGrants
from geltrun.router.shares.owner import ShareOwner
from geltrun.router.shares.relay_tables import RelayTables
from geltrun.router.shares.resets import ResetHistory
from geltrun.router.shares.timing import ShareTiming
from geltrun.router.shares.view import ShareConfig, build_view

CLOCK_ERROR_S = 1.0
TIMING = ShareTiming(reading_interval_s=10.0, lease_s=40.0, clock_margin_s=2.25 * CLOCK_ERROR_S)
ISSUE_DURATION_S = 2.0**-10
OWNER = (
    -1
)  # the index of the owner's clock. It runs on router 0, but restarts apart from its headend
SITE_SLICE = np.array([0, 1, 1])
_ENDS = np.array([[0, 1], [1, 2]])
_TOPOLOGY = Topology(("a", "b", "c"), *np.zeros((2, 3)), *_ENDS, *np.ones((2, 2)))
_NETWORK, _SHARE = Network(_TOPOLOGY, 2, SITE_SLICE, 2, 2), np.full((2, 4), 0.5)
CONFIGS = [
    ShareConfig(_NETWORK, *each, _SHARE[0], _SHARE, _SHARE, _SHARE[None], np.ones(3, int))
    for each in enumerate(SITE_SLICE)
]
VIEW = build_view(CONFIGS[0], LinkState())


@dataclass(frozen=True, eq=False)
class State:
    now_s: float
    owner: ShareOwner
    headends: tuple[HeldGrants, ...]  # by router
    acknowledged_s: tuple[np.ndarray, ...]  # by router, in its last report
    clock_offsets_s: tuple[float, ...]  # by router, and last the owner's
    resets: tuple[ResetHistory, ...]  # likewise. A reset ends no loan
    grants: tuple[Records, ...] = ()
    requests: tuple[GrantRequest | None, ...] = (None,) * 3  # by router, after its last restart
    revoked_until_s: float = -math.inf  # heard by all headends, as after the flooding bound

    def build_key(self) -> bytes:
        headends = [(each._time_s[:, 0], each._share_units[0]) for each in self.headends]
        reservations = vars(self.owner.reservations), self.owner._challenge_s
        return pickle.dumps(vars(self) | {"owner": reservations, "headends": headends})

    def compute_held_total(self) -> float:
        until_s = self.revoked_until_s
        owner_slice_share, *shares = (
            headend.compute_units(self.now_s + offset_s, until_s, until_s)[0][0] / SHARE_UNIT_COUNT
            for headend, offset_s in zip(self.headends, self.clock_offsets_s, strict=False)
        )
        return owner_slice_share + max(shares)


def explore_transfers(max_depth: int, pattern: str = "") -> tuple[int, tuple[str, ...] | None]:
    """Return the number of states, and the shortest actions that exceed the capacity, if any.

    Only the actions whose names match ``pattern`` are taken.
    """
    frontier: list[tuple[State, tuple[str, ...]]] = [
        (_build_initial_state(offsets), ()) for offsets in [(1, -1, -1, 1), (1, -1, -1, -1)]
    ]
    visited: set[int] = set()
    for _ in range(max_depth):
        states, frontier = frontier, []
        for state, actions in states:
            for action, successor in _list_successors(state):
                if not re.search(pattern, action):
                    continue
                if successor.compute_held_total() > 1:
                    return len(visited), (*actions, action)
                if (key := hash(successor.build_key())) not in visited:
                    visited.add(key)
                    frontier.append((successor, (*actions, action)))
    return len(visited), None


def _build_initial_state(offsets: tuple[int, ...]) -> State:
    """Slice 1 has just borrowed all that slice 0 can lend. An earlier grant is still in transit."""
    headends = tuple(HeldGrants(config, TIMING, 0.0) for config in CONFIGS)
    owner = ShareOwner(CONFIGS[0], TIMING, 0.0, is_first_start=True)
    acknowledged_s = tuple(headend.renew_leases(0.0) for headend in headends)
    offsets_s = tuple(CLOCK_ERROR_S * sign for sign in offsets)
    resets = tuple(ResetHistory(index, CLOCK_ERROR_S) for index in range(len(offsets)))
    state = State(2.0, owner, headends, acknowledged_s, offsets_s, resets)
    for slice_index in 0, 1, 1:
        state = _issue_grant(state, slice_index, list)
        for router in range(len(headends)):
            state = _report_grant(_deliver_grant(state, state.grants[-1], router, list), router)
    return replace(state, grants=state.grants[::2])


def _list_successors(state: State) -> Iterator[tuple[str, State]]:
    for index in 0, 1:
        yield f"issue for slice {index}", _issue_grant(state, index, list)
    yield "issue, forged", _issue_grant(state, 0, RELAY_BUGS["forges others' acknowledgments"])
    for routers in (0,), (1,), (1, 2):
        for number, grant in enumerate(state.grants):
            successor = state
            for router in routers:
                successor = _report_grant(_deliver_grant(successor, grant, router, list), router)
            yield f"deliver {number} to {routers}, and report", successor
    for name in "forwards another slice's grants", "raises grants":
        yield name, _deliver_grant(state, state.grants[-1], 1, RELAY_BUGS[name])
    for index in 0, 1, 2, OWNER:
        yield f"restart node {index}", _restart_node(state, index)
    for router, source in (1, 2), (2, 1):
        if state.headends[router].is_on_floor[0]:
            yield f"copy from {source} to {router}", _copy_grants(state, source, router)
    until_s = max(headend._time_s[-1, 0] for headend in state.headends)
    if until_s > state.revoked_until_s:
        yield "revoke", replace(state, revoked_until_s=until_s)
    for delay_s in 2 * TIMING.clock_margin_s, TIMING.lease_s - 5, TIMING.lease_s:
        yield f"wait {delay_s} s", replace(state, now_s=state.now_s + delay_s)


def _relay_records(state: State, grants: Records, router: int, bug: RelayBug) -> RelayUpdate:
    """Return the update to ``router``. New relays are the worst case: they remember nothing."""
    relays = {router: RelayTables(CONFIGS[router]) for router in VIEW.relays.values()}
    no_grants = structs.replace(grants, time_s=np.full_like(grants.time_s, -math.inf))
    for sender, acknowledged_s in enumerate(state.acknowledged_s):
        fields = no_grants if sender else grants, PackedArray.from_array(acknowledged_s), False
        report = MemberReport(sender, state.now_s, None, *fields)
        relays[VIEW.relays[SITE_SLICE[sender]]].merge_member_report(report, math.inf)
    for sender, relay in relays.items():
        challenge_s = state.headends[sender].get_challenges(VIEW.is_reachable)
        reports = relay.build_reports(VIEW, 0 * _SHARE[0], state.now_s, challenge_s)
        for receiver, report in reports if sender else bug(reports):
            relays[receiver].merge_relay_report(SITE_SLICE[sender], report, math.inf)
    relay = relays[VIEW.relays[SITE_SLICE[router]]]
    return dict(bug(relay.build_updates(VIEW, None, state.now_s)))[router]


def _issue_grant(state: State, slice_index: int, bug: RelayBug) -> State:
    now_s = state.now_s + ISSUE_DURATION_S
    clock_s = now_s + state.clock_offsets_s[OWNER]
    owner = copy.copy(state.owner)
    owner.reservations = copy.deepcopy(owner.reservations)
    update = _relay_records(replace(state, now_s=clock_s), owner.build_grants(0), 0, bug)
    owner.receive_update(
        structs.replace(update, claim=np.eye(2)[None, :, [slice_index]]), VIEW, clock_s
    )
    owner.issue_grant(VIEW, -math.inf, clock_s)
    grants = owner.build_grants(0)
    return replace(state, now_s=now_s, owner=owner, grants=(*state.grants, grants))


def _change_headend(state: State, router: int) -> tuple[State, HeldGrants, float]:
    """Return a state with a copy of the headend, that copy, and its clock."""
    headend = copy.copy(state.headends[router])
    headend._time_s, headend.heard_at_s = headend._time_s.copy(), math.inf
    state = replace(state, headends=_replace_item(state.headends, router, headend))
    return state, headend, state.now_s + state.clock_offsets_s[router]


def _deliver_grant(state: State, grants: Records, router: int, bug: RelayBug) -> State:
    state, headend, clock_s = _change_headend(state, router)
    grants = _relay_records(state, grants, router, bug).grants
    headend.merge_grants(grants, [0], VIEW.is_reachable, clock_s)
    return state


def _copy_grants(state: State, source: int, router: int) -> State:
    request, source_clock_s = state.requests[router], state.now_s + state.clock_offsets_s[source]
    grant_copy = state.headends[source].build_copy((request,), VIEW.is_reachable, source_clock_s)
    state, headend, _ = _change_headend(state, router)
    headend.merge_copy(grant_copy, request)
    return _report_grant(state, router)


def _report_grant(state: State, router: int) -> State:
    state, headend, clock_s = _change_headend(state, router)
    acknowledged_s = _replace_item(state.acknowledged_s, router, headend.renew_leases(clock_s))
    return replace(state, acknowledged_s=acknowledged_s)


def _restart_node(state: State, index: int) -> State:
    offsets_s = list(state.clock_offsets_s)
    offsets_s[index] *= -1
    state, clock_s = (
        replace(state, clock_offsets_s=tuple(offsets_s)),
        state.now_s + offsets_s[index],
    )
    resets = copy.deepcopy(state.resets)
    resets[index].start_reset(clock_s, is_dynamic=True)
    state = replace(state, resets=resets)
    if index == OWNER:
        time_s = resets[OWNER].own_reset.time_s
        return replace(state, owner=ShareOwner(CONFIGS[0], TIMING, time_s, is_first_start=False))
    headend = HeldGrants(CONFIGS[index], TIMING, -math.inf)
    request = GrantRequest(index, clock_s, headend.start_floor(VIEW.is_reachable, clock_s), ())
    state = replace(state, requests=_replace_item(state.requests, index, request))
    state = replace(state, headends=_replace_item(state.headends, index, headend))
    return _report_grant(state, index)


def _replace_item(items: tuple, index: int, item: object) -> tuple:
    return (*items[:index], item, *items[index + 1 :])
