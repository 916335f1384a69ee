"""The options and the preparation that ``run``, ``simulate`` and ``configure`` have in common."""

import argparse
import logging
import secrets
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from geltrun.cli.argument_types import SHARE_MODES, parse_cache_seconds, parse_count, parse_port
from geltrun.cli.parser import Options
from geltrun.cli.policy_options import (
    add_policy_argument,
    check_deployed_policy,
    read_policy_argument,
)
from geltrun.lab.evaluation.report import write_slices
from geltrun.lab.generator.presets import generate_scenario
from geltrun.model.alignment import align_scenario
from geltrun.model.deployment import Deployment, Network
from geltrun.model.errors import InputError
from geltrun.model.policy import NO_POLICY, OperatorPolicy
from geltrun.model.scenario import Scenario
from geltrun.model.settings import ClusterSettings, Mode
from geltrun.model.shares import ClassPriority, ShareMode
from geltrun.node.authentication import write_cluster_key
from geltrun.ops.formats.identifiers_csv import import_identifiers
from geltrun.ops.formats.scenario import check_scenario_replaceable, read_scenario, write_scenario
from geltrun.ops.formats.topology_csv import ROUTERS_FILE_NAME
from geltrun.storage.deployment import (
    check_replaceable,
    read_deployment,
    read_network,
    write_deployment,
)
from geltrun.storage.files import stage_files
from geltrun.storage.identifiers import write_identifiers
from geltrun.storage.run_directory import RunDirectory, RunManifest
from geltrun.storage.run_replacement import OutputLock, delete_results
from geltrun.te.provision.pipeline import ProvisionSettings
from geltrun.te.provision.reproducible import provision_reproducibly

logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PreparedRun:
    scenario: Scenario
    deployment: Deployment
    run_directory: RunDirectory
    cycle_count: int
    settings: ClusterSettings

    def write_cluster_files(self, cycle_s: float, epoch_s: float = 0.0) -> None:
        """Write the manifest and the fault list that a cluster of processes starts from."""
        settings = replace(self.settings, epoch_s=epoch_s).replace_cycle(cycle_s)
        manifest = RunManifest(settings, self.cycle_count, False, cluster_id=secrets.token_hex(8))
        write_cluster_key(self.run_directory.key_path)
        self.run_directory.write_manifest(manifest)
        self.run_directory.write_faults(self.scenario.faults)


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("SCENARIO_DIRECTORY", Path, "default: the embedded demo network", nargs="?")
    add("--output DIRECTORY", Path, "replaces a run, never a cluster", default="geltrun-output")
    add("--cycles N", parse_count, "default: every row of the traffic")
    modes = list(map(str, Mode))
    add("--mode", str, "only budgeted prevents overload", choices=modes, default=Mode.BUDGETED)
    add(
        "--shares",
        str,
        "whether the slices' shares of each link follow traffic",
        choices=SHARE_MODES,
        default=ShareMode.DYNAMIC,
    )
    add(
        "--class-priority",
        str,
        "with slice, no class displaces what another slice's provisioned shares would carry",
        choices=list(map(str, ClassPriority)),
        default=ClassPriority.NETWORK,
    )
    add_deployment_argument(parser)
    parser.set_defaults(
        gnmi_reads=False,
        gnmi_cache_seconds=ClusterSettings.gnmi_cache_s,
        gnmi_max_updates=ClusterSettings.gnmi_max_updates,
        gobgp_port=None,
        identifiers=None,
    )


def add_deployment_argument(parser: argparse.ArgumentParser) -> None:
    Options(parser).add("--deployment DIRECTORY", Path, "use this output of `geltrun provision`")
    add_policy_argument(parser, "--deployment, or else none")


def add_integration_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add("--gnmi-reads", bool, "read the routers' counters over gNMI, not the scenario's telemetry")
    add(
        "--gnmi-cache-seconds S",
        parse_cache_seconds,
        "how much older than its timestamp a counter's value may be (default: %(default)g)",
    )
    add(
        "--gnmi-max-updates N",
        parse_count,
        "updates per gNMI notification; 1 disables bundling (default: %(default)s)",
    )
    add_announcement_arguments(parser)


def add_announcement_arguments(parser: argparse.ArgumentParser) -> None:
    add = Options(parser).add
    add(
        "--identifiers DIRECTORY",
        Path,
        "CSV files with the network's addresses, SIDs and colors (default: derived ones)",
    )
    add(
        "--gobgp-port PORT",
        parse_port,
        "announce plans as BGP SR Policies through the GoBGP API at 127.0.0.1:PORT",
    )


def add_trace_argument(parser: argparse.ArgumentParser) -> None:
    Options(parser).add("--trace", bool, "write every forwarding change to trace/")


def prepare_run(
    arguments: argparse.Namespace,
    check_network: Callable[[Network], object] = lambda _: None,
    max_segment_depth: int | None = None,
) -> PreparedRun:
    """Load and provision the scenario, and copy both into the output directory.

    An earlier run is deleted only once all input, and ``check_network``, has passed.
    """
    policy = read_policy_argument(arguments)
    if arguments.scenario_directory is None:
        scenario = generate_scenario("demo", cycle_count=arguments.cycles)
    else:
        scenario = read_scenario(arguments.scenario_directory)
    directory = RunDirectory(arguments.output.resolve())
    input_paths = [
        path.resolve()
        for path in (arguments.scenario_directory, arguments.deployment, arguments.identifiers)
        if path
    ]
    is_scenario_input = directory.scenario_directory in input_paths
    if arguments.deployment and not is_scenario_input:
        deployed = read_network(arguments.deployment).topology
        if not scenario.topology.is_same_network(deployed):
            with suppress(InputError):  # _load_deployment refuses another network.
                scenario = align_scenario(deployed, scenario)
    cycle_count, interval_s = arguments.cycles or scenario.cycle_count, scenario.cycle_s
    if cycle_count > scenario.cycle_count:
        raise InputError(
            f"--cycles is {cycle_count}, but traffic.npz has only {scenario.traffic.row_count} "
            f"rows, which last {scenario.cycle_count} cycles"
        )
    identifier_path = arguments.identifiers
    identifiers = identifier_path and import_identifiers(identifier_path, scenario.topology)
    lock = OutputLock(directory, input_paths)
    deployment = _load_deployment(scenario, arguments.deployment, policy, max_segment_depth)
    check_network(deployment.network)
    if arguments.mode != Mode.BUDGETED and (deployment.network.arc_ceilings.hard < 1).any():
        logger.warning("--mode %s does not enforce the policy's hard ceilings", arguments.mode)

    with _replace_run(directory, lock) as staged_run:
        if not is_scenario_input:
            check_scenario_replaceable(directory.scenario_directory)
            write_scenario(scenario, staged_run.scenario_directory)
        if directory.deployment_directory not in input_paths:
            check_replaceable(directory.deployment_directory)
            write_deployment(deployment, staged_run.deployment_directory)
        write_slices(deployment.network, staged_run)
        write_identifiers(staged_run, identifiers)
    settings = ClusterSettings(
        Mode(arguments.mode),
        interval_s=interval_s,
        has_gnmi_reads=arguments.gnmi_reads,
        gnmi_cache_s=arguments.gnmi_cache_seconds,
        gnmi_max_updates=arguments.gnmi_max_updates,
        gobgp_port=arguments.gobgp_port,
        share_mode=ShareMode(arguments.shares if arguments.mode == Mode.BUDGETED else "static"),
        class_priority=ClassPriority(arguments.class_priority),
    )
    return PreparedRun(
        scenario, deployment, directory, cycle_count, settings.replace_cycle(interval_s)
    )


@contextmanager
def _replace_run(directory: RunDirectory, lock: OutputLock) -> Iterator[RunDirectory]:
    """Delete the earlier run only once the block has written the new one's inputs."""
    with stage_files(directory.root) as staging_directory:
        yield (staged_run := RunDirectory(staging_directory))
        lock.record_copies(staged_run)
        delete_results(directory)
        if staged_run.scenario_directory.exists():  # It may have no such file to replace this one.
            (directory.scenario_directory / ROUTERS_FILE_NAME).unlink(missing_ok=True)
        if not staged_run.deployment_directory.exists():
            return
        if directory.deployment_directory.is_symlink():
            directory.deployment_directory.unlink()
        elif directory.deployment_directory.exists():
            shutil.rmtree(directory.deployment_directory)


def _load_deployment(
    scenario: Scenario,
    deployment_directory: Path | None,
    policy: OperatorPolicy | None,
    max_segment_depth: int | None,
) -> Deployment:
    if deployment_directory is None:
        settings = ProvisionSettings(
            scenario.slice_count,
            scenario.paths_per_demand,
            show_progress=True,
            max_segment_depth=max_segment_depth,
            latency_bound=scenario.latency_bound,
            operator_policy=policy or NO_POLICY,
        )
        return provision_reproducibly(scenario.topology, scenario.history, settings)
    deployment = read_deployment(deployment_directory)
    if not scenario.topology.is_same_network(deployment.network.topology):
        raise InputError(
            f"{deployment_directory} was provisioned for another topology than the scenario's"
        )
    if scenario.traffic.has_classes and deployment.network.latency_bound != scenario.latency_bound:
        raise InputError(
            f"{deployment_directory} was provisioned without classes, or with another latency "
            "bound than the scenario's; provision it from the scenario"
        )
    check_deployed_policy(policy, scenario.topology, [deployment.network], deployment_directory)
    return deployment
