"""Raise the estimate of an interactive pair whose rate limit drops traffic. No I/O.

Reads have a bias that no filter can remove, and headroom for it would idle too much of a full link.
A saturated rate limit is a lower bound of the pair's rate. So each read raises the estimate to one
step above that limit, until the drops end. See journal/bug-interactive-dropped-beside-own-bulk.md.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.model.classes import TrafficClass
from geltrun.model.messages import RouterStatus
from geltrun.model.traffic import DemandEstimate, Demands

_STEP_FACTOR = 1.02  # also the most by which a correction exceeds the rate that caused it
_MAX_FACTOR = 1.25  # a larger error is a change of traffic, which the reads show
_MIN_INCREASE_FACTOR = 1.005  # below it, the plan lacks capacity and not a higher estimate
_LIFETIME_CYCLES = 3


class _Correction(NamedTuple):
    """``factor`` scales the estimate, so a correction follows falling traffic."""

    factor: float
    max_rate_gbps: float
    last_cycle: int


class RateCorrections:
    def __init__(self) -> None:
        self._limits_gbps: dict[int, dict[int, float]] = {}  # by site and endpoint
        self._corrections: dict[tuple[int, int], _Correction] = {}  # by (site, endpoint)

    def record_status(self, status: RouterStatus) -> None:
        self._limits_gbps[status.site] = dict(status.saturated_limits_gbps)

    def correct_estimate(self, estimate: DemandEstimate) -> tuple[DemandEstimate, bool]:
        """Also return whether a correction has increased, which needs new plans."""
        corrections = self._corrections = {
            pair: each
            for pair, each in self._corrections.items()
            if estimate.cycle <= each.last_cycle
        }
        limits_gbps = {
            (site, endpoint): limit_gbps
            for site, limits in self._limits_gbps.items()
            for endpoint, limit_gbps in limits.items()
        }
        if not (pairs := sorted(corrections.keys() | limits_gbps.keys())):
            return estimate, False
        source, target = np.array(pairs, np.int32).T
        classes = np.full(len(pairs), TrafficClass.INTERACTIVE, np.int8)
        selected = Demands(source, target, np.zeros(len(pairs)), classes)
        rate_gbps, has_increased = estimate.demands.rate_gbps.copy(), False
        for pair, index in zip(pairs, selected.find_pairs_in(estimate.demands), strict=True):
            if index < 0:
                continue
            read_gbps = rate_gbps[index]
            if old := corrections.get(pair):
                rate_gbps[index] = max(min(old.factor * read_gbps, old.max_rate_gbps), read_gbps)
            next_gbps = _STEP_FACTOR * limits_gbps.get(pair, 0.0)
            if _MIN_INCREASE_FACTOR * rate_gbps[index] < next_gbps <= _MAX_FACTOR * read_gbps:
                last_cycle = estimate.cycle + _LIFETIME_CYCLES
                corrections[pair] = _Correction(next_gbps / read_gbps, next_gbps, last_cycle)
                rate_gbps[index], has_increased = next_gbps, True
        return replace(estimate, demands=estimate.demands.build_demands(rate_gbps)), has_increased
