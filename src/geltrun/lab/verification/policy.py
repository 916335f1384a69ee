"""The operator's policy, checked on the logged tables and on the replay of true demand.

The rules are resolved here from their names, so that a bug in the resolution that planners and
routers share cannot hide itself.

- Hard ceilings hold at every instant, except in a bundle's first second after a member fails.
- Exclusions hold for every path that a rate limit lets traffic onto, in every lease state.
- A latency bound is soft. A headend whose allowance is full spills onto a slower path until its
  next plan. So a pair violates the bound if it exceeds it at the end of an undisturbed cycle, while
  a live path within it has ample room in the slice's shares. One cycle is excused if the spill
  began after one of that cycle's plans had kept the bound.
"""

from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from functools import cache

import numpy as np
from msgspec import UnsetType

from geltrun.lab.verification.traffic import UTILIZATION_TOLERANCE
from geltrun.lab.verification.verdict import Verdict, build_verdict
from geltrun.model.arrays import BoolArray, FloatArray, IntArray
from geltrun.model.classes import CLASS_NAMES, TrafficClass
from geltrun.model.deployment import Network
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.model.policy import OperatorPolicy, SitePairs
from geltrun.model.topology import Topology

# Estimates are noisy, so a headend may spill this much of a pair's traffic onto a slower path.
MAX_SPILLED_FRACTION = 0.25
# A path has ample room if the pair fits into this fraction of its slice's share of every arc.
MAX_SHARE_FILL = 0.5
LATENCY_TOLERANCE_MS = 1e-6


@dataclass(eq=False)
class PolicyFindings:
    """Of one cycle, with at most one entry for each arc, router or pair."""

    ceiling_violations: list[str] = field(default_factory=list)
    exclusion_violations: dict[int, str] = field(default_factory=dict)
    spills: dict[tuple[int, int], str] = field(default_factory=dict)  # by router and target site
    planned_spills: set[tuple[int, int]] = field(default_factory=set)  # that every plan had too
    ceiling_fill: float | None = None  # the highest utilization over its hard ceiling
    table_count: int = 0  # that were checked against an exclusion
    bounded_gbps: float = 0.0  # admitted under a latency rule, at the end of the cycle
    above_bound_gbps: float = 0.0  # the part of that on slower paths


@dataclass(frozen=True, eq=False)
class SettledSlice:
    """The state of one slice at the end of a cycle in which its controller was free to plan."""

    tables: dict[int, PolicyTable]  # by router
    planned_tables: dict[int, list[PolicyTable]]  # by router, as it installed the cycle's plans
    offered_gbps: dict[int, FloatArray]  # by router, [class, site]
    growth_gbps: dict[int, FloatArray]  # the part of that which its controller may not have seen
    budget_gbps: FloatArray  # [arc], its share of the usable capacity
    latency_ms: FloatArray  # [arc], of its slowest live member
    drained_routers: frozenset[int]


class PolicyChecker:
    def __init__(self, network: Network) -> None:
        self._topology, self._max_hops = network.topology, network.max_segment_depth
        self._get_rules = cache(lambda policy: _Rules(policy, network.topology))
        # By router and policy: the last paths, and the first excluded arc of each or else -1.
        self._excluded: dict[tuple[int, OperatorPolicy], tuple[PathSet, IntArray]] = {}

    def check_ceilings(
        self,
        findings: PolicyFindings,
        policies: Collection[OperatorPolicy],
        utilization: FloatArray,
    ) -> None:
        """``utilization[arc]`` is the peak of a period in which ``policies`` were in force."""
        ceiling = np.max([self._get_rules(policy).hard_ceiling for policy in policies], axis=0)
        if len(arcs := np.flatnonzero(ceiling < 1)):
            findings.ceiling_fill = float((utilization / ceiling)[arcs].max())
        arcs = arcs[utilization[arcs] > ceiling[arcs] + UTILIZATION_TOLERANCE]
        for arc in arcs[np.argsort((ceiling - utilization)[arcs])]:
            source, target = self._topology.get_arc_routers(arc)
            findings.ceiling_violations.append(
                f"the link from {source!r} to {target!r} reached {utilization[arc]:.2%}, above "
                f"its hard ceiling of {ceiling[arc]:.1%}"
            )

    def check_exclusions(
        self,
        findings: PolicyFindings,
        policies: Collection[OperatorPolicy],
        router: int,
        table: PolicyTable,
    ) -> None:
        """``table`` must obey one of ``policies``."""
        if not (policies and all(policy.exclusions for policy in policies)):
            return
        findings.table_count += 1
        excluded_arcs = [self._find_excluded_arcs(policy, router, table) for policy in policies]
        is_used = (table.weight > 0) & (table.rate_limit_gbps > 0)[table.paths.path_demand]
        if all((is_used & (arc >= 0)).any() for arc in excluded_arcs):
            path = int((is_used & (excluded_arcs[0] >= 0)).argmax())
            source, target = self._topology.get_arc_routers(excluded_arcs[0][path])
            findings.exclusion_violations.setdefault(
                router,
                f"{self._describe_traffic(router, table, table.paths.path_demand[path])} used the "
                f"excluded link from {source!r} to {target!r}",
            )

    def check_latency(
        self, findings: PolicyFindings, policy: OperatorPolicy, state: SettledSlice
    ) -> None:
        rules, arc_count = self._get_rules(policy), self._topology.arc_count
        room_gbps = MAX_SHARE_FILL * rules.hard_ceiling * state.budget_gbps
        suspects = []
        for router, table in state.tables.items():
            paths, is_interactive = table.paths, table.policy_class == TrafficClass.INTERACTIVE
            flow_gbps = table.compute_path_flow(state.offered_gbps[router])
            flow_gbps *= is_interactive[paths.path_demand]
            room_gbps = room_gbps - paths.compute_arc_load(flow_gbps, arc_count)
            bound_ms = rules.bound_ms[self._topology.router_site[router], table.endpoint]
            latency_ms = paths.sum_along_paths(state.latency_ms) - LATENCY_TOLERANCE_MS
            rate_gbps = paths.sum_by_demand(flow_gbps) * np.isfinite(bound_ms)
            above_gbps = paths.sum_by_demand(flow_gbps * (latency_ms > bound_ms[paths.path_demand]))
            findings.bounded_gbps += float(rate_gbps.sum())
            findings.above_bound_gbps += float(above_gbps.sum())
            settled_gbps = above_gbps - table.select_rates(state.growth_gbps[router])
            for index in np.flatnonzero(settled_gbps > MAX_SPILLED_FRACTION * rate_gbps):
                suspects.append((router, index, bound_ms[index], above_gbps[index]))
        for router, index, max_ms, gbps in suspects:
            table = state.tables[router]
            is_usable = (room_gbps >= gbps) & ~rules.list_excluded_arcs(router, table, index)
            lowest_ms = self._find_lowest_latency(router, table.endpoint[index], is_usable, state)
            if lowest_ms <= max_ms:
                pair = router, int(table.endpoint[index])
                fractions = (
                    _compute_slow_fraction(each, pair[1], state.latency_ms, max_ms)
                    for each in state.planned_tables.get(router, [])
                )
                if min(fractions, default=0.0) > MAX_SPILLED_FRACTION:
                    findings.planned_spills.add(pair)
                findings.spills[pair] = (
                    f"{gbps:.3g} Gbps of {self._describe_traffic(router, table, index)} exceeded "
                    f"{max_ms:g} ms, although a path of {lowest_ms:g} ms had room"
                )

    def _find_lowest_latency(
        self, router: int, site: int, is_usable: BoolArray, state: SettledSlice
    ) -> float:
        """Bellman-Ford, whose rounds count the hops."""
        topology, drained = self._topology, list(state.drained_routers - {router})
        arcs = np.flatnonzero(is_usable & ~np.isin(topology.arc_head, drained))
        distance_ms = np.where(np.arange(topology.router_count) == router, 0.0, np.inf)
        for _ in range(self._max_hops):
            reached_ms = distance_ms[topology.arc_tail[arcs]] + state.latency_ms[arcs]
            np.minimum.at(distance_ms, topology.arc_head[arcs], reached_ms)
        return float(distance_ms[topology.router_site == site].min())

    def _find_excluded_arcs(
        self, policy: OperatorPolicy, router: int, table: PolicyTable
    ) -> IntArray:
        paths, known = table.paths, self._excluded.get((router, policy))
        if known and known[0] is paths:  # a refit
            return known[1]
        excluded_arc = np.full(paths.path_count, -1, np.int32)
        for is_selected, is_excluded in self._get_rules(policy).match_exclusions(router, table):
            hops = np.flatnonzero(is_excluded[paths.arc])
            hops = hops[is_selected[paths.path_demand[paths.hop_path[hops]]]]
            excluded_arc[paths.hop_path[hops]] = paths.arc[hops]
        self._excluded[router, policy] = paths, excluded_arc
        return excluded_arc

    def _describe_traffic(self, router: int, table: PolicyTable, index: int | np.integer) -> str:
        name = f"{CLASS_NAMES[table.policy_class[index]]} " if table.has_classes else ""
        source = self._topology.router_names[router]
        target = self._topology.site_names[table.endpoint[index]]
        return f"{name}traffic from {source!r} to {target!r}"


class _Rules:
    """One policy in terms of indexes."""

    def __init__(self, policy: OperatorPolicy, topology: Topology) -> None:
        self._topology, self._tail_site = topology, topology.router_site[topology.arc_tail]
        self._exclusions = [
            (
                rule.classes,
                self._match_pairs(rule.pairs),
                self._select_arcs(_collect_members(topology.link_tags, rule.tags)),
                np.isin(self._tail_site, _collect_members(topology.site_tags, rule.tags)),
            )
            for rule in policy.exclusions
        ]
        self.bound_ms = np.full((topology.site_count,) * 2, np.inf)  # [source site, target site]
        for bound in sorted(policy.latency_bounds, key=lambda rule: -rule.max_latency_ms):
            self.bound_ms[self._match_pairs(bound.pairs)] = bound.max_latency_ms
        self.hard_ceiling = np.ones(topology.arc_count)
        # Later assignments win: the rules for some links, and among equals the lowest.
        for rule in sorted(
            (rule for rule in policy.ceilings if rule.is_hard),
            key=lambda rule: (not rule.is_network_wide, -rule.max_utilization),
        ):
            links = _collect_members(topology.link_tags, rule.tags)
            links += map(topology.get_link_index, rule.links)
            for site in _collect_members(topology.site_tags, rule.tags):
                links += topology.find_site_links(site)
            is_selected = self._select_arcs(links) | rule.is_network_wide
            if rule.pairs:
                ends = self._tail_site, topology.arc_head_site
                is_selected |= self._match_pairs(rule.pairs)[ends]
            self.hard_ceiling[is_selected] = rule.max_utilization

    def match_exclusions(
        self, router: int, table: PolicyTable
    ) -> Iterable[tuple[BoolArray, BoolArray]]:
        """Yield, for each rule, the SR policies that it selects and the arcs that it excludes."""
        site = self._topology.router_site[router]
        for classes, is_pair, is_tagged, is_transit in self._exclusions:
            if (is_selected := is_pair[site, table.endpoint]).any():
                if table.has_classes:  # Otherwise each of its policies carries every class.
                    is_selected &= np.isin(table.policy_class, classes)
                yield is_selected, is_tagged | is_transit & (self._tail_site != site)

    def list_excluded_arcs(self, router: int, table: PolicyTable, index: np.intp) -> BoolArray:
        masks = [
            arcs for is_selected, arcs in self.match_exclusions(router, table) if is_selected[index]
        ]
        return np.asarray(np.any([np.zeros(self._topology.arc_count), *masks], axis=0))

    def _match_pairs(self, pairs: SitePairs) -> BoolArray:
        near, far = (
            np.array([not names or name in names for name in self._topology.site_names])
            for names in (set(pairs.sites), set(pairs.peer_sites))
        )
        return np.asarray(near[:, None] & far | far[:, None] & near)

    def _select_arcs(self, links: list[int]) -> BoolArray:
        bundles = self._topology.link_bundle[links]
        return np.isin(np.arange(self._topology.arc_count) // 2, bundles)


def _compute_slow_fraction(
    table: PolicyTable, site: int, latency_ms: FloatArray, max_latency_ms: float
) -> float:
    """Return the part of the interactive traffic to ``site`` whose path exceeds the bound."""
    is_selected = (table.endpoint == site) & (table.policy_class == TrafficClass.INTERACTIVE)
    is_slow = table.paths.sum_along_paths(latency_ms) - LATENCY_TOLERANCE_MS > max_latency_ms
    return float(table.compute_splits() @ (is_slow & is_selected[table.paths.path_demand]))


def _collect_members(
    members: dict[str, tuple[int, ...]] | UnsetType, tags: Iterable[str]
) -> list[int]:
    return [index for tag in tags for index in (members or {}).get(tag, ())]


def judge_policy(
    policies: Collection[OperatorPolicy], findings: dict[int, PolicyFindings]
) -> dict[str, Verdict]:
    """Return a verdict on each kind of rule that ``policies`` have. ``findings`` is by cycle."""

    def list_violations(select: Callable[[PolicyFindings], Iterable[str]]) -> Sequence[str]:
        return [f"{text} in cycle {c}" for c, each in findings.items() for text in select(each)]

    verdicts, cycles = {}, findings.values()
    if any(rule.is_hard for policy in policies for rule in policy.ceilings):
        fills = [each.ceiling_fill for each in cycles if each.ceiling_fill is not None]
        verdicts["ceilings"] = build_verdict(
            list_violations(lambda each: each.ceiling_violations),
            f"worst link at {max(fills, default=0):.1%} of its hard ceiling in {len(fills)} cycles",
            bool(fills),
        )
    if any(policy.exclusions for policy in policies):
        table_count = sum(each.table_count for each in cycles)
        verdicts["exclusions"] = build_verdict(
            list_violations(lambda each: each.exclusion_violations.values()),
            f"{table_count:,} forwarding states avoided the excluded links and sites",
            table_count > 0,
        )
    if any(policy.latency_bounds for policy in policies):
        bounded_gbps = sum(each.bounded_gbps for each in cycles)
        above_fraction = sum(each.above_bound_gbps for each in cycles) / (bounded_gbps or 1.0)
        evidence = f"{1 - above_fraction:.3%} of the bounded traffic was within its bound"
        if spill_count := sum(len(each.spills) for each in cycles):
            evidence += f"; pairs that exceeded it after a refit, despite room: {spill_count}"
        verdicts["latency_bounds"] = build_verdict(
            (
                f"{text} in cycle {cycle}"
                for cycle, each in findings.items()
                for pair, text in each.spills.items()
                if pair in each.planned_spills
                or (cycle - 1 in findings and pair in findings[cycle - 1].spills)
            ),
            evidence if bounded_gbps else "no undisturbed cycle had bounded traffic",
            bounded_gbps > 0,
        )
    return verdicts
