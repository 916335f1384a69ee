"""Estimate how much more traffic new plans would admit than the installed ones, without a solve."""

import statistics
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray, sum_by_index
from geltrun.model.packing import EPSILON_GBPS, fill_flows
from geltrun.model.plan import Routing
from geltrun.te.installed_routings import InstalledRoutings

# A change of one policy's estimated rate is noise below this multiple of the median change between
# two reads. For a filter of gain 0.1 that is three deviations of the difference of two estimates.
_NOISE_MULTIPLE = 15.0
_MAX_NOISE_FRACTION = 0.12
_NOISE_READ_COUNT = 5
_BUDGET_VALUE = 0.03  # the Gbps of unserved traffic that one more Gbps of an arc's budget admits
_MAX_FULL_SPARE = 0.05  # the unused fraction of a full arc's budget, which holds margins
_FILL_ROUNDS = 2
# A policy is *underserved* below this fraction of its rate. However small it is, a new one counts
# as the second fraction of the slice's traffic.
MIN_SERVED_FRACTION = 0.1
_UNDERSERVED_GAIN = 0.003


class PlannedRouting(NamedTuple):
    """One headend's routing, with the inputs for which it was planned."""

    routing: Routing
    rate_gbps: FloatArray  # [site] or [class, site]
    capacity_gbps: FloatArray  # [arc]


class ReplanGain(NamedTuple):
    """The fractions are of the slice's traffic."""

    gained_fraction: float = 0.0
    planned_loss_fraction: float = 0.0  # what the installed plans lost when they were new
    ranked_routers: tuple[int, ...] = ()  # those that would contribute the most come first
    loss_fraction: float = 0.0  # what the installed plans lose now; a bound on the real gain


class NoiseMeter:
    """Measures the relative change of an estimated rate that noise explains."""

    def __init__(self) -> None:
        self.noise_fraction = _MAX_NOISE_FRACTION
        self._rate_gbps: FloatArray = np.zeros(0)
        self._changes: deque[float] = deque(maxlen=_NOISE_READ_COUNT)  # each read's median

    def record_rates(self, rate_gbps: FloatArray) -> None:
        last_gbps, self._rate_gbps = self._rate_gbps, rate_gbps
        if last_gbps.shape == rate_gbps.shape and (is_active := last_gbps * rate_gbps > 0).any():
            change = np.abs(rate_gbps[is_active] / last_gbps[is_active] - 1)
            self._changes.append(float(np.median(change)))
            noise_fraction = _NOISE_MULTIPLE * statistics.median_low(self._changes)
            self.noise_fraction = min(noise_fraction, _MAX_NOISE_FRACTION)


class GainEstimator:
    def __init__(self, planned: Mapping[int, PlannedRouting]) -> None:
        self._routers = list(planned)
        capacity_gbps = np.array([each.capacity_gbps for each in planned.values()])
        self._installed = installed = InstalledRoutings(
            {router: each.routing for router, each in planned.items()}, capacity_gbps.shape[1]
        )
        self._budget_gbps = installed.compute_budget(capacity_gbps)
        self._rate_gbps = installed.select_rates({s: each.rate_gbps for s, each in planned.items()})
        self._loss_gbps = installed.predict_loss(self._rate_gbps, self._budget_gbps)
        self._spare_gbps = installed.predict_spare(self._rate_gbps, self._budget_gbps)
        self._recoverable_gbps = self._compute_recoverable_loss(self._loss_gbps, self._spare_gbps)
        self._is_full = self._spare_gbps < _MAX_FULL_SPARE * installed.sum_by_arc(self._budget_gbps)

    def estimate_gain(
        self, matrix_gbps: FloatArray, capacity_gbps: FloatArray, noise_fraction: float
    ) -> ReplanGain:
        """The gain is at most the predicted loss, unless a policy has become underserved.

        A loss that the plans already had counts only as far as the inputs have changed since.
        """
        installed = self._installed
        rate_gbps = installed.select_rates(matrix_gbps)
        total_gbps = rate_gbps.sum() + EPSILON_GBPS
        is_steady = np.abs(rate_gbps - self._rate_gbps) <= noise_fraction * self._rate_gbps
        trend = (rate_gbps @ is_steady) / (self._rate_gbps @ is_steady + EPSILON_GBPS)
        rate_gbps = np.where(is_steady, trend * self._rate_gbps, rate_gbps)
        budget_gbps = installed.compute_budget(capacity_gbps)
        loss_gbps = installed.predict_loss(rate_gbps, budget_gbps)
        added_gbps = np.maximum(budget_gbps - self._budget_gbps, 0.0).sum()
        change_gbps = np.abs(loss_gbps - self._loss_gbps).sum() + _BUDGET_VALUE * added_gbps
        if change_gbps < loss_gbps.sum():
            change_gbps += self._estimate_release_gain(rate_gbps, budget_gbps, loss_gbps)
        gain = float(min(loss_gbps.sum(), change_gbps) / total_gbps)
        planned_loss = float(self._loss_gbps.sum() / (self._rate_gbps.sum() + EPSILON_GBPS))

        planned_fraction = 1 - self._loss_gbps / (self._rate_gbps + EPSILON_GBPS)
        min_served_gbps = np.minimum(planned_fraction / 2, MIN_SERVED_FRACTION) * rate_gbps
        is_underserved = rate_gbps - loss_gbps < min_served_gbps
        gain = max(gain, _UNDERSERVED_GAIN * bool(is_underserved.any()))
        # The headends that lose traffic need new plans, and the largest can give them the most.
        score = loss_gbps / (loss_gbps.sum() + EPSILON_GBPS) + rate_gbps / total_gbps
        score = sum_by_index(installed.policy_headend, score + is_underserved, len(matrix_gbps))
        ranked_routers = tuple(sorted(self._routers, key=lambda s: -score[s]))
        return ReplanGain(gain, planned_loss, ranked_routers, float(loss_gbps.sum() / total_gbps))

    def _estimate_release_gain(
        self, rate_gbps: FloatArray, budget_gbps: FloatArray, loss_gbps: FloatArray
    ) -> float:
        """Return the Gbps that other headends could send on allowance that has become unused.

        The installed paths give a lower bound. Other paths may use any arc that is no longer full.
        """
        spare_gbps = self._installed.predict_spare(rate_gbps, budget_gbps)
        direct_gbps = self._compute_recoverable_loss(loss_gbps, spare_gbps) - self._recoverable_gbps
        released_gbps = np.maximum(spare_gbps - self._spare_gbps, 0.0) @ self._is_full
        return max(direct_gbps, _BUDGET_VALUE * float(released_gbps))

    def _compute_recoverable_loss(self, loss_gbps: FloatArray, spare_gbps: FloatArray) -> float:
        pairs = np.flatnonzero(loss_gbps > 0)
        paths, loss_gbps = self._installed.paths.select_demands(pairs), loss_gbps[pairs]
        no_flow_gbps = np.zeros(paths.path_count)
        return float(fill_flows(paths, no_flow_gbps, loss_gbps, spare_gbps, _FILL_ROUNDS).sum())
