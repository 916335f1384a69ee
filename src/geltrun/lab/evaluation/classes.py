"""The report's figures by traffic class."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from geltrun.lab.evaluation.baselines import BaselineRates
from geltrun.lab.evaluation.replay import CycleReplay
from geltrun.lab.evaluation.schema import ClassTraffic
from geltrun.lab.verification.traffic import ClassCycle, compute_ratio
from geltrun.model.arrays import FloatArray, IntArray
from geltrun.model.classes import CLASS_NAMES, TrafficClass
from geltrun.model.traffic import Demands


def measure_classes(
    demands: Demands,
    replay: CycleReplay,
    baselines: BaselineRates | None,
    satisfaction: FloatArray,
    router_pair_class: IntArray,
) -> dict[str, ClassCycle]:
    """Return one cycle's figures of each class that ``demands`` has.

    The last two arrays are by pair of sites.
    """
    classes = {}
    for index in np.unique(demands.pair_class).tolist():
        is_member = demands.pair_class == index
        classes[CLASS_NAMES[index]] = ClassCycle(
            float(demands.rate_gbps @ is_member),
            float(replay.pair_delivered_gbps @ is_member),
            replay.above_bound_gbps if index == TrafficClass.INTERACTIVE else None,
            float(np.fmin.reduce(satisfaction[router_pair_class == index], initial=1.0)),
            *(baselines.compute_class_means(index) if baselines else (None, None)),
        )
    return classes


def add_cycle_totals(traffic: ClassTraffic, cycles: Sequence[ClassCycle]) -> ClassTraffic:
    """Return ``traffic`` with the keys that only a scenario with classes has."""
    delivered_gbps = traffic.throughput_vs_offered * traffic.offered_gbps * len(cycles)

    def compare_with(rates_gbps: list[float | None]) -> float | None:
        if None in rates_gbps:
            return None
        return compute_ratio(delivered_gbps, sum(filter(None, rates_gbps)))

    within_bound = None
    if cycles[0].above_bound_gbps is not None:
        replayed_gbps = sum(cycle.delivered_gbps for cycle in cycles)
        above_gbps = sum(cycle.above_bound_gbps or 0.0 for cycle in cycles)
        within_bound = compute_ratio(replayed_gbps - above_gbps, replayed_gbps)
    return replace(
        traffic,
        throughput_vs_central=compare_with([cycle.central_gbps for cycle in cycles]),
        throughput_vs_optimum=compare_with([cycle.optimum_gbps for cycle in cycles]),
        within_latency_bound=within_bound,
        min_pair_satisfaction=min(cycle.min_pair_satisfaction for cycle in cycles),
    )
