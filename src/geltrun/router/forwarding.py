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

import numpy as np

from geltrun.model import events
from geltrun.model.arrays import FloatArray, resize_with_zeros
from geltrun.model.deployment import RouterConfig
from geltrun.model.link_state import LinkState
from geltrun.model.plan import NO_ALLOWANCE, NO_POLICIES, ForwardingKind, Plan, Routing
from geltrun.model.settings import TIMER_LATENESS, ClusterSettings, Mode
from geltrun.model.shares import decode_granted_share
from geltrun.router import migration
from geltrun.router.headend import fit_policies
from geltrun.router.lease import RouterRecord
from geltrun.te.shares.settings import MIN_SHARE_FRACTION

# A headend needs this long to measure a change of its offered rates and to reprogram its policers.
METERING_DELAY_SCENARIO_S = 1.0
MIN_METERING_DELAY_S = 0.05
# Absorbs the rounding error of summing the loads of many headends.
BUDGET_FRACTION = 1 - 1e-12


class Forwarding:
    """Call ``start_lease`` first, and ``advance`` before each later input."""

    def __init__(
        self,
        config: RouterConfig,
        settings: ClusterSettings,
        log: events.EventSink,
        link_state: LinkState,
    ) -> None:
        self._config = config
        self._settings = settings
        self._log = log
        self._link_state = link_state
        site_count = migration.build_forwarding_config(config).network.topology.site_count
        self._offered_gbps: FloatArray = np.zeros(site_count)
        self._measured_gbps: FloatArray = self._offered_gbps
        self._granted_units, self._grants_expire_at_s = b"", math.inf
        self._meter_at_s = math.inf
        self.policies = NO_POLICIES
        self.allowance = NO_ALLOWANCE

    @property
    def expires_at_s(self) -> float:
        """When the data plane must stop admitting by the policies, even if no timer has run.

        A bridge fits the safe allowance as well, so its policies expire only with a grant.
        """
        kind, end_s = self._record.get_lease_state(self._now_s)
        return min(end_s if kind is ForwardingKind.PLAN else math.inf, self._grants_expire_at_s)

    def start_lease(self, record: RouterRecord, admits_traffic: bool, now_s: float) -> None:
        """Forward by a record that was just recovered, or that holds a new plan."""
        self._record, self._admits_traffic, self._now_s = record, admits_traffic, now_s
        self.kind = self._record.get_lease_state(self._now_s)[0]
        self._refit_policies(self.kind)

    def set_config(self, config: RouterConfig) -> None:
        self._config = config
        site_count = migration.build_forwarding_config(config).network.topology.site_count
        self._offered_gbps = resize_with_zeros(self._offered_gbps, site_count)
        self._measured_gbps = resize_with_zeros(self._measured_gbps, site_count)
        is_safe = self.kind is ForwardingKind.SAFE
        self._refit_policies(ForwardingKind.SAFE if is_safe else ForwardingKind.REPAIR)

    def set_link_state(self, link_state: LinkState, admits_traffic: bool, now_s: float) -> None:
        self._set_time(now_s)
        if (link_state, admits_traffic) != (self._link_state, self._admits_traffic):
            self._link_state, self._admits_traffic = link_state, admits_traffic
            self._refit_policies(ForwardingKind.REPAIR)

    def set_granted_units(self, granted_units: bytes, expires_at_s: float) -> None:
        has_expired, self._grants_expire_at_s = (
            self._grants_expire_at_s <= self._now_s,
            expires_at_s,
        )
        if has_expired or granted_units != self._granted_units:
            self._granted_units = granted_units
            self._refit_policies(ForwardingKind.REPAIR)

    def set_offered(self, offered_gbps: FloatArray) -> None:
        """Record the rate offered to each site. The policies follow after the metering delay."""
        if self._settings.mode is Mode.BUDGETED and np.any(offered_gbps != self._offered_gbps):
            self._offered_gbps = offered_gbps.astype(np.float64)
            delay_s = METERING_DELAY_SCENARIO_S * self._settings.cycle_s / self._settings.interval_s
            self._meter_at_s = min(
                self._meter_at_s, self._now_s + max(delay_s, MIN_METERING_DELAY_S)
            )

    def record_clock_step(self, step_s: float) -> None:
        self._now_s += step_s
        self._meter_at_s += step_s

    def advance(self, now_s: float) -> None:
        self._set_time(now_s)
        is_metering_due = now_s >= self._meter_at_s
        if is_metering_due:
            self._measured_gbps, self._meter_at_s = self._offered_gbps, math.inf
        kind = self._record.get_lease_state(self._now_s)[0]
        if kind is not self.kind:
            self.kind = kind
            self._refit_policies(kind)
        elif is_metering_due:
            self._refit_policies(ForwardingKind.REPAIR)

    def get_next_deadline(self) -> float:
        return min(self._record.get_lease_state(self._now_s)[1], self._meter_at_s)

    def find_plan_routing(self) -> Routing | None:
        """Return the last accepted plan's routing, if its deployment is loaded."""
        config, plan = self._config, self._record.plan
        if plan is None or (share := migration.find_share(config, plan.deployment_id)) is None:
            return None
        allowance = migration.rescale_allowance(plan.routing.allowance, share, config.share)
        return Routing(plan.routing.policies, allowance)

    def get_leased_plan(self) -> Plan | None:
        return None if self.kind is ForwardingKind.SAFE else self._record.plan

    def get_avoided_links(self) -> frozenset[int]:
        """Under a lease, a drain takes effect only with the plan that reroutes the traffic."""
        plan = self.get_leased_plan()
        return frozenset(plan.drained_links) if plan else self._link_state.drained_links

    def get_avoided_sites(self) -> frozenset[int]:
        """A controller routes around drained sites. A safe plan only stops using their paths."""
        if self.get_leased_plan():
            return frozenset()
        return self._link_state.drained_sites - {self._config.site}

    def _set_time(self, now_s: float) -> None:
        """If a timer is late, log that the data plane has already expired the policies."""
        expires_at_s = self.expires_at_s
        if self._now_s < expires_at_s < now_s - TIMER_LATENESS * self._settings.clock_error_s:
            limit_gbps = np.zeros_like(self.policies.rate_limit_gbps)
            self.policies = replace(self.policies, rate_limit_gbps=limit_gbps)
            kind, version = ForwardingKind.REPAIR, self._record.version
            self._log(events.ForwardingChanged(expires_at_s, kind, version, self.policies))
        self._now_s = now_s

    def _refit_policies(self, kind: ForwardingKind) -> None:
        routing = self._select_routing()
        share = migration.compute_usable_share(self._config)
        if self._granted_units:
            granted_share = decode_granted_share(self._granted_units, len(share))
            granted_share *= self._now_s < self._grants_expire_at_s
            share = np.maximum(granted_share, MIN_SHARE_FRACTION * share)
        self.allowance = migration.rescale_allowance(routing.allowance, self._config.share, share)
        if not self._admits_traffic:
            self.allowance = NO_ALLOWANCE
        network = migration.build_forwarding_config(self._config).network
        budget_gbps = self._compute_budget()
        policies = fit_policies(routing.policies, budget_gbps, self._measured_gbps, network)
        if kind is ForwardingKind.REPAIR and (
            np.array_equal(policies.weight, self.policies.weight)
            and np.array_equal(policies.rate_limit_gbps, self.policies.rate_limit_gbps)
        ):
            return
        self.policies = policies
        self._log(events.ForwardingChanged(self._now_s, kind, self._record.version, policies))

    def _select_routing(self) -> Routing:
        """Return the routing of the lease state, in terms of the active deployment's share."""
        safe_allowance = migration.compute_safe_allowance(self._config)
        if self.kind is ForwardingKind.SAFE:
            return Routing(self._config.safe_routing.policies, safe_allowance)
        routing = self.find_plan_routing() or Routing(NO_POLICIES, NO_ALLOWANCE)
        if self.kind is ForwardingKind.BRIDGE:
            return Routing(routing.policies, routing.allowance.compute_minimum(safe_allowance))
        return routing

    def _compute_budget(self) -> FloatArray:
        unusable_links = self._link_state.down_links | self.get_avoided_links()
        config, plan = self._config, self.get_leased_plan()
        deployment_id = (plan or config).deployment_id
        capacity_gbps = migration.compute_usable_capacity(config, deployment_id, unusable_links)
        for site in self.get_avoided_sites():
            capacity_gbps[config.network.topology.find_outgoing_arcs(site)] = 0.0
        if self._settings.mode is not Mode.BUDGETED:
            return np.where((capacity_gbps > 0) & self._admits_traffic, np.inf, 0.0)
        return self.allowance.to_dense(len(capacity_gbps)) * capacity_gbps * BUDGET_FRACTION
