"""Extend a demand estimate to every pair that a slice's headends can source."""

from collections.abc import Sequence

import numpy as np

from geltrun.model.arrays import take_matches
from geltrun.model.traffic import DemandEstimate, Demands, match_pairs

# An idle or unobserved pair is planned at this fraction of the mean rate of a pair.
_MIN_RATE_FRACTION = 1e-3
_MIN_RATE_GBPS = 1e-9
_MIN_LOG_DEVIATION = 0.01
_UNOBSERVED_LOG_DEVIATION = 0.5


def complete_estimate(
    estimate: DemandEstimate, sites: Sequence[int], site_count: int
) -> DemandEstimate:
    """Return an estimate with a positive rate for every pair from ``sites`` to another site."""
    source = np.repeat(np.sort(np.array(sites, np.int32)), site_count)
    target = np.tile(np.arange(site_count, dtype=np.int32), len(sites))
    source, target = source[source != target], target[source != target]
    index = match_pairs(source, target, estimate.demands)
    rate_gbps = take_matches(estimate.demands.rate_gbps, index, 0.0)
    min_rate_gbps = max(_MIN_RATE_FRACTION * rate_gbps.sum() / max(len(index), 1), _MIN_RATE_GBPS)
    rate_gbps = np.maximum(rate_gbps, min_rate_gbps)
    deviation = take_matches(estimate.log_deviation, index, _UNOBSERVED_LOG_DEVIATION)
    deviation = np.maximum(deviation, _MIN_LOG_DEVIATION)
    # A pair's deviation rests on few samples, so it is shrunk toward the traffic-weighted mean.
    deviation = np.sqrt(deviation * np.sum(deviation * rate_gbps / rate_gbps.sum()))
    return DemandEstimate(estimate.cycle, Demands(source, target, rate_gbps), deviation)
