"""How much one routing may send on each arc of its paths, by the shares and the link state."""

from functools import cached_property

import numpy as np

from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.deployment import RouterConfig
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.plan import Allowance, Routing
from geltrun.model.shares import SHARE_UNIT_COUNT, RouterShares
from geltrun.router import migration
from geltrun.router.headend import PolicyFitter
from geltrun.te.shares.settings import MIN_SHARE_FRACTION

# Absorbs the rounding error of summing the loads of many headends.
BUDGET_FRACTION = 1 - 1e-12


class RoutingBudget:
    """Call ``set_shares`` and ``set_links`` before reading it.

    A change of shares costs a pass over the routing's own arcs. A change of other arcs' links
    costs no pass over any arc.
    """

    capacity_gbps: FloatArray  # by the ``arcs`` of ``fitter``; up to the hard ceiling
    latency_ms: FloatArray  # likewise
    soft_fraction: FloatArray | None  # likewise, of the budget; None without a soft ceiling

    def __init__(
        self, config: RouterConfig, routing: Routing, previous: "RoutingBudget | None"
    ) -> None:
        """The allowance of ``routing`` is in terms of ``config.share``."""
        self.config = config
        self._network = network = migration.build_forwarding_config(config).network
        self._topology, self.site_count = network.topology, network.topology.site_count
        # The two phases of a rollout differ only in their allowances.
        if previous and previous.config is config and previous.fitter.policies is routing.policies:
            self.fitter: PolicyFitter = previous.fitter
        else:
            self.fitter = PolicyFitter(routing.policies, network)
        self._planned_allowance = allowance = routing.allowance
        self._provisioned_share = migration.compute_usable_share(config).take(allowance.arc)
        self._share_fraction = migration.divide_by_share(
            allowance.fraction, config.share.take(allowance.arc)
        )
        self._fraction = allowance.fraction  # in force, by entry of the planned allowance
        self._allowance: Allowance | None = None
        self._arc_entry = _find_entries(allowance.arc, self.fitter.arcs)
        self._links_key: object = None

    @property
    def allowance(self) -> Allowance:
        """The planned allowance, times the slice's current share over its provisioned one."""
        if self._allowance is None:
            is_positive = self._fraction > 0
            arc = self._planned_allowance.arc
            self._allowance = Allowance(arc[is_positive], self._fraction[is_positive])
        return self._allowance

    def set_shares(
        self, shares: RouterShares, delayed_routers: frozenset[int], now_s: float
    ) -> None:
        """The share is 0 on the arcs of ``delayed_routers``."""
        config, planned, share = self.config, self._planned_allowance, self._provisioned_share
        if not (shares.granted_units or delayed_routers or (config.other and config.is_prepared)):
            self._fraction, self._allowance = planned.fraction, planned
            return
        if shares.granted_units:
            units = np.frombuffer(shares.granted_units, "<u2")
            is_granted = (planned.arc < len(units)) & (now_s < shares.expires_at_s)
            granted_share = units.take(planned.arc, mode="clip") * is_granted / SHARE_UNIT_COUNT
            share = np.maximum(granted_share, MIN_SHARE_FRACTION * share)
        if delayed_routers:
            share = share * ~np.isin(self._topology.arc_tail[planned.arc], list(delayed_routers))
        self._fraction, self._allowance = self._share_fraction * share, None

    def set_links(
        self,
        deployment_id: str,
        unusable_links: frozenset[int],
        unverified_links: frozenset[int],
        drains: PathConstraints,
        is_budgeted: bool,
    ) -> None:
        """``deployment_id`` is that of the routing. The other modes ignore its allowance."""
        links = self._select_own_links(unusable_links), self._select_own_links(unverified_links)
        if (key := (deployment_id, links, drains)) == self._links_key:
            return
        self._links_key = key
        capacity_gbps = migration.compute_usable_capacity(
            self.config, deployment_id, unusable_links, links[1]
        )
        if (superseded := self.config.superseded) and superseded.deployment_id == deployment_id:
            capacity_gbps = capacity_gbps.copy()
            capacity_gbps[self._list_excluded_arcs()] = 0.0
        self._close_paths(drains, capacity_gbps, is_budgeted)
        ceilings = migration.select_network(self.config, deployment_id).arc_ceilings
        hard_ceiling, self.soft_fraction = self.fitter.select_ceilings(ceilings)
        self.capacity_gbps = hard_ceiling * self.fitter.select_capacity(capacity_gbps)
        self.latency_ms = self.fitter.compute_latency(unusable_links)

    def compute_budget(self) -> FloatArray:
        """Return it in Gbps, by the ``arcs`` of ``fitter``."""
        fraction = np.concatenate([self._fraction, [0.0]]).take(self._arc_entry)
        budget_gbps: FloatArray = fraction * self.capacity_gbps * BUDGET_FRACTION
        return budget_gbps

    def _close_paths(
        self, drains: PathConstraints, capacity_gbps: FloatArray, is_budgeted: bool
    ) -> None:
        """Replace ``fitter`` if ``drains`` close other paths than it does."""
        policies, topology = self.fitter.policies, self._topology
        is_closed = np.zeros(policies.paths.path_count, bool)
        if drains.drained_routers:
            fraction = self._planned_allowance.to_dense(len(capacity_gbps)) if is_budgeted else 1.0
            inputs = topology, self.config.router, policies.paths, fraction * capacity_gbps
            is_closed = drains.find_closed_paths(*inputs)
        if not np.array_equal(is_closed, self.fitter.is_closed):
            self.fitter = PolicyFitter(policies, self._network, is_closed)
            self._arc_entry = _find_entries(self._planned_allowance.arc, self.fitter.arcs)

    def _list_excluded_arcs(self) -> IntArray:
        """Return the arcs that a policy uses although the active deployment excludes them for it.

        The migration has ended, so its exclusions do not wait for the router's next plan.
        """
        table, network = self.fitter.policies, self.config.network
        hops = network.find_excluded_hops(table)
        return table.paths.arc.take(hops)

    def _select_own_links(self, links: frozenset[int]) -> frozenset[int]:
        return links and links & self._own_links

    @cached_property
    def _own_links(self) -> frozenset[int]:
        """The members of the bundles that the routing's paths cross."""
        is_own = np.zeros(self._topology.arc_count // 2, bool)
        is_own[self.fitter.arcs // 2] = True
        return frozenset(np.flatnonzero(is_own.take(self._topology.link_bundle)).tolist())


def _find_entries(sorted_arcs: IntArray, arcs: IntArray) -> IntArray:
    """Return the index of each of ``arcs`` in ``sorted_arcs``, or -1."""
    entry = sorted_arcs.searchsorted(arcs)
    return np.where(np.append(sorted_arcs, -1).take(entry) == arcs, entry, -1)
