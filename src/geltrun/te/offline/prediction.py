"""Predict how one matrix is routed once the network has settled.

With a deployment, each slice's demands are routed inside its shares and its segment depth. Without
one, the whole network is a single slice.
"""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property, reduce
from itertools import pairwise

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, build_offsets
from geltrun.model.classes import CLASS_COUNT, LatencyBound
from geltrun.model.deployment import Deployment, Network
from geltrun.model.ingress import find_routers_in_service, redivide_demands
from geltrun.model.link_state import INTACT_LINK_STATE, LinkState
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.path_constraints import PathConstraints
from geltrun.model.paths import PathSet
from geltrun.model.policy import NO_POLICY, OperatorPolicy
from geltrun.model.shares import ClassPriority, ShareMode
from geltrun.model.topology import Topology
from geltrun.model.traffic import Demands
from geltrun.solver.compiled_paths import merge_paths
from geltrun.te.allocation import Allocation
from geltrun.te.ceiling import compute_planned_ceiling
from geltrun.te.offline.controller_splits import Controller, PlanningStep, apply_splits
from geltrun.te.offline.routing import (
    WARM_START_SETTINGS,
    refine_routing,
    reroute_classes,
    round_flows,
    route_demands,
    select_used_paths,
)
from geltrun.te.path_finder import PathFinder
from geltrun.te.path_limit import route_on_few_paths
from geltrun.te.shares.settled import compute_settled_shares, replay_relays

# Of a hard ceiling. It leaves room for the solver's residual, for which ``apply_splits`` would
# otherwise return whole demands to paths above a soft ceiling.
RESIDUAL_MARGIN = 1e-4


@dataclass(frozen=True, eq=False)
class NetworkRouting:
    topology: Topology  # with the live capacity
    demands: Demands
    paths: PathSet
    flow_gbps: FloatArray  # [path], positive and within capacity
    allocations: list[Allocation]  # [slice]
    share: FloatArray  # [slice, arc]
    is_optimal: bool  # exactly, and not only within the solver's tolerance
    unrefined_gbps: FloatArray  # [demand], carried before the exact program
    limit_price: FloatArray  # [arc], the most that one more Gbps is worth to any slice

    @property
    def constraints(self) -> PathConstraints:
        """Those that bind every routing of ``demands``, so not the segment depth."""
        return self.allocations[0].finder.constraints.remove_hop_limit()

    @property
    def limit_gbps(self) -> FloatArray:
        """[arc], the live capacity up to the hard ceiling."""
        ceiling = self.allocations[0].finder.network.arc_ceilings.hard
        return ceiling * self.topology.compute_arc_capacity()

    @cached_property
    def carried_gbps(self) -> FloatArray:
        """[demand]."""
        return self.paths.sum_by_demand(self.flow_gbps)

    @cached_property
    def latency_ms(self) -> FloatArray:
        """[demand], the mean over its carried traffic; 0 if there is none."""
        path_delay = self.flow_gbps * self.paths.sum_along_paths(self.topology.arc_latency_ms)
        return self.paths.sum_by_demand(path_delay) / (self.carried_gbps + EPSILON_GBPS)


@dataclass(frozen=True, eq=False)
class Predictor:
    demands: Demands  # by ingress router; only those that find_routed_demands selects
    deployment: Deployment | None = None
    max_utilization: float = 1.0  # a hard ceiling on every link, beside the policy's
    share_mode: ShareMode = ShareMode.DYNAMIC
    latency_bound: LatencyBound | None = None  # replaces the deployment's
    drains: LinkState = INTACT_LINK_STATE  # only its routers count; the topology has the links
    held_share: FloatArray | None = None  # [slice, arc], the dynamic shares that frozen slices keep
    earlier_demands: Sequence[Demands] = ()  # for which the controllers have planned, oldest first
    class_priority: ClassPriority = ClassPriority.NETWORK  # of the dynamic shares
    operator_policy: OperatorPolicy = NO_POLICY  # applies only without a deployment
    max_segment_depth: int | None = None  # likewise; None: no limit
    # By router that takes no plans, the ``[arc]`` fraction of its slice's share that it holds. Its
    # demands count for the shares, and are not routed.
    reserved_fractions: Mapping[int, FloatArray] = field(default_factory=dict)

    def predict_baseline(
        self, topology: Topology, previous: NetworkRouting | None = None
    ) -> NetworkRouting:
        """Solve twice, so that a warm start from the result gains nothing by itself."""
        topology = self.close_drained_exits(topology)
        demands = self.move_demands(self.demands, topology)
        share, finders = self._build_finders(topology, demands)
        allocations = [
            route_demands(finder, start, WARM_START_SETTINGS)
            for finder, start in zip(finders, _list_starts(previous, len(share)), strict=True)
        ]
        return self._route_slices(demands, share, finders, allocations, is_refined=True)

    def predict_routing(
        self, topology: Topology, previous: NetworkRouting | None = None, is_refined: bool = True
    ) -> NetworkRouting:
        """``topology`` has the live capacity. ``previous``, any earlier result, is a warm start."""
        topology = self.close_drained_exits(topology)
        demands = self.move_demands(self.demands, topology)
        share, finders = self._build_finders(topology, demands)
        return self._route_slices(
            demands, share, finders, _list_starts(previous, len(share)), is_refined
        )

    def predict_splits(self, routing: NetworkRouting, intact: Topology) -> NetworkRouting:
        """Return ``routing`` on the paths that the controllers choose, with equal carried rates.

        The controllers start on ``intact``, before the failures of ``routing.topology``.
        """
        return self.apply_controller_splits(routing, self.replay_controllers(routing, intact))

    def replay_controllers(self, routing: NetworkRouting, intact: Topology) -> list[Controller]:
        """Return each slice's controller after its plans for ``routing``; none without slices."""
        if (deployment := self.deployment) is None:
            return []
        steps = self._list_planning_steps(deployment, routing, intact)
        return [
            reduce(
                Controller.run_step,
                steps,
                Controller(index, deployment.planning_model, each.finder.constraints, share),
            )
            for index, (each, share) in enumerate(
                zip(routing.allocations, deployment.share, strict=True)
            )
        ]

    def predict_next_splits(
        self, routing: NetworkRouting, controllers: Sequence[Controller]
    ) -> NetworkRouting:
        """Like ``predict_splits``, but ``controllers`` continue, and no relay is replayed."""
        if not (controllers and (last_step := controllers[0].last_step)):
            return routing
        network = self.build_network(routing.topology)
        steps = _build_steps(network, routing.demands, last_step.share, routing.share)
        controllers = [reduce(Controller.run_step, steps, each) for each in controllers]
        return self.apply_controller_splits(routing, controllers)

    def apply_controller_splits(
        self, routing: NetworkRouting, controllers: Sequence[Controller]
    ) -> NetworkRouting:
        if (deployment := self.deployment) is None:
            return routing
        splits = [each.compute_splits() for each in controllers]
        joined = _join_slices(splits, deployment.network.router_slice[self.demands.source])
        flows = apply_splits((routing.paths, routing.flow_gbps), joined, routing.limit_gbps)
        paths, flow_gbps = select_used_paths(*flows)
        return replace(routing, paths=paths, flow_gbps=flow_gbps)

    def _list_planning_steps(
        self, deployment: Deployment, routing: NetworkRouting, intact: Topology
    ) -> list[PlanningStep]:
        """After each change of the traffic or the links, controllers plan before shares follow."""
        states = [(intact, demands) for demands in self.earlier_demands]
        capacity_gbps = intact.compute_arc_capacity()
        if not np.array_equal(capacity_gbps, routing.topology.compute_arc_capacity()):
            states.append((intact, self.demands))
        states.append((routing.topology, routing.demands))
        shares: Iterable[FloatArray] = [deployment.share] * len(states)
        if self.share_mode is ShareMode.DYNAMIC:
            network = self.build_network(intact)
            inputs = ((demands, topology.compute_arc_capacity()) for topology, demands in states)
            constraints = self.build_constraints(routing.topology)
            shares = replay_relays(
                network, deployment.share, inputs, constraints, self.held_share, self.class_priority
            )
        share_pairs = pairwise([deployment.share, *shares])
        return [
            step
            for (topology, demands), (old, new) in zip(states, share_pairs, strict=True)
            for step in _build_steps(self.build_network(topology), demands, old, new)
        ]

    def move_demands(self, demands: Demands, topology: Topology) -> Demands:
        """Return the same pairs, with the traffic at the routers that are in service."""
        if not topology.has_routers:
            return demands
        is_in_service = find_routers_in_service(topology, (), self.drains.withdrawn_routers)
        return redivide_demands(demands, topology, is_in_service)

    def close_drained_exits(self, topology: Topology) -> Topology:
        """Return ``topology`` without the capacity out of sites that have no router in service.

        ``move_demands`` leaves their demands at their routers, though a withdrawn one takes none.
        """
        if not (topology.has_routers and self.drains.withdrawn_routers):
            return topology
        is_in_service = find_routers_in_service(topology, (), self.drains.withdrawn_routers)
        is_served = topology.find_sites_with(is_in_service)[topology.router_site]
        has_demand = np.bincount(self.demands.source, minlength=topology.router_count) > 0
        is_exit = topology.is_long_haul & (has_demand & ~is_served)[topology.arc_tail]
        is_closed = is_exit[topology.link_arcs]
        capacity_gbps = topology.compute_link_capacity()
        if not capacity_gbps[is_closed].any():
            return topology
        return topology.replace_capacity(capacity_gbps * ~is_closed)

    def _build_finders(
        self, topology: Topology, demands: Demands
    ) -> tuple[FloatArray, list[PathFinder]]:
        """Return ``share[slice, arc]``, and each slice's demands and limits."""
        capacity_gbps, network = topology.compute_arc_capacity(), self.build_network(topology)
        constraints = self.build_constraints(topology)
        share = self._settle_shares(demands, capacity_gbps, constraints)
        demand_slice = network.router_slice[self.demands.source]
        planned_share = share.copy()
        for router, fraction in self.reserved_fractions.items():
            index = network.router_slice[router]
            planned_share[index] = (planned_share[index] - fraction * share[index]).clip(min=0.0)
            demands = replace(demands, rate_gbps=demands.rate_gbps * (demands.source != router))
        return share, [
            PathFinder(
                network,
                demands.select_pairs(demand_slice == index),
                network.arc_ceilings.hard * slice_share * capacity_gbps,
                constraints,
            )
            for index, slice_share in enumerate(planned_share)
        ]

    def _route_slices(
        self,
        demands: Demands,
        share: FloatArray,
        finders: Sequence[PathFinder],
        starts: Sequence[Allocation | None],
        is_refined: bool,
    ) -> NetworkRouting:
        network, allocations, results = finders[0].network, [], []
        prices: list[FloatArray] = []
        demand_slice = network.router_slice[self.demands.source]
        is_optimal, unrefined_gbps = is_refined, np.zeros(len(demand_slice))
        for index, (finder, start) in enumerate(zip(finders, starts, strict=True)):
            allocations.append(route_demands(finder, start))
            prices += [solution.limit_price for solution in allocations[-1].solutions]
            first_paths, first_gbps = round_flows(finder, allocations[-1])
            paths, flow_gbps = reroute_classes(finder, first_paths, first_gbps)
            limited, limited_gbps = _apply_path_limit(finder, paths, flow_gbps)
            unrefined_gbps[demand_slice == index] = limited.sum_by_demand(limited_gbps)
            if is_refined:
                # Rerouting can spread a small loss over too many demands for the exact program.
                refined = refine_routing(finder, first_paths, first_gbps)
                if not refined.is_optimal and flow_gbps is not first_gbps:
                    refined = refine_routing(finder, paths, flow_gbps)
                paths, flow_gbps, price, is_slice_optimal = refined
                prices.append(price)
                is_optimal &= is_slice_optimal
            if network.arc_ceilings.has_soft_ceiling:
                paths, flow_gbps = _apply_soft_ceiling(finder, allocations[-1], paths, flow_gbps)
            results.append(select_used_paths(*_apply_path_limit(finder, paths, flow_gbps)))
        return NetworkRouting(
            network.topology,
            demands,
            *_join_slices(results, demand_slice),
            allocations,
            share,
            is_optimal,
            unrefined_gbps,
            np.max(prices, axis=0),
        )

    def build_network(self, topology: Topology) -> Network:
        count = topology.router_count
        depth = self.max_segment_depth or count
        network = Network(topology, 1, np.zeros(count, np.int32), depth, topology.site_count)
        if self.deployment is not None:
            network = replace(self.deployment.network, topology=topology)
        elif self.operator_policy:
            network = replace(network, operator_policy=self.operator_policy)
        if self.demands.has_classes:
            bound = self.latency_bound or network.latency_bound or LatencyBound()
            network = replace(network, latency_bound=bound)
        if self.max_utilization < 1:
            policy = network.get_operator_policy().limit_utilization(self.max_utilization)
            network = replace(network, operator_policy=policy)
        return network

    def build_constraints(self, topology: Topology) -> PathConstraints:
        """``topology`` has the live capacity, which decides the routers that a drain strands."""
        drains = self.drains.add_stranded_routers(topology)
        return self.build_network(topology).build_path_constraints(drains)

    def _settle_shares(
        self, demands: Demands, capacity_gbps: FloatArray, constraints: PathConstraints
    ) -> FloatArray:
        """Return ``share[slice, arc]``."""
        if self.deployment is None:
            return np.ones((1, len(capacity_gbps)))
        network, share = self.deployment.network, self.deployment.share
        policy = self.build_network(network.topology).operator_policy
        if self.share_mode is not ShareMode.DYNAMIC:
            return share
        return compute_settled_shares(
            replace(network, operator_policy=policy),
            share,
            demands,
            capacity_gbps,
            constraints,
            self.held_share,
            self.class_priority,
        )


def find_routed_demands(demands: Demands) -> BoolArray:
    """Return which demands between sites use a link."""
    is_routed: BoolArray = (demands.rate_gbps > 0) & (demands.source != demands.target)
    return is_routed


def _apply_path_limit(
    finder: PathFinder, paths: PathSet, flow_gbps: FloatArray
) -> tuple[PathSet, FloatArray]:
    """Return the flows on as many paths as a controller may give a weight."""
    if not finder.network.max_paths_per_policy:
        return paths, flow_gbps
    demands = finder.demands
    is_in_class = np.ones((1, paths.demand_count), bool)
    if demands.has_classes:
        is_in_class = demands.pair_class == np.arange(CLASS_COUNT)[:, None]
    paths, class_flow_gbps = route_on_few_paths(
        finder,
        paths,
        flow_gbps * is_in_class[:, paths.path_demand],
        demands.rate_gbps * is_in_class,
        finder.capacity_gbps,
    )
    return paths, np.asarray(class_flow_gbps.sum(axis=0))


def _apply_soft_ceiling(
    finder: PathFinder, allocation: Allocation, paths: PathSet, flow_gbps: FloatArray
) -> tuple[PathSet, FloatArray]:
    """Move flows that fit the hard ceiling toward the soft one, with equal carried rates."""
    hard_ceiling = finder.network.arc_ceilings.hard
    budget_gbps = finder.capacity_gbps / hard_ceiling
    start, class_gbps = allocation.get_start_flows(), allocation.traffic.class_gbps
    ceiling = compute_planned_ceiling(allocation.finder, budget_gbps, start, class_gbps)
    ceiling = np.minimum(ceiling, (1 - RESIDUAL_MARGIN) * hard_ceiling)
    limited = replace(finder, capacity_gbps=ceiling * budget_gbps)
    rounded = round_flows(limited, route_demands(limited, allocation))
    new_paths, new_gbps = refine_routing(limited, *rounded)[:2]
    split = new_gbps / new_paths.repeat_by_path(new_paths.sum_by_demand(new_gbps) + EPSILON_GBPS)
    return apply_splits((paths, flow_gbps), (new_paths, split), finder.capacity_gbps)


def _build_steps(
    network: Network, demands: Demands, old_share: FloatArray, new_share: FloatArray
) -> list[PlanningStep]:
    shares = [old_share] if np.array_equal(old_share, new_share) else [old_share, new_share]
    return [PlanningStep(network, demands, share) for share in shares]


def _list_starts(previous: NetworkRouting | None, slice_count: int) -> Sequence[Allocation | None]:
    return previous.allocations if previous else [None] * slice_count


def _join_slices(
    slice_flows: Sequence[tuple[PathSet, FloatArray]], demand_slice: IntArray
) -> tuple[PathSet, FloatArray]:
    """Return the paths and the flows of all demands, given those of each slice's demands."""
    paths = merge_paths(
        *(
            _expand_demands(slice_paths, demand_slice == index)
            for index, (slice_paths, _) in enumerate(slice_flows)
        )
    ).paths
    flow_gbps = np.empty(paths.path_count)
    order = np.argsort(demand_slice[paths.path_demand], kind="stable")
    flow_gbps[order] = np.concatenate([slice_gbps for _, slice_gbps in slice_flows])
    return paths, flow_gbps


def _expand_demands(paths: PathSet, is_selected: BoolArray) -> PathSet:
    """Return the ``paths`` of the selected demands, with no path for every other demand."""
    offset = build_offsets(is_selected.astype(np.int32))
    return replace(paths, demand_offset=paths.demand_offset[offset])
