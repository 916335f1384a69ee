"""The controllers' logged demand estimates, aligned with the scenario's pairs."""

import itertools
from dataclasses import dataclass

import numpy as np

from geltrun.lab.evaluation.conditions import Environment
from geltrun.model.arrays import FloatArray, take_matches
from geltrun.model.events import DemandEstimated
from geltrun.model.node import NodeId, Role
from geltrun.model.traffic import Demands, TrafficSeries, match_pairs
from geltrun.storage.event_log import read_events
from geltrun.storage.run_directory import RunDirectory

DISAGREEMENT_RATIO = 1.1


@dataclass(frozen=True, eq=False)
class CycleEstimates:
    by_slice: dict[int, FloatArray]  # [pair] of each controller that was up; NaN if not observed

    def compute_mean(self, previous_demands: Demands) -> Demands:
        """If every controller is down, the central baseline reads the last cycle without noise."""
        if not self.by_slice:
            return previous_demands
        rate_gbps = np.array(list(self.by_slice.values()), np.float64)
        observer_count = np.maximum(np.isfinite(rate_gbps).sum(axis=0), 1)
        mean_gbps = np.nansum(rate_gbps, axis=0) / observer_count
        return Demands(previous_demands.source, previous_demands.target, mean_gbps)

    def compute_disagreement(self) -> float | None:
        """Return the fraction of pairs on which two controllers differ by 10% or more."""
        fractions = []
        for first, second in itertools.pairwise(self.by_slice.values()):
            high, low = np.maximum(first, second), np.minimum(first, second)
            if (high > 0).any():
                fractions.append((high >= DISAGREEMENT_RATIO * low)[high > 0].mean())
        return float(np.mean(fractions)) if fractions else None


def read_estimates(
    run_directory: RunDirectory, environment: Environment, cycles: range, traffic: TrafficSeries
) -> dict[int, CycleEstimates]:
    estimates = {cycle: CycleEstimates({}) for cycle in cycles}
    since_s = environment.settings.get_cycle_start(cycles.start - 1)
    for slice_index in range(environment.network.slice_count):
        path = run_directory.get_event_log_path(NodeId(Role.CONTROLLER, slice_index))
        for event in read_events(path, [DemandEstimated], since_s):
            if not isinstance(event, DemandEstimated) or event.cycle < cycles.start:
                continue
            if event.cycle >= cycles.stop:
                break
            estimates[event.cycle].by_slice[slice_index] = _align_rates(event.demands, traffic)
    return estimates


def _align_rates(demands: Demands, traffic: TrafficSeries) -> FloatArray:
    index = match_pairs(traffic.source, traffic.target, demands)
    return take_matches(demands.rate_gbps, index, np.nan).astype(np.float32)
