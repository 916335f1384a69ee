"""What a router forwards by: the routing of its lease state, fitted to its budget. No I/O.

Invariants:

1. In mode budgeted the policies' rate limits fit the allowance times the known live capacity
   and the hard ceiling. Traffic exceeds the soft ceiling only if it would otherwise be dropped.
   The allowance in force is the plan's, times the slice's current share over its provisioned one.
2. A fit is a pure function of the record, lease state, link state, shares and offered rates. It
   never starts from earlier policies, so the order of inputs does not matter once they settle.
   For the seconds of a move, the rates include the part of a sibling that leaves service.
   Policies that still fit a changed budget stay in force for at most ``MAX_REFIT_DELAY_S``.
3. Unless ``admits_traffic`` is set, the policies keep their paths and have rate limits of 0.
"""

import math
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np

from geltrun.model import events
from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.deployment import RouterConfig
from geltrun.model.device import NO_LIMITS, DeviceLimits
from geltrun.model.ingress import MOVE_DELAY_S
from geltrun.model.link_state import LinkState
from geltrun.model.path_constraints import NO_CONSTRAINTS, PathConstraints
from geltrun.model.plan import (
    NO_ALLOWANCE,
    NO_POLICIES,
    Allowance,
    ForwardingKind,
    Plan,
    PolicyTable,
    Routing,
)
from geltrun.model.settings import TIMER_LATENESS, ClusterSettings, Mode
from geltrun.model.shares import RouterShares
from geltrun.model.topology import add_links
from geltrun.model.traffic import SHORT_READING_S
from geltrun.router import migration
from geltrun.router.budget import RoutingBudget
from geltrun.router.headend import PolicyFitter
from geltrun.router.ingress import SiblingMoves
from geltrun.router.inheritance import NO_INHERITANCE, Inheritance
from geltrun.router.lease import RouterRecord

# A headend needs this long to measure a change of its offered rates and to reprogram its policers.
METERING_DELAY_SCENARIO_S = 1.0
MIN_METERING_DELAY_S = 0.05
# A driver's rates are means between counter reads, so they show all of a move only this much later.
COUNTER_DELAY_S = 3 * SHORT_READING_S
# Increases of the budget share one refit, until they could have admitted as much as the router is
# offered in MAX_FORGONE_TRAFFIC_S. See journal/refit-roofline.md.
MAX_FORGONE_TRAFFIC_S = 1e-4
MIN_REFIT_DELAY_S = 0.01  # a shorter delay is not worth a timer
MAX_REFIT_DELAY_S = 1.0


class ForwardingInputs(NamedTuple):
    config: RouterConfig
    record: RouterRecord
    link_state: LinkState
    shares: RouterShares
    admits_traffic: bool
    now_s: float
    delayed_routers: frozenset[int]  # the allowance is 0 on their arcs; see ``reconnection``
    enforced_links: frozenset[int]  # their drains apply whatever the plan
    enforced_routers: frozenset[int]  # likewise
    inheritance: Inheritance = NO_INHERITANCE


class Forwarding:
    """Call ``update`` at each change of an input, and at ``next_deadline_s``.

    A new routing is fitted at once. All other changes of a step share one ``refit_policies``.
    """

    def __init__(
        self, settings: ClusterSettings, log: events.EventSink, limits: DeviceLimits = NO_LIMITS
    ) -> None:
        self._settings, self.limits = settings, limits
        self._log = log
        self._offered_gbps: FloatArray = np.zeros(0)
        self._measured_gbps: FloatArray = self._offered_gbps
        self._meter_at_s = math.inf
        self._moved_at_s = -math.inf  # a driver's rates are not metered before this
        self._moves: SiblingMoves | None = None
        self._refit_at_s = math.inf  # of a deferred refit
        # What the routing and its budget were last computed from.
        self._routing_key: object = None
        self._budget_key: object = None
        self._is_budget_stale = False
        self._budget: RoutingBudget | None = None
        self.inheritance = NO_INHERITANCE  # of that budget
        self._source_policies = self._policies = NO_POLICIES
        self._fit: _Fit | None = None  # None if the next refit must not be deferred
        self.next_deadline_s = math.inf
        # When the data plane must stop admitting by the policies, even if no timer has run.
        self.expires_at_s = math.inf

    @property
    def policies(self) -> PolicyTable:
        self.refit_policies(self._inputs.now_s)
        return self._policies

    @property
    def allowance(self) -> Allowance:
        inputs = self._inputs
        if self._budget is None or not inputs.admits_traffic:
            return NO_ALLOWANCE
        self.refit_policies(inputs.now_s)
        return self._budget.allowance

    def set_offered(self, offered_gbps: FloatArray, now_s: float) -> None:
        """Record the rate offered to each site. The policies follow after the metering delay."""
        previous_gbps = resize_with_zeros(self._offered_gbps, offered_gbps.shape[-1])
        if self._settings.mode is Mode.BUDGETED and np.any(offered_gbps != previous_gbps):
            self._offered_gbps = offered_gbps.astype(np.float64)
            delay_s = METERING_DELAY_SCENARIO_S * self._settings.cycle_s / self._settings.interval_s
            self._meter_at_s = min(self._meter_at_s, now_s + max(delay_s, MIN_METERING_DELAY_S))
            self._meter_at_s = max(self._meter_at_s, self._moved_at_s)
            self.next_deadline_s = min(self.next_deadline_s, self._meter_at_s)

    def record_clock_step(self, step_s: float) -> None:
        self._meter_at_s += step_s
        self._moved_at_s += step_s
        self._refit_at_s += step_s
        self.expires_at_s = math.inf  # until the next ``update``

    def update(self, inputs: ForwardingInputs) -> None:
        config, record, link_state, shares, admits_traffic, now_s, *limits = inputs
        self._inputs = inputs
        self.kind, lease_end_s = record.get_lease_state(now_s)
        lead_s = self.limits.expiry_lead_s * (self.kind is ForwardingKind.PLAN)
        if lead_s and record.plan and now_s >= lease_end_s - lead_s:  # An early bridge is safe.
            self.kind, lease_end_s, lead_s = ForwardingKind.BRIDGE, record.plan.safe_at_s, 0.0
        moves = self._anticipate_move(inputs)
        if now_s >= self._meter_at_s:
            moves.record_metering()
            self._measured_gbps, self._meter_at_s = self._offered_gbps, math.inf
            self._fit = self._budget_key = None
        if now_s >= self._refit_at_s:
            self._refit_at_s, self._fit, self._budget_key = math.inf, None, None
        has_grants = now_s < shares.expires_at_s
        source = config if self.kind is ForwardingKind.SAFE else record.empty_until_s
        routing_key = self.kind, record.plan, source
        budget_key: object = config, link_state, shares.granted_units, has_grants, limits
        if not admits_traffic:  # The budget is then 0, whatever the link state and the shares.
            budget_key, self._fit = (config, inputs.inheritance), None
        self._is_budget_stale |= budget_key != self._budget_key
        is_new_routing = routing_key != self._routing_key
        self._routing_key, self._budget_key = routing_key, budget_key
        if is_new_routing:
            self._update_policies(self.kind, now_s)
        # A bridge fits the safe allowance as well, so its policies expire only with a grant.
        is_plan = self.kind is ForwardingKind.PLAN
        self.expires_at_s = min(lease_end_s if is_plan else math.inf, shares.expires_at_s)
        grants_end_s = shares.expires_at_s if has_grants else math.inf
        timer_at_s = min(self._meter_at_s, self._refit_at_s)
        self.next_deadline_s = min(lease_end_s - lead_s, grants_end_s, timer_at_s)

    def refit_policies(self, now_s: float) -> None:
        """Apply the changes since the last call. Call it at the end of each step."""
        if self._is_budget_stale:
            self._update_policies(ForwardingKind.REPAIR, now_s)

    def find_plan_routing(self) -> Routing | None:
        """Return the last accepted plan's routing, if its deployment is loaded."""
        config, plan = self._inputs.config, self._inputs.record.plan
        if plan is None or (share := migration.find_share(config, plan.deployment_id)) is None:
            return None
        allowance = migration.rescale_allowance(plan.routing.allowance, share, config.share)
        if config.superseded and config.superseded.deployment_id == plan.deployment_id:
            allowance = allowance.compute_minimum(migration.compute_safe_allowance(config))
        return Routing(plan.routing.policies, allowance)

    def get_leased_plan(self) -> Plan | None:
        return None if self.kind is ForwardingKind.SAFE else self._inputs.record.plan

    def get_avoided_links(self) -> frozenset[int]:
        """Under a lease, a drain takes effect only with the plan that reroutes the traffic.

        A router that has missed the drain does not wait, since the link may be shut down already.
        """
        if plan := self.get_leased_plan():
            return self._inputs.enforced_links.union(plan.drained_links)
        return self._inputs.link_state.drained_links

    def get_enforced_links(self) -> frozenset[int]:
        return self._inputs.enforced_links

    def get_avoided_routers(self) -> frozenset[int]:
        """A controller routes around drained routers. A safe plan only stops using their paths."""
        config, drains = self._inputs.config, self._build_drains()
        if not drains.drained_routers:
            return drains.drained_routers
        topology = migration.build_forwarding_config(config).network.topology
        return drains.list_avoided_routers(topology, config.router)

    def _build_drains(self) -> PathConstraints:
        """Return the drains that the router applies itself."""
        inputs = self._inputs
        routers = (
            inputs.enforced_routers if self.get_leased_plan() else inputs.link_state.drained_sites
        )
        return inputs.link_state.build_drains(routers) if routers else NO_CONSTRAINTS

    def expire_policies(self, now_s: float) -> None:
        """If a timer is late, log that the data plane has already expired the policies."""
        expires_at_s, lateness_s = self.expires_at_s, TIMER_LATENESS * self._settings.clock_error_s
        if now_s - lateness_s > expires_at_s > self._inputs.now_s:
            limit_gbps = np.zeros_like(self._policies.rate_limit_gbps)
            self._policies = replace(self._policies, rate_limit_gbps=limit_gbps)
            kind, version = ForwardingKind.REPAIR, self._inputs.record.version
            self._log(events.ForwardingChanged(expires_at_s, kind, version, self._policies))
            self._fit = self._budget_key = None

    def _anticipate_move(self, inputs: ForwardingInputs) -> SiblingMoves:
        """Raise the measured rates by a leaving sibling's part, and meter them after the move."""
        topology, settings = inputs.config.network.topology, self._settings
        if not self._moves or self._moves.topology is not topology:
            self._moves = SiblingMoves(topology, inputs.config.router)
        if (factor := self._moves.record_link_state(inputs.link_state)) > 1:
            self._measured_gbps, self._fit = factor * self._measured_gbps, None
            delay_s = MOVE_DELAY_S + METERING_DELAY_SCENARIO_S
            self._meter_at_s = inputs.now_s + delay_s * settings.cycle_s / settings.interval_s
            if self.limits is not NO_LIMITS:
                self._meter_at_s = self._moved_at_s = self._meter_at_s + COUNTER_DELAY_S
        return self._moves

    def _update_policies(self, kind: ForwardingKind, now_s: float) -> None:
        config, version = self._inputs.config, self._inputs.record.version
        self._is_budget_stale = False
        if (
            kind is not ForwardingKind.REPAIR
            or not self._budget
            or self._budget.config is not config
            or self.inheritance != self._inputs.inheritance
        ):
            self.inheritance = self._inputs.inheritance
            routing = self.inheritance.apply_declaration(self._select_routing(), config)
            self._budget = RoutingBudget(config, routing, self._budget)
            self._fit = None
        policies, previous = self._fit_policies(self._budget, now_s), self._policies
        if kind is not ForwardingKind.REPAIR or not (
            policies is previous or _have_equal_rates(policies, previous)
        ):
            self._policies = policies
            self._log(events.ForwardingChanged(now_s, kind, version, policies))
        source, previous = self._budget.fitter.policies, self._source_policies
        self._source_policies = source
        if source is not previous and source is not NO_POLICIES and self.get_leased_plan():
            self._log(events.PoliciesSelected(now_s, version, source.digest))

    def _fit_policies(self, budget: RoutingBudget, now_s: float) -> PolicyTable:
        """Return the policies in force if they need no refit yet."""
        inputs = self._inputs
        budget.set_shares(inputs.shares, inputs.delayed_routers, inputs.now_s)
        budget.set_links(
            (self.get_leased_plan() or inputs.config).deployment_id,
            add_links(inputs.link_state.down_links, self.get_avoided_links()),
            inputs.link_state.unverified_links,
            self._build_drains(),
            self._settings.mode is Mode.BUDGETED,
        )
        fitter = budget.fitter
        fit = self._fit if self._fit and self._fit.fitter is fitter else None
        if self._settings.mode is not Mode.BUDGETED:
            policies = fitter.avoid_dead_arcs(budget.capacity_gbps * inputs.admits_traffic)
            return fitter.round_policies(policies, self.limits, None)
        budget_gbps = budget.compute_budget() * inputs.admits_traffic
        key = budget.latency_ms.tobytes(), bool(inputs.shares.granted_units)
        # The rate limits do not show whether the traffic exceeds a smaller soft budget.
        if fit and budget.soft_fraction is not None and (budget_gbps < fit.budget_gbps).any():
            fit = None
        if fit and fit.key == key and self._measured_gbps.size:  # A delay's cost must be known.
            delay_s = fit.compute_refit_delay(budget_gbps)
            if delay_s >= MIN_REFIT_DELAY_S:
                self._refit_at_s = min(self._refit_at_s, now_s + delay_s)
                self.next_deadline_s = min(self.next_deadline_s, self._refit_at_s)
                return self._policies
        fitter.set_offered(resize_with_zeros(self._measured_gbps, budget.site_count))
        policies = fitter.fit_budget(budget_gbps, budget.latency_ms, budget.soft_fraction)
        if policies is fitter.policies and inputs.shares.granted_units:
            policies = fitter.raise_limits(budget_gbps)
        policies = fitter.round_policies(policies, self.limits, budget_gbps)
        self._fit = _Fit(fitter, policies, budget_gbps, key) if inputs.admits_traffic else None
        self._refit_at_s = math.inf
        return policies

    def _select_routing(self) -> Routing:
        """Return the routing of the lease state, in terms of the active deployment's share."""
        config, inheritance = self._inputs.config, self.inheritance
        safe_allowance = migration.compute_safe_allowance(config)
        safe_allowance = inheritance.compute_allowance(safe_allowance, config)
        if self.kind is ForwardingKind.SAFE:
            return Routing(config.safe_routing.policies, safe_allowance)
        routing = self.find_plan_routing() or Routing(NO_POLICIES, NO_ALLOWANCE)
        if self.kind is ForwardingKind.BRIDGE or inheritance.is_limited:
            return Routing(routing.policies, routing.allowance.compute_minimum(safe_allowance))
        return routing


@dataclass(eq=False)
class _Fit:
    """The last fit. Its arrays are by the ``arcs`` of ``fitter``."""

    fitter: PolicyFitter
    policies: PolicyTable
    budget_gbps: FloatArray
    key: object  # its other inputs

    @cached_property
    def _limit_load_gbps(self) -> FloatArray:
        return self.fitter.compute_limit_load(self.policies)

    def compute_refit_delay(self, budget_gbps: FloatArray) -> float:
        """Return how long the policies may stay in force with ``budget_gbps``."""
        if budget_gbps.tobytes() == self.budget_gbps.tobytes():
            return math.inf
        # An arc that returns may be the only way to an endpoint, whose traffic is not yet metered.
        has_returned = (self.budget_gbps == 0) & (budget_gbps > 0)
        if (has_returned | (self._limit_load_gbps > budget_gbps)).any():
            return 0.0
        demand_gbps = self.fitter.demand_gbps
        max_gain_gbps = min(
            np.maximum(demand_gbps - self.policies.rate_limit_gbps, 0.0).sum(),
            np.maximum(budget_gbps - self.budget_gbps, 0.0).sum(),
        )
        if max_gain_gbps == 0:
            return MAX_REFIT_DELAY_S
        return float(
            min(MAX_FORGONE_TRAFFIC_S * demand_gbps.sum() / max_gain_gbps, MAX_REFIT_DELAY_S)
        )


def _have_equal_rates(first: PolicyTable, second: PolicyTable) -> bool:
    return (
        first.rate_limit_gbps.tobytes() == second.rate_limit_gbps.tobytes()
        and first.weight.tobytes() == second.weight.tobytes()
    )
