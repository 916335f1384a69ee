"""What a router forwards by: the routing of its lease state, fitted to its budget. No I/O.

Invariants:

1. In mode budgeted the policies' rate limits fit the allowance times the known live capacity.
   The allowance in force is the plan's, times the slice's current share over its provisioned one.
2. The policies are a pure function of the record, lease state, link state, shares and offered
   rates. They are never fitted from earlier policies, so the order of inputs does not matter.
3. Unless ``admits_traffic`` is set, the policies keep their paths and have rate limits of 0.
"""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.model import events
from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.codec import compute_digest
from geltrun.model.deployment import RouterConfig
from geltrun.model.link_state import LinkState
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, ForwardingKind, Plan, Routing
from geltrun.model.settings import TIMER_LATENESS, ClusterSettings, Mode
from geltrun.model.shares import RouterShares, decode_granted_share
from geltrun.router import migration
from geltrun.router.headend import fit_policies, raise_limits
from geltrun.router.lease import RouterRecord
from geltrun.te.shares.settings import MIN_SHARE_FRACTION

# A headend needs this long to measure a change of its offered rates and to reprogram its policers.
METERING_DELAY_SCENARIO_S = 1.0
MIN_METERING_DELAY_S = 0.05
# Absorbs the rounding error of summing the loads of many headends.
BUDGET_FRACTION = 1 - 1e-12


class ForwardingInputs(NamedTuple):
    config: RouterConfig
    record: RouterRecord
    link_state: LinkState
    shares: RouterShares
    admits_traffic: bool
    now_s: float
    delayed_sites: frozenset[int]  # the allowance is 0 on their arcs; see ``reconnection``
    enforced_drains: LinkState  # they apply whatever the plan


class Forwarding:
    """Call ``update`` at each change of an input, and at ``next_deadline_s``."""

    def __init__(self, settings: ClusterSettings, log: events.EventSink) -> None:
        self._settings = settings
        self._log = log
        self._offered_gbps: FloatArray = np.zeros(0)
        self._measured_gbps: FloatArray = self._offered_gbps
        self._meter_at_s = math.inf
        # What the routing, its budget and its fit were last computed from.
        self._routing_key: object = None
        self._budget_key: object = None
        self._fit_key: object = None
        self._source_policies = self._fitted_policies = self.policies = NO_POLICIES
        self.allowance = NO_ALLOWANCE
        self.next_deadline_s = math.inf
        # When the data plane must stop admitting by the policies, even if no timer has run.
        self.expires_at_s = math.inf

    def set_offered(self, offered_gbps: FloatArray, now_s: float) -> None:
        """Record the rate offered to each site. The policies follow after the metering delay."""
        previous_gbps = resize_with_zeros(self._offered_gbps, offered_gbps.shape[-1])
        if self._settings.mode is Mode.BUDGETED and np.any(offered_gbps != previous_gbps):
            self._offered_gbps = offered_gbps.astype(np.float64)
            delay_s = METERING_DELAY_SCENARIO_S * self._settings.cycle_s / self._settings.interval_s
            self._meter_at_s = min(self._meter_at_s, now_s + max(delay_s, MIN_METERING_DELAY_S))
            self.next_deadline_s = min(self.next_deadline_s, self._meter_at_s)

    def record_clock_step(self, step_s: float) -> None:
        self._meter_at_s += step_s
        self.expires_at_s = math.inf  # until the next ``update``

    def update(self, inputs: ForwardingInputs) -> None:
        config, record, link_state, shares, admits_traffic, now_s, delayed_sites, _ = inputs
        self._inputs = inputs
        self.kind, lease_end_s = record.get_lease_state(now_s)
        if now_s >= self._meter_at_s:
            self._measured_gbps, self._meter_at_s = self._offered_gbps, math.inf
            self._budget_key = None
        has_grants = now_s < shares.expires_at_s
        source = config if self.kind is ForwardingKind.SAFE else record.empty_until_s
        routing_key = self.kind, record.plan, source
        budget_key: object = (
            config,
            link_state,
            shares.granted_units,
            has_grants,
            admits_traffic,
            delayed_sites,
            inputs.enforced_drains,
        )
        if not admits_traffic:  # The budget is then 0, whatever the link state and the shares.
            budget_key = config
        if routing_key != self._routing_key:
            self._refit_policies(self.kind)
        elif budget_key != self._budget_key:
            self._refit_policies(ForwardingKind.REPAIR)
        self._routing_key, self._budget_key = routing_key, budget_key
        # A bridge fits the safe allowance as well, so its policies expire only with a grant.
        is_plan = self.kind is ForwardingKind.PLAN
        self.expires_at_s = min(lease_end_s if is_plan else math.inf, shares.expires_at_s)
        grants_end_s = shares.expires_at_s if has_grants else math.inf
        self.next_deadline_s = min(lease_end_s, grants_end_s, self._meter_at_s)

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
            return self._inputs.enforced_drains.drained_links.union(plan.drained_links)
        return self._inputs.link_state.drained_links

    def get_avoided_sites(self) -> frozenset[int]:
        """A controller routes around drained sites. A safe plan only stops using their paths."""
        inputs = self._inputs
        drains = inputs.enforced_drains if self.get_leased_plan() else inputs.link_state
        return drains.drained_sites - {inputs.config.site}

    def expire_policies(self, now_s: float) -> None:
        """If a timer is late, log that the data plane has already expired the policies."""
        expires_at_s, lateness_s = self.expires_at_s, TIMER_LATENESS * self._settings.clock_error_s
        if now_s - lateness_s > expires_at_s > self._inputs.now_s:
            limit_gbps = np.zeros_like(self.policies.rate_limit_gbps)
            self.policies = replace(self.policies, rate_limit_gbps=limit_gbps)
            kind, version = ForwardingKind.REPAIR, self._inputs.record.version
            self._log(events.ForwardingChanged(expires_at_s, kind, version, self.policies))
            self._budget_key = None

    def _refit_policies(self, kind: ForwardingKind) -> None:
        config, record, _, shares, admits_traffic, now_s, delayed_sites, _ = self._inputs
        routing, share = self._select_routing(), migration.compute_usable_share(config)
        if shares.granted_units:
            granted_share = decode_granted_share(shares.granted_units, len(share))
            granted_share *= now_s < shares.expires_at_s
            share = np.maximum(granted_share, MIN_SHARE_FRACTION * share)
        if delayed_sites:
            share = share * ~np.isin(config.network.topology.arc_tail, list(delayed_sites))
        allowance = migration.rescale_allowance(routing.allowance, config.share, share)
        self.allowance = allowance if admits_traffic else NO_ALLOWANCE
        network = migration.build_forwarding_config(config).network
        measured_gbps = resize_with_zeros(self._measured_gbps, network.topology.site_count)
        unusable_links = self._inputs.link_state.down_links | self.get_avoided_links()
        budget_gbps = self._compute_budget(unusable_links)
        # Most changes of link state and shares concern only arcs without an allowance.
        rates = budget_gbps.tobytes(), measured_gbps.tobytes()
        latency_key = network.has_classes and unusable_links
        fit_key = config, routing.policies, rates, latency_key, bool(shares.granted_units)
        if fit_key != self._fit_key:
            policies = fit_policies(
                routing.policies, budget_gbps, measured_gbps, network, unusable_links
            )
            if policies is routing.policies and shares.granted_units:
                policies = raise_limits(policies, budget_gbps)
            self._fit_key, self._fitted_policies = fit_key, policies
        policies = self._fitted_policies
        if kind is not ForwardingKind.REPAIR or not (
            np.array_equal(policies.weight, self.policies.weight)
            and np.array_equal(policies.rate_limit_gbps, self.policies.rate_limit_gbps)
        ):
            self.policies = policies
            self._log(events.ForwardingChanged(now_s, kind, record.version, policies))
        source, previous = routing.policies, self._source_policies
        self._source_policies = source
        if source is not previous and source is not NO_POLICIES and self.get_leased_plan():
            self._log(events.PoliciesSelected(now_s, record.version, compute_digest(source)))

    def _select_routing(self) -> Routing:
        """Return the routing of the lease state, in terms of the active deployment's share."""
        safe_allowance = migration.compute_safe_allowance(self._inputs.config)
        if self.kind is ForwardingKind.SAFE:
            return Routing(self._inputs.config.safe_routing.policies, safe_allowance)
        routing = self.find_plan_routing() or Routing(NO_POLICIES, NO_ALLOWANCE)
        if self.kind is ForwardingKind.BRIDGE:
            return Routing(routing.policies, routing.allowance.compute_minimum(safe_allowance))
        return routing

    def _compute_budget(self, unusable_links: frozenset[int]) -> FloatArray:
        config, plan = self._inputs.config, self.get_leased_plan()
        deployment_id = (plan or config).deployment_id
        capacity_gbps = migration.compute_usable_capacity(
            config, deployment_id, unusable_links, self._inputs.link_state.unverified_links
        )
        for site in self.get_avoided_sites():
            capacity_gbps[config.network.topology.find_outgoing_arcs(site)] = 0.0
        if self._settings.mode is not Mode.BUDGETED:
            return np.where((capacity_gbps > 0) & self._inputs.admits_traffic, np.inf, 0.0)
        return self.allowance.to_dense(len(capacity_gbps)) * capacity_gbps * BUDGET_FRACTION
