"""Exhaustive check of the share transfer: one arc, its real owner, and two slices' grant tables.

The network is arbitrary: any grant ever issued can reach any headend at any time. Each node's clock
is at one end of the tolerated error, and moves to the other end when the node restarts.
"""

import copy
import math
import pickle
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np

from geltrun.model.shares import Grants, decode_granted_share
from geltrun.model.topology import Topology
from geltrun.router.shares.grants import GrantTable, quantize_shares
from geltrun.router.shares.owner import Grant, ShareOwner
from geltrun.router.shares.timing import ShareTiming

CLOCK_ERROR_S = 1.0
TIMING = ShareTiming(epoch_s=10.0, lease_s=40.0, clock_margin_s=2.25 * CLOCK_ERROR_S)
ISSUE_DURATION_S = 2.0**-10
TARGETS = np.array([[0.9], [0.1]]), np.array([[0.1], [0.9]])
TOPOLOGY = Topology(("a", "b"), *np.zeros((2, 2)), np.array([0]), np.array([1]), *np.ones((2, 1)))


@dataclass(frozen=True, eq=False)
class State:
    now_s: float
    owner: ShareOwner
    tables: tuple[GrantTable, ...]  # by slice
    clock_offsets_s: tuple[float, ...]  # by slice, and last the owner's
    grants: tuple[Grant, ...]
    acknowledged_at_s: tuple[float, ...]  # by slice, the highest that it ever reported

    def build_key(self) -> bytes:
        tables = [(table.required_at_s, table.issued_at_s[0]) for table in self.tables]
        grants = [
            (grant.issued_at_s, grant.revised_at_s, *grant.share.flat) for grant in self.grants
        ]
        values = self.now_s, tables, grants, self.clock_offsets_s, self.acknowledged_at_s
        return repr(values).encode() + pickle.dumps(self.owner)

    def compute_held_total(self) -> float:
        return sum(
            decode_granted_share(table.compute_leased_units(self.now_s + offset_s)[0], 1)[0]
            for table, offset_s in zip(self.tables, self.clock_offsets_s, strict=False)
        )


def explore_transfers(max_depth: int) -> tuple[int, tuple[str, ...] | None]:
    """Return the number of states, and the shortest actions that exceed the capacity, if any."""
    frontier: list[tuple[State, tuple[str, ...]]] = [
        (_build_initial_state(sign * CLOCK_ERROR_S), ()) for sign in (1, -1)
    ]
    visited: set[int] = set()
    for _ in range(max_depth):
        states, frontier = frontier, []
        for state, actions in states:
            for action, successor in _list_successors(state):
                if successor.compute_held_total() > 1:
                    return len(visited), (*actions, action)
                if (key := hash(successor.build_key())) not in visited:
                    visited.add(key)
                    frontier.append((successor, (*actions, action)))
    return len(visited), None


def _build_initial_state(owner_offset_s: float) -> State:
    grant = Grant(owner_offset_s, owner_offset_s, TARGETS[0])
    tables = tuple(GrantTable(TOPOLOGY, 1, TIMING) for _ in range(2))
    offsets_s = -owner_offset_s, -owner_offset_s, owner_offset_s
    state = State(0.0, ShareOwner(grant, TIMING), tables, offsets_s, (grant,), (-math.inf,) * 2)
    return _deliver_grant(_deliver_grant(state, grant, 0), grant, 1)


def _list_successors(state: State) -> Iterator[tuple[str, State]]:
    for index, table in enumerate(state.tables):
        yield f"issue for slice {index}", _issue_grant(state, index, has_acknowledgments=False)
        yield f"acknowledge, issue for slice {index}", _issue_grant(state, index, True)
        for number, grant in enumerate(state.grants):
            if grant.issued_at_s != table.issued_at_s[0]:
                yield f"deliver {number} to slice {index}", _deliver_grant(state, grant, index)
    for index in range(len(state.clock_offsets_s)):
        yield f"restart node {index}", _restart_node(state, index)
    if last_grant := state.owner.last_grant:
        yield "step the owner's clock", _restart_node(state, len(state.tables), last_grant)
    for delay_s in 2 * TIMING.clock_margin_s, TIMING.lease_s:
        yield f"wait {delay_s} s", replace(state, now_s=state.now_s + delay_s)


def _issue_grant(state: State, slice_index: int, has_acknowledgments: bool) -> State:
    now_s = state.now_s + ISSUE_DURATION_S
    clock_s = now_s + state.clock_offsets_s[-1]
    if clock_s <= state.owner.grant.issued_at_s:
        return state
    owner = copy.deepcopy(state.owner)
    if has_acknowledgments:
        owner.record_acknowledgments(np.array(state.acknowledged_at_s))
    owner.issue_grant(TARGETS[slice_index], clock_s)
    return replace(state, now_s=now_s, owner=owner, grants=(*state.grants, owner.grant))


def _deliver_grant(state: State, grant: Grant, index: int) -> State:
    table = copy.deepcopy(state.tables[index])
    times_s = np.array([[grant.issued_at_s], [grant.revised_at_s]])
    grants = Grants(np.array([0]), *times_s, np.array([0]), quantize_shares(grant.share[[index]]))
    table.merge_grants(grants, state.now_s + state.clock_offsets_s[index])
    acknowledged_at_s = max(state.acknowledged_at_s[index], float(table.revised_at_s[0]))
    return replace(
        state,
        tables=_replace_item(state.tables, index, table),
        acknowledged_at_s=_replace_item(state.acknowledged_at_s, index, acknowledged_at_s),
    )


def _restart_node(state: State, index: int, last_grant: Grant | None = None) -> State:
    offset_s = -state.clock_offsets_s[index]
    state = replace(state, clock_offsets_s=_replace_item(state.clock_offsets_s, index, offset_s))
    bound_at_s = TIMING.compute_restart_bound(state.now_s + offset_s)
    if index == len(state.tables):
        unknown = Grant.build_unknown((2, 1), bound_at_s)
        return replace(state, owner=ShareOwner(unknown, TIMING, last_grant))
    table = GrantTable(TOPOLOGY, 1, TIMING, bound_at_s)
    return replace(state, tables=_replace_item(state.tables, index, table))


def _replace_item(items: tuple, index: int, item: object) -> tuple:
    return (*items[:index], item, *items[index + 1 :])
