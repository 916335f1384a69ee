"""Follow a large step of the routers' metered rates until the reads show it. No I/O.

A read shows a step up to 20 s late, and meanwhile one router drops traffic beside another's idle
allowance. See journal/bug-swap-inside-slice-loses-throughput.md.
"""

from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.messages import RouterStatus
from geltrun.model.settings import ClusterSettings
from geltrun.model.traffic import STEP_REPORT_DURATION_S, DemandEstimate, Demands

_MIN_ERROR_FRACTION = 0.1  # of the slice's traffic; the reads' noise explains a smaller difference


class _Report(NamedTuple):
    rates_gbps: tuple[tuple[int, float], ...]  # see RouterStatus.stepped_rates_gbps
    expires_at_s: float


class ReportedSteps:
    def __init__(
        self, sites: list[int], site_capacity_gbps: FloatArray, settings: ClusterSettings
    ) -> None:
        self._site_capacity_gbps = site_capacity_gbps
        self._duration_s = STEP_REPORT_DURATION_S * settings.reaction_scale
        self._reports = dict.fromkeys(sites, _Report((), 0.0))

    def record_status(self, status: RouterStatus, now_s: float) -> bool:
        """Return whether the router's report has changed."""
        if has_changed := status.stepped_rates_gbps != self._reports[status.site].rates_gbps:
            self._reports[status.site] = _Report(
                status.stepped_rates_gbps, now_s + self._duration_s
            )
        return has_changed

    def apply_steps(self, estimate: DemandEstimate, now_s: float) -> DemandEstimate:
        """Return ``estimate`` itself unless it is far from the reported rates."""
        demands, rate_gbps = estimate.demands, estimate.demands.rate_gbps.copy()
        for site, report in self._reports.items():
            if report.rates_gbps and now_s < report.expires_at_s:
                key, metered_gbps = map(np.array, zip(*report.rates_gbps, strict=True))
                target, classes = np.divmod(key, CLASS_COUNT)
                pairs = Demands(np.full_like(key, site), target, metered_gbps, classes.astype("i1"))
                index = pairs.find_pairs_in(demands)
                is_valid = (index >= 0) & (metered_gbps >= 0)
                max_gbps = self._site_capacity_gbps[site]
                rate_gbps[index[is_valid]] = np.minimum(metered_gbps[is_valid], max_gbps)
        total_gbps = demands.rate_gbps[np.isin(demands.source, list(self._reports))].sum()
        if np.abs(rate_gbps - demands.rate_gbps).sum() > _MIN_ERROR_FRACTION * total_gbps:
            return replace(estimate, demands=demands.build_demands(rate_gbps))
        return estimate
