"""How much traffic changes its path."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from geltrun.model.arrays import take_matches
from geltrun.model.classes import CLASS_COUNT
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.model.plan import PolicyTable
from geltrun.model.traffic import Demands
from geltrun.solver.compiled_paths import match_paths


class ChurnMeter:
    """Sums the fraction of ``demands`` that leaves its path at each change of ``tables``."""

    def __init__(self, tables: Sequence[PolicyTable], demands: Demands, site_count: int) -> None:
        self._tables = list(tables)
        total_gbps = max(float(demands.rate_gbps.sum()), EPSILON_GBPS)
        self._offered_fraction = demands.to_dense(site_count, len(tables)) / total_gbps
        self.churn = 0.0

    def set_table(self, router: int, table: PolicyTable) -> None:
        previous, self._tables[router] = self._tables[router], table
        split = table.compute_splits()
        if table.paths is not previous.paths:
            match = match_paths(_separate_classes(previous), _separate_classes(table))
            split = take_matches(split, match, 0.0)
        moved = previous.paths.sum_by_demand(np.maximum(previous.compute_splits() - split, 0.0))
        self.churn += float(moved @ previous.select_rates(self._offered_fraction[router]))


def _separate_classes(table: PolicyTable) -> PathSet:
    """Return the paths with other arc indexes for each class, so that they match only within it."""
    paths = table.paths
    hop_class = table.policy_class.repeat(np.diff(paths.path_offset[paths.demand_offset]))
    return replace(paths, arc=paths.arc * CLASS_COUNT + hop_class)
