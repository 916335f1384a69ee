"""Follows the traffic hop by hop, and compares it with the commands that were confirmed.

It reads only each router's policy table and offered traffic, and which links and routers are up.
It uses neither the routers' records nor any function of the guard or the planner.
"""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from checking.sequences.cluster import CommandedCluster
from checking.sequences.generator import Network, Step
from geltrun.model.classes import TrafficClass
from geltrun.model.plan import ForwardingKind

MIN_FLOW_GBPS = 1e-3
MAX_LOAD_FACTOR = 1.001

Hop = tuple[int, int]  # the sending and the receiving router


class Flow(NamedTuple):
    routers: tuple[int, ...]  # from the ingress to the egress
    traffic_class: int
    rate_gbps: float

    @property
    def hops(self) -> list[Hop]:
        return list(zip(self.routers, self.routers[1:], strict=False))


class Delivery(NamedTuple):
    total_gbps: float
    interactive_gbps: float

    def subtract(self, other: "Delivery") -> "Delivery":
        return Delivery(*(float(own - each) for own, each in zip(self, other, strict=True)))

    def scale(self, factor: float) -> "Delivery":
        return Delivery(*(factor * each for each in self))

    def is_within(self, limit: "Delivery") -> bool:
        return all(own <= each for own, each in zip(self, limit, strict=True))


class Oracle:
    def __init__(self, network: Network, cluster: CommandedCluster) -> None:
        self._cluster, self._network = cluster, network
        self._topology = topology = network.scenario.topology
        self._sites: list[int] = topology.router_site.tolist()
        self._hop_links: dict[Hop, list[int]] = defaultdict(list)
        for link, ends in enumerate(zip(topology.link_source, topology.link_target, strict=True)):
            for hop in ends, ends[::-1]:
                self._hop_links[int(hop[0]), int(hop[1])].append(link)
        traffic = network.scenario.traffic
        is_interactive = traffic.pair_class == TrafficClass.INTERACTIVE
        self.offered = Delivery(traffic.rate_gbps[0].sum(), traffic.rate_gbps[0] @ is_interactive)
        self._capacity_gbps: list[float] = topology.link_capacity_gbps.tolist()
        # Each element is the (kind, target) of a confirmed drain that includes the link.
        self._link_drains: list[set[tuple[str, int]]] = [set() for _ in self._capacity_gbps]
        self._drained = {"site": set[int](), "router": set[int]()}
        # The drains and freezes that were not refused, and whose reversal is not confirmed.
        self.attempted_steps: set[tuple[str, int]] = set()
        self._unknown_links: set[int] = set()  # a command that failed may have removed them
        self._frozen_routers: set[int] = set()
        self._frozen_paths: dict[int, set[tuple[int, ...]]] = {}  # by router
        self._possible_deployments = {0}

    def record_start(self, step: Step) -> None:
        """A command can take effect from its start, even if it then fails."""
        if step.action == "undrain":
            self._drained.get(step.kind, set()).discard(step.target)
            for link in self._list_links(step):
                # ``undrain --link`` returns a link in any case.
                drains = self._link_drains[link]
                drains -= set(drains) if step.kind == "link" else {(step.kind, step.target)}
        elif step.action == "unfreeze":
            for router in self._cluster.slice_routers[step.target]:
                self._frozen_routers.discard(router)
                self._frozen_paths.pop(router, None)

    def record_end(self, step: Step, is_confirmed: bool) -> None:
        """Call this unless the command was refused."""
        subject = step.kind, step.target
        if step.action in ("drain", "freeze"):
            self.attempted_steps.add(subject)
        elif step.action in ("undrain", "unfreeze") and is_confirmed:
            self.attempted_steps.discard(subject)
        if step.action == "drain" and is_confirmed:
            self._drained.get(step.kind, set()).add(step.target)
            for link in self._list_links(step):
                self._link_drains[link].add(subject)
        elif step.action == "freeze" and is_confirmed:
            self._frozen_routers.update(self._cluster.slice_routers[step.target])
        elif step.action in ("resize", "retire"):
            new_gbps = step.capacity_gbps * (step.action == "resize")
            old_gbps = 0.0 if is_confirmed else self._capacity_gbps[step.target]
            self._capacity_gbps[step.target] = max(old_gbps, new_gbps)
            if not is_confirmed:
                self._unknown_links.add(step.target)
        elif step.action == "migrate":
            self._possible_deployments.add(step.target)
            if step.kind == "finish" and is_confirmed:
                self._possible_deployments = {step.target}

    def record_frozen_paths(self) -> None:
        """Call this once the frozen controllers have finished their rollouts."""
        has_drains = any(kind != "slice" for kind, _ in self.attempted_steps)
        for router in self._frozen_routers:
            if not (router in self._cluster.routers and self._has_plan(router)):
                if has_drains:  # A plan that they make unusable becomes the precomputed paths.
                    self._frozen_paths.pop(router, None)
            else:
                paths = {flow.routers for flow in self._list_router_flows(router, -1.0)}
                self._frozen_paths.setdefault(router, paths)

    def record_disk_loss(self, router: int) -> None:
        """In a frozen slice, a plan that is lost becomes the precomputed paths."""
        self._frozen_paths.pop(router, None)

    def measure_delivery(self) -> Delivery:
        """A hop without capacity drops its flows, and an overloaded one a part of each."""
        flows, capacity_gbps = self._list_flows(), self._compute_capacities(False)
        flows = [flow for flow in flows if all(capacity_gbps[hop] for hop in flow.hops)]
        load_gbps, delivered_gbps = self._compute_loads(flows), np.zeros(len(TrafficClass))
        for flow in flows:
            fraction = min(1.0, *(capacity_gbps[hop] / load_gbps[hop] for hop in flow.hops))
            delivered_gbps[flow.traffic_class] += flow.rate_gbps * fraction
        return Delivery(
            *map(float, (sum(delivered_gbps), delivered_gbps[TrafficClass.INTERACTIVE]))
        )

    def find_violations(self) -> Iterator[tuple[str, str]]:
        """Yield the kind and a description of each confirmed command that is not in force."""
        flows, live_gbps = self._list_flows(), self._compute_capacities(False)
        policies = [
            self._network.deployments[index].network.get_operator_policy()
            for index in self._possible_deployments
        ]
        ceiling = max(
            min([1.0, *(rule.max_utilization for rule in policy.ceilings if rule.is_hard)])
            for policy in policies
        )
        usable_gbps = self._compute_capacities(True)
        for hop, load_gbps in self._compute_loads(flows).items():
            if load_gbps > MAX_LOAD_FACTOR * ceiling * usable_gbps[hop] + MIN_FLOW_GBPS:
                kind = "link_drain" if usable_gbps[hop] < live_gbps[hop] else "capacity"
                limit_gbps = ceiling * usable_gbps[hop]
                yield kind, f"hop {hop} has {load_gbps:.4g} Gbps; expected at most {limit_gbps:.4g}"
        for flow in flows:
            own_sites = {self._sites[flow.routers[0]], self._sites[flow.routers[-1]]}
            if self._drained["site"] & {self._sites[e] for e in flow.routers} - own_sites:
                yield "site_drain", f"{flow} transits a drained site"
            if self._drained["router"].intersection(flow.routers) and self._has_detour(flow):
                yield "router_drain", f"{flow} uses a drained router, and has a detour"
            if all(self._is_excluded(flow, index) for index in self._possible_deployments):
                yield "exclusion", f"{flow} uses an excluded link"
            paths = self._frozen_paths.get(flow.routers[0])
            if paths and flow.routers not in paths and self._has_plan(flow.routers[0]):
                yield "freeze", f"{flow} is not in the frozen plan"

    def find_idle_routers(self) -> list[int]:
        """Return those that get no traffic, although they have a long-haul link and no drain."""
        drained_links = self._list_attempted_links()
        return [
            router
            for router in self._cluster.routers
            if ("router", router) not in self.attempted_steps
            and not self._cluster.get_offered_rates(router).any()
            and any(
                hop[0] == router
                and self._sites[hop[1]] != self._sites[router]
                and ("router", hop[1]) not in self.attempted_steps
                and any(self._capacity_gbps[link] for link in set(links) - drained_links)
                for hop, links in self._hop_links.items()
            )
        ]

    def _has_detour(self, flow: Flow) -> bool:
        """Return whether a permitted path avoids every drained router.

        Only the lack of one lets a drained router relay for its siblings, or be an egress. The
        path starts at the flow's ingress, or at a sibling if that is drained or has no other exit.
        """
        sites, attempted = self._sites, self.attempted_steps
        source_site, target_site = sites[flow.routers[0]], sites[flow.routers[-1]]
        own_sites, closed_links = (source_site, target_site), self._list_attempted_links()
        closed_links |= self._cluster.link_layer.failed_links
        open_routers = {
            router
            for router in self._cluster.routers
            if ("router", router) not in attempted
            and (sites[router] in own_sites or ("site", sites[router]) not in attempted)
        }
        hops = [
            hop
            for hop, links in self._hop_links.items()
            if open_routers.issuperset(hop)
            and any(self._capacity_gbps[link] for link in set(links) - closed_links)
            and not any(
                self._is_excluded(flow._replace(routers=hop), index)
                for index in self._possible_deployments
            )
        ]
        reached = {flow.routers[0]}
        if flow.routers[0] in self._drained["router"]:
            reached = {router for router in open_routers if sites[router] == source_site}
        for _ in range(self._network.deployments[0].network.max_segment_depth):
            reached |= {head for tail, head in hops if tail in reached}
        return any(sites[router] == target_site for router in reached)

    def _is_excluded(self, flow: Flow, deployment_index: int) -> bool:
        policy = self._network.deployments[deployment_index].network.get_operator_policy()
        links = {link for hop in flow.hops for link in self._hop_links[hop]}
        return any(
            flow.traffic_class in rule.classes and links.intersection(self._topology.link_tags[tag])
            for rule in policy.exclusions
            for tag in rule.tags
        )

    def _has_plan(self, router: int) -> bool:
        kind = self._cluster.routers[router].status.kind
        return kind in (ForwardingKind.PLAN, ForwardingKind.REPAIR)

    def _list_links(self, step: Step) -> tuple[int, ...]:
        if step.kind == "group":
            return self._topology.group_links[f"group-{step.target}"]
        return (step.target,) if step.kind == "link" else ()

    def _list_attempted_links(self) -> set[int]:
        steps = (Step("drain", *subject) for subject in self.attempted_steps)
        return self._unknown_links.union(*map(self._list_links, steps))

    def _compute_capacities(self, excludes_drains: bool) -> dict[Hop, float]:
        failed_links, routers = self._cluster.link_layer.failed_links, self._cluster.routers
        return {
            hop: (hop[0] in routers and hop[1] in routers)
            * sum(
                self._capacity_gbps[link]
                for link in links
                if link not in failed_links and not (excludes_drains and self._link_drains[link])
            )
            for hop, links in self._hop_links.items()
        }

    def _list_flows(self) -> list[Flow]:
        routers = self._cluster.routers
        return [flow for each in routers for flow in self._list_router_flows(each, MIN_FLOW_GBPS)]

    def _list_router_flows(self, router: int, min_gbps: float) -> Iterator[Flow]:
        table = self._cluster.routers[router].core.policies
        offered_gbps, paths = self._cluster.get_offered_rates(router), table.paths
        heads, offsets = self._topology.arc_head[paths.arc].tolist(), paths.path_offset.tolist()
        weights, first_paths = table.weight.tolist(), paths.demand_offset.tolist()
        classes, limits_gbps = table.policy_class.tolist(), table.rate_limit_gbps.tolist()
        for policy, site in enumerate(table.endpoint.tolist()):
            rate_gbps = offered_gbps[(classes[policy], site) if table.has_classes else site]
            indexes = range(first_paths[policy], first_paths[policy + 1])
            total_weight = max(sum(weights[path] for path in indexes), 1)
            for path in indexes:
                path_gbps = min(rate_gbps, limits_gbps[policy]) * weights[path] / total_weight
                if path_gbps > min_gbps:
                    routers = router, *heads[offsets[path] : offsets[path + 1]]
                    yield Flow(routers, classes[policy], float(path_gbps))

    @staticmethod
    def _compute_loads(flows: list[Flow]) -> dict[Hop, float]:
        load_gbps: dict[Hop, float] = defaultdict(float)
        for flow in flows:
            for hop in flow.hops:
                load_gbps[hop] += flow.rate_gbps
        return load_gbps
