"""What ``geltrun plan`` starts from: a topology file, a scenario or a cluster."""

import argparse
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np

from geltrun import api
from geltrun.cli.import_options import build_topology_options, find_traffic_file, read_traffic_file
from geltrun.model.arrays import BoolArray, FloatArray, sum_by_index
from geltrun.model.classes import NO_CLASSES
from geltrun.model.deployment import Deployment
from geltrun.model.scenario import Scenario
from geltrun.model.traffic import TrafficSeries, split_pair_keys
from geltrun.ops.formats.columns import format_names
from geltrun.ops.formats.scenario import read_settings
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

    def build_scenario(self, arguments: argparse.Namespace, options: api.PlanOptions) -> Scenario:
        """Return the network with the settings under which it is planned, which ``options`` has.

        A cluster's history is its deployment's forecast. That of a traffic file is the file.
        """
        directory, bound = arguments.network, options["latency_bound"] or api.LatencyBound()
        if is_cluster := _is_cluster(arguments):
            directory = RunDirectory(directory).scenario_directory
        elif directory.is_dir() and not arguments.traffic:
            return replace(api.read_scenario(directory), latency_bound=bound)
        settings = read_settings(directory / "scenario.toml", self.topology, None)
        history = self.traffic
        if deployment := options.get("deployment"):
            settings["slice_count"] = deployment.network.slice_count
            if is_cluster and not arguments.traffic:
                history = _build_history(self.options["deployment"] or deployment)
        return replace(
            Scenario(self.topology, self.traffic, history, **settings), latency_bound=bound
        )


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
    if arguments.network.is_dir():
        interval_s = None if arguments.traffic else traffic.interval_s
        settings = read_settings(arguments.network / "scenario.toml", topology, interval_s)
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


def _build_history(deployment: Deployment) -> TrafficSeries:
    """Return one row: the forecast between sites, for which ``deployment`` was provisioned."""
    forecast = deployment.planning_model.build_estimate().demands
    source = deployment.network.topology.router_site[forecast.source]
    keys, index = np.unique(replace(forecast, source=source).pair_keys, return_inverse=True)
    source, target, traffic_class = split_pair_keys(keys)
    rate_gbps = sum_by_index(index, forecast.rate_gbps, len(keys))[None]
    classes = traffic_class if forecast.has_classes else NO_CLASSES
    return TrafficSeries(source, target, rate_gbps, 0.0, DEFAULT_INTERVAL_S, classes)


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
