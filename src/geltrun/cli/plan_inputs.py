"""What ``geltrun plan`` starts from: a topology file, a scenario or a cluster."""

import argparse
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np

from geltrun import api
from geltrun.cli.import_options import build_topology_options, find_traffic_file, read_traffic_file
from geltrun.model.arrays import BoolArray, FloatArray
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.scenario import get_default_slice_count, read_latency_bound, read_settings
from geltrun.ops.formats.topology_csv import parse_link_costs, read_link_costs, read_topology
from geltrun.ops.formats.topology_import import import_topology_rows
from geltrun.ops.formats.traffic_import import DEFAULT_INTERVAL_S
from geltrun.storage.run_directory import RunDirectory

# With --deployment, each costs a solve of the shares, and two plans of every controller.
MAX_MATRIX_COUNT = 12


@dataclass(frozen=True, eq=False)
class PlanInputs:
    topology: api.Topology
    traffic: TrafficSeries
    demands: api.Demands  # the matrix to plan
    options: api.PlanOptions  # the defaults of the command's options
    read_costs: Callable[[], FloatArray | None] = lambda: None  # by link
    notes: tuple[str, ...] = ()

    def build_scenario(self, arguments: argparse.Namespace) -> Scenario:
        """Without a scenario's history, the traffic is its own."""
        if arguments.network.is_dir() and not (arguments.traffic or _is_cluster(arguments)):
            return api.read_scenario(arguments.network)
        deployment = self.options.get("deployment")
        count = (
            deployment.network.slice_count if deployment else get_default_slice_count(self.topology)
        )
        bound = self.options.get("latency_bound", api.LatencyBound())
        return Scenario(self.topology, self.traffic, self.traffic, count, latency_bound=bound)


def read_inputs(arguments: argparse.Namespace) -> PlanInputs:
    if _is_cluster(arguments):
        return _read_cluster(arguments)
    if arguments.time is not None:
        raise api.InputError(f"--time needs a cluster's directory, but {arguments.network} is none")
    read_costs: Callable[[], FloatArray | None]
    if arguments.network.is_dir():
        topology = read_topology(arguments.network)
        read_costs = partial(read_link_costs, arguments.network)
        traffic_path = arguments.traffic or arguments.network / "traffic.npz"
    else:
        topology, rows = import_topology_rows(arguments.network, build_topology_options(arguments))
        read_costs = partial(parse_link_costs, rows)
        traffic_path = find_traffic_file(arguments, arguments.network)
    if traffic_path is None:
        raise api.InputError(f"{arguments.network} holds no traffic; pass --traffic FILE")
    traffic = read_traffic_file(arguments, traffic_path, topology)
    settings: dict[str, Any] = {}
    settings_path = arguments.network / "scenario.toml"
    if arguments.network.is_dir() and arguments.traffic:
        settings = {"latency_bound": read_latency_bound(settings_path)}
    elif arguments.network.is_dir():
        settings = read_settings(settings_path, topology, traffic.interval_s)
    is_candidate = np.ones(traffic.row_count, bool)
    if (cycle := arguments.cycle) is not None:
        row_cycle = np.arange(traffic.row_count) // settings.get("rows_per_cycle", 1)
        if cycle > int(row_cycle[-1]):
            raise api.InputError(f"--cycle is {cycle}; {traffic_path} has 0 to {row_cycle[-1]}")
        is_candidate = row_cycle == cycle
    *earlier_demands, demands = _select_matrices(traffic, is_candidate)
    bound = settings.get("latency_bound", api.LatencyBound())
    options = api.PlanOptions(earlier_demands=earlier_demands, latency_bound=bound)
    return PlanInputs(topology, traffic, demands, options, read_costs)


def _is_cluster(arguments: argparse.Namespace) -> bool:
    return RunDirectory(arguments.network).manifest_path.is_file()


def _select_matrices(traffic: TrafficSeries, is_candidate: BoolArray | bool) -> list[api.Demands]:
    """The last matrix is the busiest candidate. The others are evenly spaced earlier rows."""
    total_gbps = traffic.rate_gbps.sum(axis=1, where=traffic.source != traffic.target)
    last_row = np.where(is_candidate, total_gbps, -1).argmax()
    rows = np.unique(np.linspace(0, last_row, MAX_MATRIX_COUNT).round().astype(int))
    return [traffic.get_demands(row) for row in rows]


def _read_cluster(arguments: argparse.Namespace) -> PlanInputs:
    """``--traffic`` replaces the cluster's present traffic, which then precedes it."""
    state = api.read_cluster_state(arguments.network, cycle=arguments.cycle, time=arguments.time)
    options, demands = state.options, state.demands
    notes = [
        f"The cluster at {state.time}: {len(options['down_links']):,} links are down or drained, "
        f"and {len(options['drained_sites']):,} sites and {len(options['drained_routers']):,} "
        "routers are drained."
    ]
    if state.frozen_slices:
        notes.append(f"The frozen slices {list(state.frozen_slices)} are predicted as planning.")
    traffic = demands.build_series(demands.rate_gbps[None], 0.0, DEFAULT_INTERVAL_S)
    if arguments.traffic:
        traffic = read_traffic_file(arguments, arguments.traffic, state.topology)
        options, demands = (
            {**options, "earlier_demands": [demands]},
            _select_matrices(traffic, True)[-1],
        )
    elif state.forecast_sites:
        names = format_names(state.forecast_sites)
        notes.append(f"No router reports the traffic of {names}, which is taken from the forecast.")
    return PlanInputs(state.topology, traffic, demands, options, notes=tuple(notes))
