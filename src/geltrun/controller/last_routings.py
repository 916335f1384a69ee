"""The routings that need no solve, for a frozen slice and until an instance's first result.

A router without a known routing gets an *interim* one: its safe allowance with the forecast's
candidate paths, which the headend fits to its traffic. See journal/late-first-start.md.
"""

from collections.abc import Mapping

import numpy as np
from msgspec import UNSET

from geltrun.controller.reservations import ROUNDING_MARGIN
from geltrun.model.arrays import BoolArray
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.deployment import ControllerConfig
from geltrun.model.limits import MAX_PATHS_PER_POLICY
from geltrun.model.messages import RouterReply
from geltrun.model.paths import PathSet
from geltrun.model.plan import Allowance, ForwardingKind, PolicyTable, Routing

MIN_ALLOWANCE_FRACTION = 1e-9  # a smaller one is a rounding error
MAX_WITHHELD_FRACTION = 0.05  # of a reported plan's traffic


class LastRoutings:
    def __init__(self, config: ControllerConfig) -> None:
        self._config = config
        self._term = 0
        self._leaseless_sites: set[int] = set()  # empty or safe when fenced, and sent no plan since
        self.by_site: Mapping[int, Routing] = {}  # replaced, never mutated

    def record_sent(self, routings: Mapping[int, Routing], sites: set[int]) -> None:
        self.by_site = {**self.by_site, **routings}
        self._leaseless_sites -= sites

    def record_fenced(self, reply: RouterReply, term: int) -> None:
        """An empty router's routing may come from a restored store, so it is ignored."""
        site, kind = reply.status.site, reply.status.kind
        if term != self._term:  # Another instance may have installed other routings since.
            self.by_site, self._term = {}, term
        if kind in (ForwardingKind.EMPTY, ForwardingKind.SAFE):
            self._leaseless_sites.add(site)
        if site not in self.by_site:
            routing = reply.routing
            is_withheld = routing and len(routing.allowance.arc) and self._is_withheld(routing)
            if kind is ForwardingKind.EMPTY or is_withheld:
                routing = self._build_interim_routing(site)
                self._leaseless_sites.add(site)
            if routing:
                self.by_site = {**self.by_site, site: routing}

    def avoid_drained_sites(self, drained_sites: frozenset[int]) -> None:
        """A drain does not wait for routings that are not in force, so these must not undo it."""
        for site in self._leaseless_sites.intersection(self.by_site):
            if self._find_transit_paths(
                self.by_site[site].policies.paths, drained_sites - {site}
            ).any():
                routing = self._build_interim_routing(site, drained_sites - {site})
                self.by_site = {**self.by_site, site: routing}

    def fit_share(self) -> None:
        """Make room for interim routings, out of what the others hold above their safe plans."""
        share, total = self._config.share, np.zeros(len(self._config.share))
        for routing in self.by_site.values():
            total[routing.allowance.arc] += routing.allowance.fraction
        if (total <= share + ROUNDING_MARGIN).all():
            return
        held = np.array([each.allowance.to_dense(len(share)) for each in self.by_site.values()])
        safe = [self._config.safe_allowances[site].to_dense(len(share)) for site in self.by_site]
        surplus = (held - safe).clip(min=0.0)
        excess = np.where(total > share, total - share + ROUNDING_MARGIN, 0.0)
        if np.minimum(surplus, excess).max() > ROUNDING_MARGIN:
            held -= surplus * excess / np.maximum(surplus.sum(axis=0), excess + ROUNDING_MARGIN)
            self.by_site = {
                site: Routing(routing.policies, Allowance.from_dense(fraction))
                for (site, routing), fraction in zip(self.by_site.items(), held, strict=True)
            }

    def _is_withheld(self, routing: Routing) -> bool:
        """Return whether an unfinished rollout has left much of the traffic without allowance."""
        policies, paths = routing.policies, routing.policies.paths
        # After a migration's rollback, a path can use an arc that this deployment lacks.
        arc_count = max(len(self._config.share), int(paths.arc.max(initial=0)) + 1)
        fraction = paths.compute_path_minimum(routing.allowance.to_dense(arc_count))
        flow_gbps = policies.rate_limit_gbps[paths.path_demand] * policies.compute_splits()
        withheld_gbps = flow_gbps[fraction < MIN_ALLOWANCE_FRACTION].sum()
        return bool(withheld_gbps > MAX_WITHHELD_FRACTION * flow_gbps.sum())

    def _find_transit_paths(self, paths: PathSet, sites: frozenset[int]) -> BoolArray:
        is_outgoing = np.isin(self._config.network.topology.arc_tail, list(sites))
        return paths.sum_along_paths(is_outgoing.astype(np.float64)) > 0

    def _build_interim_routing(
        self, site: int, avoided_sites: frozenset[int] = frozenset()
    ) -> Routing:
        model = self._config.planning_model
        pairs = np.flatnonzero(model.forecast.source == site)
        rate_gbps, traffic_class = model.forecast.rate_gbps[pairs], model.forecast.traffic_class
        if model.class_fraction is not UNSET:
            rate_gbps = (rate_gbps * model.class_fraction[:, pairs]).T.ravel()
            traffic_class = np.tile(np.arange(CLASS_COUNT, dtype=np.int8), len(pairs))
            pairs = pairs.repeat(CLASS_COUNT)
        paths = model.paths.select_demands(pairs)
        paths = paths.select_paths(~self._find_transit_paths(paths, avoided_sites))
        paths = paths.select_paths(
            paths.rank_paths(np.zeros(paths.path_count)) < MAX_PATHS_PER_POLICY
        )
        weight = np.ones(paths.path_count, np.uint32)
        policies = PolicyTable(
            model.forecast.target[pairs], rate_gbps, paths, weight, traffic_class
        )
        return Routing(policies, self._config.safe_allowances[site])
