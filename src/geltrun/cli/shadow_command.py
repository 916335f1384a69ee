"""``geltrun shadow``: controllers and emulated routers on live traffic, until it is stopped."""

import argparse
import asyncio
import logging
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from geltrun.cli.argument_types import build_range_parser, parse_count
from geltrun.cli.import_options import add_file_options, build_topology_options, read_traffic_file
from geltrun.cli.parser import Options
from geltrun.cli.policy_options import (
    check_deployed_policy,
    read_policy_argument,
)
from geltrun.cli.prometheus_options import add_prometheus_options, build_traffic_source
from geltrun.cli.run_options import add_announcement_arguments, add_deployment_argument
from geltrun.cli.shadow_text import SamplePrinter
from geltrun.model.alignment import Alignment
from geltrun.model.deployment import Deployment, Network
from geltrun.model.errors import InputError, RunError
from geltrun.model.node import NodeId, Role
from geltrun.model.policy import NO_POLICY
from geltrun.model.settings import ClusterSettings
from geltrun.model.shares import ShareMode
from geltrun.model.topology import Topology
from geltrun.node.entry import run_until_terminated
from geltrun.ops.formats.identifiers_csv import import_identifiers
from geltrun.ops.formats.scenario import get_default_slice_count
from geltrun.ops.formats.topology_import import import_topology
from geltrun.shadow.cluster import create_cluster, run_cluster
from geltrun.shadow.prometheus.matrix import Measurement
from geltrun.shadow.prometheus.source import TrafficSource
from geltrun.shadow.site_limits import SiteLimits
from geltrun.storage.deployment import read_deployment, read_manifest, read_network
from geltrun.storage.files import hold_lock, replace_file
from geltrun.storage.identifiers import write_identifiers
from geltrun.storage.run_directory import RunDirectory, format_json, read_json
from geltrun.storage.selection import DeploymentCatalog
from geltrun.te.operator_policy import check_operator_policy
from geltrun.te.provision.pipeline import ProvisionSettings
from geltrun.te.provision.reproducible import provision_reproducibly

LOCK_NAME = ".shadow.lock"
DEFAULT_RETAINED_MIB = 64

logger = logging.getLogger(__name__)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("TOPOLOGY", Path, "any file that `geltrun import` reads")
    add("--output DIRECTORY", Path, "a shadow cluster in it is resumed", default="geltrun-shadow")
    add("--slices N", parse_count, "default: 8, at most one per site")
    add("--cycle-seconds S", build_range_parser(1.0, 3600.0), "default: 300")
    add(
        "--history-hours H",
        build_range_parser(0.001, 10_000.0),
        "of Prometheus, to provision from without --traffic or --deployment",
        default=24,
    )
    add("--retained-log-mib N", parse_count, "events kept per node", default=DEFAULT_RETAINED_MIB)
    add_deployment_argument(parser)
    add_announcement_arguments(parser)
    add_prometheus_options(parser)
    add_file_options(parser)


def run_command(arguments: argparse.Namespace) -> None:
    directory = RunDirectory(arguments.output.resolve())
    if not directory.is_shadow and any(directory.root.glob("[!.]*")):
        raise InputError(f"{directory.root} is neither empty nor a shadow cluster; choose another")
    if arguments.gobgp_port and not arguments.identifiers:
        raise InputError("--gobgp-port requires --identifiers, the network's addresses and SIDs")
    paths = _list_deployments(directory, arguments.deployment)
    deployed_topologies = [read_network(path).topology for path in paths]
    if paths and not any(each.has_routers for each in deployed_topologies):
        arguments.one_router_per_site = True  # as when it was provisioned
    topology = import_topology(arguments.topology, build_topology_options(arguments))
    topology = _align_topology(topology, deployed_topologies)
    identifiers = arguments.identifiers and import_identifiers(arguments.identifiers, topology)
    with hold_lock(directory.root / LOCK_NAME):
        is_resumed = directory.manifest_path.exists()
        settings = directory.read_manifest().settings if is_resumed else _build_settings(arguments)
        source = build_traffic_source(arguments, topology, identifiers, settings.cycle_s)
        deployment = None
        if is_resumed:
            _check_resumable(arguments, directory, topology)
            _check_resumed_source(directory, source)
        else:
            deployment = _load_deployment(arguments, topology, source)
        replace_file(directory.traffic_source_path, format_json(source))
        if deployment:
            create_cluster(directory, deployment, settings)
        write_identifiers(directory, identifiers)
        print(
            f"{'Resuming' if is_resumed else 'Starting'} {topology.router_count} emulated routers"
            f" in {arguments.output}, with cycles of {settings.cycle_s:g} s. Ctrl-C stops them.",
            flush=True,
        )
        options = arguments.gobgp_port, arguments.retained_log_mib, SamplePrinter().print_sample
        asyncio.run(run_until_terminated(run_cluster(directory, source.poll_s, *options)))


def _list_deployments(directory: RunDirectory, deployment_directory: Path | None) -> list[Path]:
    if directory.manifest_path.exists():
        return list(DeploymentCatalog(directory.deployment_directory).list_directories())
    return [deployment_directory] if deployment_directory else []


def _align_topology(topology: Topology, deployed_topologies: list[Topology]) -> Topology:
    """Return ``topology`` with the indexes of a deployment that differs only in its row order."""
    if not any(map(topology.is_same_network, deployed_topologies)):
        for deployed in deployed_topologies:
            with suppress(InputError):  # _check_networks refuses a topology that matches none.
                aligned = Alignment.from_topologies(deployed, topology).topology
                if aligned.is_same_network(deployed):
                    return aligned
    return topology


def _build_settings(arguments: argparse.Namespace) -> ClusterSettings:
    """A shorter cycle than the default also shortens the timers of reactions inside it."""
    cycle_s = arguments.cycle_seconds or ClusterSettings.cycle_s
    interval_s = max(cycle_s, ClusterSettings.interval_s)
    settings = ClusterSettings(interval_s=interval_s, share_mode=ShareMode.DYNAMIC)
    return settings.replace_cycle(cycle_s)


def _check_measurement(measurement: Measurement, is_new_query: bool = True) -> None:
    """A running cluster only leaves out a bad series; at the start it means a wrong query."""
    if errors := measurement.label_errors + measurement.errors:
        raise InputError(errors[0])
    if is_new_query and measurement.is_partial:
        raise InputError(f"{measurement.warnings[0]}; the first result of --query must be complete")
    for warning in measurement.warnings:
        logger.warning("%s", warning)
    counts = measurement.series_counts
    print(f"Using {counts['used']:,} of {sum(counts.values()):,} series.", flush=True)


def _load_deployment(
    arguments: argparse.Namespace, topology: Topology, source: TrafficSource
) -> Deployment:
    latest = asyncio.run(source.wait_for_traffic())
    _check_measurement(latest)
    if arguments.deployment:
        deployment = read_deployment(arguments.deployment)
        _check_networks(arguments, topology, [deployment.network], arguments.deployment)
        return deployment
    policy = read_policy_argument(arguments) or NO_POLICY
    check_operator_policy(policy, topology, bool(arguments.class_label))
    if arguments.traffic:
        history = read_traffic_file(arguments, arguments.traffic, topology)
        history = replace(history, traffic_class=history.pair_class)
        history = history if arguments.class_label else history.merge_classes()
    else:
        history = asyncio.run(source.fetch_history(latest, 3600 * arguments.history_hours))
    print(f"Provisioning from {history.row_count:,} traffic matrices.", flush=True)
    slice_count = arguments.slices or get_default_slice_count(topology)
    settings = ProvisionSettings(slice_count, show_progress=True, operator_policy=policy)
    return provision_reproducibly(topology, history, settings)


def _check_networks(
    arguments: argparse.Namespace, topology: Topology, networks: list[Network], origin: Path
) -> None:
    if not any(topology.is_same_network(network.topology) for network in networks):
        raise InputError(f"{origin} was provisioned for another topology than {arguments.topology}")
    check_deployed_policy(read_policy_argument(arguments), topology, networks, origin)
    if arguments.slices not in (None, networks[0].slice_count):
        raise InputError(f"{origin} has {networks[0].slice_count} slices, not {arguments.slices}")
    if networks[0].has_classes != bool(arguments.class_label):
        detail = "has classes, so it requires" if networks[0].has_classes else "has no classes for"
        raise InputError(f"{origin} {detail} --class-label")


def _check_resumable(
    arguments: argparse.Namespace, directory: RunDirectory, topology: Topology
) -> None:
    """Refuse each option that the existing cluster would ignore."""
    catalog = DeploymentCatalog(directory.deployment_directory)
    paths = catalog.list_directories()
    _check_networks(arguments, topology, list(map(read_network, paths)), directory.root)
    active_network = catalog.read_active_network()
    # To go back, the added routers must stop before the commit of the prepared deployment.
    other_id = catalog.read_selection(NodeId(Role.ROUTER, 0)).other_id
    other_topology = other_id and read_network(catalog.get_directory(other_id)).topology
    is_prepared = other_topology and other_topology.router_count == topology.router_count
    if (count := active_network.topology.router_count) > topology.router_count and not is_prepared:
        noun = "routers" if topology.has_routers else "sites"
        raise InputError(
            f"{directory.root} runs a deployment of {count} {noun}, but {arguments.topology}"
            f" has {topology.router_count}; pass the topology with the added {noun}"
        )
    try:
        _check_networks(arguments, topology, [active_network], directory.root)
    except InputError:  # The command that started the cluster must still resume it.
        message = "%s resumes the deployment in force, whose circuits or policy differ from %s"
        paths_text = " and ".join(map(str, filter(None, (arguments.topology, arguments.policy))))
        logger.warning(message, directory.root, paths_text)
    cycle_s = directory.read_manifest().settings.cycle_s
    if arguments.cycle_seconds not in (None, cycle_s):
        raise InputError(f"{directory.root} has cycles of {cycle_s:g} s; choose another --output")
    known_ids = [read_manifest(path).deployment_id for path in paths]
    if arguments.deployment and read_manifest(arguments.deployment).deployment_id not in known_ids:
        raise InputError(f"{directory.root} runs another deployment; use `geltrun migrate`")


def _check_resumed_source(directory: RunDirectory, source: TrafficSource) -> None:
    """A source that has worked need not work now, so that a restart survives an outage."""
    stored = read_json(directory.traffic_source_path, TrafficSource)
    stored.check_results(directory.root)
    SiteLimits(source, directory.deployment_directory).update_source()
    is_new_query = (source.query.url, source.query.selector) != (
        stored.query.url,
        stored.query.selector,
    )
    if not is_new_query:
        source.series_count = stored.series_count
    measurement = None
    try:
        _check_measurement(measurement := asyncio.run(source.measure_traffic()), is_new_query)
    except (InputError, RunError) as error:
        if source != stored or (measurement and measurement.label_errors):
            raise
        logger.warning("%s", error)
