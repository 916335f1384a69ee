"""The anchor of the churn penalty: the flows that the headends carry before they get a new plan.

A headend refits its policies within a second of a change. A plan that started from the last plan's
splits would move that traffic a second time. See journal/proximal-term.md.
"""

from collections.abc import Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from geltrun.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from geltrun.model.classes import ClassArray
from geltrun.model.packing import EPSILON_GBPS
from geltrun.model.paths import PathSet
from geltrun.model.plan import Routing
from geltrun.model.traffic import Demands
from geltrun.solver.compilation import compile_in_place
from geltrun.solver.compiled_paths import match_paths
from geltrun.te.installed_routings import InstalledRoutings
from geltrun.te.pairs import SliceTraffic
from geltrun.te.path_finder import PathFinder

_MIN_SPLIT = 0.02  # a smaller flow is not worth keeping its path for


class Anchor(NamedTuple):
    paths: PathSet  # by policy, so the classes of a pair may repeat a path
    flow_gbps: FloatArray  # [path]
    is_interactive: BoolArray  # [path]
    traffic_class: ClassArray  # [policy], that of its demand in the ``SliceTraffic``
    lost_fraction: float  # of all traffic
    pair_lost_fraction: FloatArray  # [pair]

    def select_paths(self, is_selected: BoolArray) -> "Anchor":
        return self._replace(
            paths=self.paths.select_paths(is_selected),
            flow_gbps=self.flow_gbps[is_selected],
            is_interactive=self.is_interactive[is_selected],
        )

    def sum_flows(self, paths: PathSet, traffic_class: ClassArray) -> FloatArray:
        """Return the flow on each of ``paths``, whose demands have ``traffic_class``."""
        match = match_paths(self.paths, paths, self.traffic_class, traffic_class)
        return sum_by_index(match + 1, self.flow_gbps, paths.path_count + 1)[1:]


def predict_anchor(
    routings: Mapping[int, Routing], traffic: SliceTraffic, finder: PathFinder
) -> Anchor:
    """``routings`` has exactly the sources of ``traffic``, in ascending order."""
    topology, demands, capacity_gbps = finder.network.topology, finder.demands, finder.capacity_gbps
    installed, site_count = InstalledRoutings(routings, len(capacity_gbps)), topology.site_count
    router_cell = np.zeros(topology.router_count, np.intp)
    router_cell[list(routings)] = site_count * np.arange(len(routings))
    cell, cell_count = router_cell.take(demands.source) + demands.target, len(routings) * site_count
    matrix_gbps = np.stack(
        [sum_by_index(cell, row, cell_count).reshape(-1, site_count) for row in traffic.class_gbps],
        axis=1,
    )
    rows = matrix_gbps if traffic.has_classes else matrix_gbps[:, 0]
    rate_gbps = installed.select_rates(dict(zip(routings, rows, strict=True)))
    flow_gbps = installed.predict_flows(rate_gbps, installed.compute_budget(capacity_gbps))
    served_gbps, endpoint = np.empty(len(rate_gbps)), installed.policy_endpoint
    offset, index = installed.paths.demand_offset.copy(), np.empty(len(flow_gbps) + 1, np.uint32)
    count = _select_main_flows(offset, flow_gbps, served_gbps, index)
    paths = installed.paths.gather_paths(offset, index[:count])
    policies = Demands(installed.policy_headend, endpoint, served_gbps)
    if demands.has_classes:
        policies = replace(policies, traffic_class=installed.policy_class)
        policies = finder.constraints.replace_classes(topology, policies)
        pair_gbps = sum_by_index(policies.find_pairs_in(demands), served_gbps, len(cell))
    else:
        policy_cell = router_cell.take(policies.source) + endpoint
        pair_gbps = sum_by_index(policy_cell, served_gbps, cell_count).take(cell)
    return Anchor(
        paths,
        flow_gbps[:count],
        installed.is_interactive.take(paths.path_demand),
        policies.traffic_class,
        max(1 - served_gbps.sum() / (rate_gbps.sum() + EPSILON_GBPS), 0.0),
        1 - pair_gbps / traffic.demands.rate_gbps,
    )


@compile_in_place
def _select_main_flows(
    offset: IntArray, flow_gbps: FloatArray, served_gbps: FloatArray, index: IntArray
) -> int:
    """Move each policy's flows below ``_MIN_SPLIT`` to its others, and count those.

    ``offset`` and the start of ``flow_gbps`` then describe only them; ``index`` has their paths.
    """
    start = count = 0
    for policy in range(len(served_gbps)):
        end, first, total_gbps, kept_gbps = offset[policy + 1], count, 0.0, EPSILON_GBPS
        for path in range(start, end):
            total_gbps += flow_gbps[np.uint64(path)]
        for path in range(start, end):
            gbps = flow_gbps[np.uint64(count)] = flow_gbps[np.uint64(path)]
            is_kept, index[np.uint64(count)] = gbps > _MIN_SPLIT * total_gbps, path
            count, kept_gbps = count + is_kept, kept_gbps + gbps * is_kept
        for path in range(first, count):
            flow_gbps[np.uint64(path)] *= total_gbps / kept_gbps
        served_gbps[policy], offset[policy + 1], start = total_gbps, count, end
    return count
