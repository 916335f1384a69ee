"""The anchor of the churn penalty: the flows that the headends carry before they get a new plan.

A headend refits its policies within a second of a change. A plan that started from the last plan's
splits would move that traffic a second time. See journal/proximal-term.md.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, sum_by_index
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.model.plan import Routing
from geltrun.solver.compiled_paths import match_paths
from geltrun.te.installed_routings import InstalledRoutings
from geltrun.te.pairs import SliceTraffic

_MIN_SPLIT = 0.02  # a smaller flow is not worth keeping its path for


class Anchor(NamedTuple):
    paths: PathSet  # by policy, so the classes of a pair may repeat a path
    flow_gbps: FloatArray  # [path]
    is_interactive: BoolArray  # [path]
    lost_fraction: float  # of all traffic
    pair_lost_fraction: FloatArray  # [pair]

    def select_paths(self, is_selected: BoolArray) -> "Anchor":
        return self._replace(
            paths=self.paths.select_paths(is_selected),
            flow_gbps=self.flow_gbps[is_selected],
            is_interactive=self.is_interactive[is_selected],
        )

    def sum_flows(self, paths: PathSet) -> FloatArray:
        """Return the flow on each of ``paths``."""
        match = match_paths(self.paths, paths)
        return sum_by_index(match + 1, self.flow_gbps, paths.path_count + 1)[1:]


def predict_anchor(
    routings: Mapping[int, Routing], traffic: SliceTraffic, capacity_gbps: FloatArray
) -> Anchor:
    """``routings`` has exactly the sources of ``traffic``, in ascending order."""
    installed = InstalledRoutings(routings, len(capacity_gbps))
    class_count, row_count = len(traffic.class_gbps), len(routings)
    site_count = len(traffic.demands.source) // row_count + 1
    matrix_gbps = np.zeros((row_count, class_count, site_count))
    row = np.arange(row_count).repeat(site_count - 1)
    matrix_gbps[row, :, traffic.demands.target] = traffic.class_gbps.T
    rows = matrix_gbps if traffic.has_classes else matrix_gbps[:, 0]
    rate_gbps = installed.select_rates(dict(zip(routings, rows, strict=True)))
    flow_gbps = installed.predict_flows(rate_gbps, installed.compute_budget(capacity_gbps))
    paths, flow_gbps = installed.paths.select_paths(flow_gbps > 0), flow_gbps[flow_gbps > 0]
    served_gbps = paths.sum_by_demand(flow_gbps)
    flow_gbps *= flow_gbps > _MIN_SPLIT * served_gbps.take(paths.path_demand)
    factor = served_gbps / (paths.sum_by_demand(flow_gbps) + EPSILON_GBPS)
    endpoint = np.concatenate([routing.policies.endpoint for routing in routings.values()])
    cell = np.searchsorted(list(routings), installed.policy_headend) * site_count + endpoint
    pair_gbps = sum_by_index(cell, served_gbps, row_count * site_count)
    pair_gbps = pair_gbps.take(row * site_count + traffic.demands.target)
    return Anchor(
        paths,
        flow_gbps * factor.take(paths.path_demand),
        installed.is_interactive.take(paths.path_demand),
        max(1 - served_gbps.sum() / (rate_gbps.sum() + EPSILON_GBPS), 0.0),
        1 - pair_gbps / traffic.demands.rate_gbps,
    ).select_paths(flow_gbps > 0)
