"""How much traffic changes its path."""

from collections.abc import Sequence

import numpy as np

from geltrun.lab.evaluation.changes import TableChange
from geltrun.model.arrays import take_matches
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.plan import PolicyTable
from geltrun.model.traffic import Demands
from geltrun.solver.paths import match_paths


def compute_churn(
    tables: Sequence[PolicyTable], changes: Sequence[TableChange], demands: Demands
) -> float:
    """Return the fraction of ``demands`` that leaves its path, summed over ``changes``."""
    offered_gbps, moved_gbps = demands.to_dense(len(tables)), 0.0
    states = [(table, table.compute_splits()) for table in tables]
    for change in changes:
        (previous, previous_split), split = states[change.site], change.policies.compute_splits()
        states[change.site] = change.policies, split
        if change.policies.paths is not previous.paths:
            split = take_matches(split, match_paths(previous.paths, change.policies.paths), 0.0)
        moved_fraction = previous.paths.sum_by_demand(np.maximum(previous_split - split, 0.0))
        moved_gbps += float(previous.select_rates(offered_gbps[change.site]) @ moved_fraction)
    return moved_gbps / max(float(demands.rate_gbps.sum()), EPSILON_GBPS)
