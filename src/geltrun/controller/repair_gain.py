"""Whether a further repair of one event is worth a rollout. See journal/repairs-without-gain.md.

Links are reported one by one, and shares follow them. The headends absorb most of those later
changes, so a job for them first predicts the loss of the current routings. It does not solve if
that is negligible, and discards its solution if that would lose as much.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import FloatArray
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.plan import Routing
from geltrun.te.installed_routings import InstalledRoutings
from geltrun.te.replan_gain import MIN_SERVED_FRACTION


class PredictedLoss(NamedTuple):
    """The fractions are of the slice's traffic."""

    fraction: FloatArray  # [class], with the classes of higher priority
    unrouted_fraction: float  # of the pairs without a policy
    underserved_count: int  # of policies; see ``MIN_SERVED_FRACTION``

    def exceeds(self, other: "PredictedLoss", margin_fraction: float) -> bool:
        added = self.fraction - other.fraction + self.unrouted_fraction - other.unrouted_fraction
        return (
            bool(added.max() > margin_fraction) or self.underserved_count > other.underserved_count
        )


NO_LOSS = PredictedLoss(np.zeros(CLASS_COUNT), 0.0, 0)


class CurrentRoutings(NamedTuple):
    """Lets a job keep all routings, so that no router gets a plan."""

    routings: Mapping[int, Routing]  # by router
    min_gain_fraction: float  # of the slice's traffic, for other routings to replace these


def predict_loss(
    routings: Mapping[int, Routing], matrix_gbps: FloatArray, capacity_gbps: FloatArray
) -> PredictedLoss:
    installed = InstalledRoutings(routings, len(capacity_gbps))
    rate_gbps, total_gbps = installed.select_rates(matrix_gbps), matrix_gbps[list(routings)].sum()
    loss_gbps = installed.predict_loss(rate_gbps, installed.compute_budget(capacity_gbps))
    class_gbps = np.bincount(installed.policy_class, loss_gbps, CLASS_COUNT).cumsum()
    return PredictedLoss(
        class_gbps / (rate_gbps.sum() + EPSILON_GBPS),
        float((total_gbps - rate_gbps.sum()) / (total_gbps + EPSILON_GBPS)),
        int(np.count_nonzero(rate_gbps - loss_gbps < MIN_SERVED_FRACTION * rate_gbps)),
    )
