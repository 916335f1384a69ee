"""Select upgrades with which the network can be provisioned, and then does what was predicted.

``UpgradeSelection`` assumes that a circuit only adds capacity. But one that is slower than its
bundle can put a latency rule out of reach, and ``provision`` limits the hops of a path.
"""

from collections.abc import Callable, Collection, Sequence
from dataclasses import replace
from functools import partial

from geltrun.model.classes import TrafficClass
from geltrun.te.offline.circuits import Circuit, append_circuits
from geltrun.te.offline.upgrade_selection import UpgradePlan, UpgradeSelection
from geltrun.te.offline.what_if import FailureImpact, FailureKind, WhatIfAnalysis
from geltrun.te.operator_policy import find_unsatisfied_pairs
from geltrun.te.segment_depth import select_segment_depth

BuildAnalysis = Callable[[Sequence[Circuit]], WhatIfAnalysis]


def select_deployable_upgrades(
    build_analysis: BuildAnalysis,
    candidates: Sequence[Circuit],
    kinds: Collection[FailureKind],
    lowest_class: TrafficClass,
    impacts: Sequence[FailureImpact] | None,
) -> UpgradePlan:
    """The arguments are those of ``UpgradeSelection``. ``impacts`` may lack the segment depth."""
    build_analysis = partial(_limit_segment_depth, build_analysis)
    original = build_analysis(())
    count_violations = _build_violation_counter(original)

    def select_circuits(known_impacts: Sequence[FailureImpact] | None) -> UpgradePlan:
        selection = UpgradeSelection(build_analysis, candidates, kinds, lowest_class)
        return selection.select_circuits(known_impacts)

    candidates = [
        e for e in candidates if not (_slows_bundle(original, e) and count_violations([e]))
    ]
    plan = select_circuits(impacts)
    depth, max_hop_count = original.predictor.max_segment_depth, original.intact.router_count - 1
    if impacts is not None and not plan.circuits and depth and depth < max_hop_count:
        plan = select_circuits(impacts := None)  # No sweep has had the limit yet.
    min_cost = plan.min_cost
    while count_violations(plan.circuits):  # Each of them is harmless by itself.
        selected = [replace(each, circuit_id="") for each in plan.circuits]
        slower = [each for each in selected if _slows_bundle(original, each)] or selected
        worst = min(slower, key=lambda c: count_violations([e for e in selected if e != c]))
        candidates = [each for each in candidates if replace(each, circuit_id="") != worst]
        plan = select_circuits(impacts)
    return replace(plan, min_cost=min(min_cost, plan.cost))


def _limit_segment_depth(build_analysis: BuildAnalysis, added: Sequence[Circuit]) -> WhatIfAnalysis:
    """Without a deployment, apply the depth that ``provision`` gives the upgraded network."""
    analysis = build_analysis(added)
    if (predictor := analysis.predictor).deployment:
        return analysis
    policy, has_classes = predictor.operator_policy, predictor.demands.has_classes
    depth = select_segment_depth(analysis.intact, policy, has_classes)
    return replace(analysis, predictor=replace(predictor, max_segment_depth=depth))


def _build_violation_counter(analysis: WhatIfAnalysis) -> Callable[[Sequence[Circuit]], int]:
    """Return a function that counts the pairs for which circuits make the policy unsatisfiable."""
    policy, has_classes = analysis.predictor.operator_policy, analysis.predictor.demands.has_classes
    known_pairs = find_unsatisfied_pairs(policy, analysis.intact, has_classes)

    def count_violations(circuits: Sequence[Circuit]) -> int:
        upgraded = append_circuits(analysis.intact, circuits)
        return len(find_unsatisfied_pairs(policy, upgraded, has_classes) - known_pairs)

    return count_violations


def _slows_bundle(analysis: WhatIfAnalysis, circuit: Circuit) -> bool:
    topology = analysis.intact
    source, target = map(topology.get_router_index, (circuit.source, circuit.target))
    is_own = (topology.arc_tail == source) & (topology.arc_head == target)
    return bool((topology.arc_max_latency_ms[is_own] < circuit.latency_ms).any())
