"""Divides a site's allowances for the second in which its traffic moves between its routers.

The traffic moves ``MOVE_DELAY_S`` after a router leaves or enters service, at an instant that no
node knows beforehand. Until then each router needs allowance for the larger of its *present* and
its *future* traffic. So the site's routers pool their allowances, and on each arc serve in order:

1. the present interactive traffic;
2. the future interactive traffic;
3. the rest of the present traffic;
4. the rest of the future traffic.

No arc's total changes, and no path does. The plans also name the *settled* allowances, so that the
routers can finish a handover whose controller stops. See journal/handover-between-siblings.md.
"""

import math
from collections.abc import Collection, Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.controller.planning_job import PlanningResult
from geltrun.controller.release import MIN_LOSS, RETAINED_LOAD_FACTOR, compute_load
from geltrun.controller.repair_gain import predict_loss
from geltrun.model.arrays import FloatArray
from geltrun.model.classes import TrafficClass
from geltrun.model.deployment import Network
from geltrun.model.ingress import MOVE_DELAY_S
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.plan import Allowance, PolicyTable, Routing, round_down

# In scenario seconds, from the controller's seeing a router leave or enter service.
MOVE_DURATION_S = 1.1 * MOVE_DELAY_S
# A sibling ranks its classes by the old rates until it has metered the move. So a division that
# carries all future traffic stays this much longer.
METERING_DURATION_S = 2.0
LOAD_FACTOR = 1.1  # of the loads of steps 1 to 3, for the estimate's error
MIN_KEPT_FRACTION = 0.05  # of a router's allowance on each arc, so that none admits nothing
_MIN_SUM = 1e-30  # of fractions, as a divisor


class _Move(NamedTuple):
    """Routers of one site."""

    members: frozenset[int]
    present_routers: frozenset[int]
    future_routers: frozenset[int]


class _Division(NamedTuple):
    routings: dict[int, Routing]  # empty if those of the result lose as little
    carries_future: bool = False  # without any loss


class Handover:
    """The routings that replace those of one result while traffic moves."""

    def __init__(
        self, network: Network, result: PlanningResult, scale: float, previous: "Handover | None"
    ) -> None:
        """``scale`` is ``ClusterSettings.reaction_scale``."""
        self._network, self._result, self._scale = network, result, scale
        # When each one's traffic has moved; infinite for a router that awaits its plan.
        self._returned_at_s: dict[int, float] = previous._returned_at_s if previous else {}
        self._left_at_s: dict[int, float] = previous._left_at_s if previous else {}
        self._divisions: dict[_Move, _Division] = {}
        self.routings: dict[int, Routing] = {}  # by router
        self.settled_allowances: dict[int, Allowance] = {}  # of the same routers
        self.returning_routers: set[int] = set()  # those that have had one of them
        self.next_deadline_s = math.inf

    def update_routings(
        self, unready_routers: Collection[int], leaving_routers: Collection[int], now_s: float
    ) -> bool:
        """Return whether ``routings`` has changed.

        ``unready_routers`` attract no traffic until their next plan, and ``leaving_routers`` have
        withdrawn since the job started.
        """
        topology = self._network.topology
        moved_at_s = now_s + MOVE_DURATION_S * self._scale
        metering_s = METERING_DURATION_S * self._scale
        self._left_at_s = {e: self._left_at_s.get(e, moved_at_s) for e in leaving_routers}
        self._returned_at_s = {
            router: min(time_s, moved_at_s)
            for router, time_s in self._returned_at_s.items()
            if now_s < time_s + metering_s
        } | {e: math.inf for e in unready_routers if self._is_in_service(e)}
        if self._result.matrix_gbps is None or not topology.has_routers:
            return False
        routings: dict[int, Routing] = {}
        self.settled_allowances = {}
        for site in set(topology.router_site[[*self._returned_at_s, *self._left_at_s]].tolist()):
            members = frozenset(filter(self._is_in_service, topology.find_site_routers(site)))
            future = members.difference(self._left_at_s)
            present = members.difference(e for e, t in self._left_at_s.items() if t <= now_s)
            division = self._get_division(
                _Move(members, present.difference(self._returned_at_s), future)
            )
            if not division.carries_future:
                present = present.difference(e for e, t in self._returned_at_s.items() if now_s < t)
                division = self._get_division(_Move(members, present, future))
            routings |= division.routings
            settled = self._get_division(_Move(members, future, future)).routings
            settled = settled or self._result.routings
            self.settled_allowances |= {e: settled[e].allowance for e in division.routings}
        times_s = [*self._left_at_s.values(), *self._returned_at_s.values()]
        times_s += (time_s + metering_s for time_s in self._returned_at_s.values())
        times_s = [time_s for time_s in times_s if time_s > now_s and routings]
        self.next_deadline_s = min(times_s, default=math.inf)
        self.returning_routers |= routings.keys() & self._returned_at_s.keys()
        has_changed, self.routings = routings != self.routings, routings
        return has_changed

    def _is_in_service(self, router: int) -> bool:
        """Return whether the result has traffic for it."""
        routing = self._result.routings.get(router)
        return routing is not None and not routing.policies.is_idle

    def _get_division(self, move: _Move) -> _Division:
        if move not in self._divisions:
            is_move = all(move) and len(set(move)) > 1
            self._divisions[move] = self._divide_site(move) if is_move else _Division({})
        return self._divisions[move]

    def _divide_site(self, move: _Move) -> _Division:
        """A router keeps its estimated traffic, and takes an equal part of the absent ones'."""
        result, routers = self._result, sorted(move.members)
        assert result.matrix_gbps is not None
        assert result.capacity_gbps is not None
        capacity_gbps = self._network.arc_ceilings.soft * result.capacity_gbps
        matrices_gbps = np.zeros((2, *result.matrix_gbps.shape))
        for row, members in enumerate([move.present_routers, move.future_routers]):
            moved_gbps = result.matrix_gbps[list(move.members - members)].sum(axis=0) / len(members)
            matrices_gbps[row, list(members)] = result.matrix_gbps[list(members)] + moved_gbps
        planned = {router: result.routings[router] for router in routers}
        routings = _divide_allowances(planned, matrices_gbps, capacity_gbps)
        loss, planned_loss = (
            np.array([predict_loss(each, e, capacity_gbps).fraction for e in matrices_gbps])
            for each in (routings, planned)
        )
        if (planned_loss - loss).max() <= MIN_LOSS:
            return _Division({})
        # A returning router has no reading yet, and so uses only its planned weights.
        fits_weights = all(
            _fits_weights(routings[router], matrices_gbps[1, router], capacity_gbps)
            for router in move.future_routers - move.present_routers
        )
        return _Division(routings, fits_weights and bool(loss[1].max() <= MIN_LOSS))


def _fits_weights(routing: Routing, rate_gbps: FloatArray, capacity_gbps: FloatArray) -> bool:
    policies, arc_count = routing.policies, len(capacity_gbps)
    load_gbps = compute_load(policies, policies.select_rates(rate_gbps), arc_count)
    excess_gbps = load_gbps - routing.allowance.to_dense(arc_count) * capacity_gbps
    return bool(excess_gbps.max() <= MIN_LOSS * rate_gbps.sum())


def _divide_allowances(
    routings: Mapping[int, Routing], matrices_gbps: FloatArray, capacity_gbps: FloatArray
) -> dict[int, Routing]:
    """``matrices_gbps`` has the present and the future traffic."""

    def compute_need(router: int, rate_gbps: FloatArray, is_interactive: bool) -> FloatArray:
        policies = routings[router].policies
        policy_gbps = policies.select_rates(rate_gbps)
        if is_interactive:
            policy_gbps = policy_gbps * (policies.policy_class == TrafficClass.INTERACTIVE)
        load_gbps = compute_load(policies, policy_gbps, len(capacity_gbps))
        return load_gbps * (capacity_gbps > 0) / (capacity_gbps + EPSILON_GBPS)

    held = np.array([each.allowance.to_dense(len(capacity_gbps)) for each in routings.values()])
    present_interactive, future_interactive, present, future = (
        np.array([compute_need(e, matrix_gbps[e], is_interactive) for e in routings])
        for is_interactive in (True, False)
        for matrix_gbps in matrices_gbps
    )
    needs = [LOAD_FACTOR * each for each in (present_interactive, future_interactive, present)]
    fraction = MIN_KEPT_FRACTION * held
    for need in *needs, RETAINED_LOAD_FACTOR * future, held:
        request, free = (need - fraction).clip(min=0.0), (held - fraction).sum(axis=0).clip(min=0.0)
        fraction += request * np.minimum(free / np.maximum(request.sum(axis=0), _MIN_SUM), 1.0)
    result = {}
    for row, (router, routing) in enumerate(routings.items()):
        policies = routing.policies
        if policies.has_classes and not present[row].any() and future[row].any():
            spare, need = fraction[row] - needs[1][row], future[row] - future_interactive[row]
            policies = _limit_lower_classes(policies, matrices_gbps[1, router], spare, need)
        result[router] = Routing(policies, Allowance.from_dense(fraction[row]))
    return result


def _limit_lower_classes(
    policies: PolicyTable, rate_gbps: FloatArray, spare: FloatArray, need: FloatArray
) -> PolicyTable:
    """A headend without traffic scales all classes alike, and meters the new traffic late.

    The lower classes of ``rate_gbps`` have a ``need[arc]``, and only ``spare[arc]`` is left.
    """
    path_factor = policies.paths.compute_path_minimum(spare.clip(min=0.0) / need.clip(min=_MIN_SUM))
    factor = policies.paths.compute_demand_minimum(np.where(policies.weight > 0, path_factor, 1.0))
    is_limited = (factor < 1) & (policies.policy_class != TrafficClass.INTERACTIVE)
    if not is_limited.any():
        return policies
    max_gbps = round_down(factor.clip(max=1.0) * policies.select_rates(rate_gbps))
    limit_gbps = np.minimum(policies.rate_limit_gbps, np.where(is_limited, max_gbps, np.inf))
    return replace(policies, rate_limit_gbps=limit_gbps)
